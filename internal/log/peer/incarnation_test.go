package peer

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

func TestBothEndsRefuseAnotherIncarnationOfThePrefix(t *testing.T) {
	client := &memoryClient{prefix: &memoryPrefix{}}
	earlier, later := startProver(t, client), startProver(t, client)
	later.incarnation.MoveID = 3
	for _, err := range runProof(t, earlier, later) {
		assert.ErrorIs(t, err, errOtherIncarnation)
	}
	assert.Zero(t, client.putCount.Load())
}

// identityClient adds an identity object to a store.
type identityClient struct {
	objectstore.Store
	body string
}

func (c identityClient) Get(ctx context.Context, key string) ([]byte, error) {
	if key == cluster.IdentityKey {
		return []byte(c.body), nil
	}
	return c.Store.Get(ctx, key)
}

// proveAsRelease04 sends the messages of a peer whose introduction has no move_id, and which finds the challenge.
func proveAsRelease04(s stream, challengeID uint64) {
	_, _ = exchangeMessages(s, map[string]any{"process_id": 1})
	_, _ = exchangeMessages(s, challengeMessage{challengeID})
	_, _ = exchangeMessages(s, verdict{IsFound: true})
}

func TestPeerOfRelease04IsAdmittedOnlyInTheOpenedIncarnation(t *testing.T) {
	for _, openedMoveID := range []uint64{0, 3} {
		client := &memoryClient{prefix: &memoryPrefix{}}
		require.NoError(t, client.Put(t.Context(), cluster.FormatProofKey(1), nil))
		own := startProver(t, client)
		own.store = identityClient{client, `{"cluster_id":"7","moved_from":{"move_id":"3"}}`}
		own.incarnation = cluster.Incarnation{ClusterID: 7, MoveID: openedMoveID}
		listener, _ := listen(t, 1)
		outbound, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		inbound, err := listener.Accept()
		require.NoError(t, err)
		var peer sync.WaitGroup
		peer.Go(func() {
			defer inbound.Close()
			proveAsRelease04(newPlainStream(inbound), 1)
		})
		err = own.provePrefix(t.Context(), newPlainStream(outbound))
		assert.Equal(t, openedMoveID == 3, err == nil, "%v", err)
		require.NoError(t, outbound.Close())
		peer.Wait()
	}
}
