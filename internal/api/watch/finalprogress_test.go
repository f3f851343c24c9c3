package watch

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

type resumableAccess struct{}

func (resumableAccess) CheckTokenKey() error       { return nil }
func (resumableAccess) GetRotationRevision() int64 { return 0 }
func (resumableAccess) MayBeResuming() bool        { return false }

func (resumableAccess) MayResume(error, []byte, []byte) bool { return true }

func TestFinalProgressCoversNoUnsentEvent(t *testing.T) {
	errRevoked := errors.New("access revoked")
	for name, test := range map[string]struct {
		sentFragmentCount int
		expected          map[int64]int64
	}{
		"before a response": {0, map[int64]int64{1: 3, 2: 3, 3: 4}},
		"within a response": {1, map[int64]int64{}},
		"after a response":  {2, map[int64]int64{2: 3, 3: 4}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			f.hub.TrackTokenKey(func() uint32 { return 1 })
			requests := make(chan *pb.WatchRequest, 3)
			requests <- newCreateRequest(&pb.WatchCreateRequest{WatchId: 1, Key: []byte("a"), RangeEnd: []byte("c"), Fragment: true})
			requests <- newCreateRequest(&pb.WatchCreateRequest{WatchId: 2, Key: []byte("a"), RangeEnd: []byte("c"), Fragment: true})
			requests <- newCreateRequest(&pb.WatchCreateRequest{WatchId: 3, Key: []byte("idle")})
			progressByID, fragmentCount := map[int64]int64{}, 0
			err := f.hub.Serve(t.Context(), Connection{Requests: requests, Access: resumableAccess{}, FragmentBytes: 1, Send: func(response *Response) error {
				switch {
				case response.IsFinalProgress:
					progressByID[response.watchID] = response.Revision
				case response.created && response.watchID == 3:
					f.apply(write{"other", "1"})
					f.compact(f.apply(write{"other", "2"}))
					f.apply(write{"a", "1"}, write{"b", "1"})
					f.waitForDispatch()
				case !response.created:
					if fragmentCount++; fragmentCount > test.sentFragmentCount {
						return errRevoked
					}
				}
				return nil
			}})
			require.ErrorIs(t, err, errRevoked)
			require.Equal(t, test.expected, progressByID)
		})
	}
}
