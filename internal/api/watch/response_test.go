package watch

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestEnvelopeEqualsProtobufEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := &pb.WatchResponse{
			Header: &pb.ResponseHeader{
				ClusterId: rapid.Uint64().Draw(t, "clusterID"),
				MemberId:  rapid.Uint64().Draw(t, "memberID"),
				Revision:  rapid.Int64().Draw(t, "revision"),
				RaftTerm:  rapid.Uint64().Draw(t, "term"),
			},
			WatchId:         rapid.Int64().Draw(t, "watchID"),
			Created:         rapid.Bool().Draw(t, "created"),
			Canceled:        rapid.Bool().Draw(t, "canceled"),
			CompactRevision: rapid.Int64().Draw(t, "compactRevision"),
			CancelReason:    rapid.String().Draw(t, "cancelReason"),
			Fragment:        rapid.Bool().Draw(t, "fragment"),
		}
		response := Response{
			watchID: message.WatchId, created: message.Created, canceled: message.Canceled,
			compactRevision: message.CompactRevision, cancelReason: message.CancelReason, fragment: message.Fragment,
		}
		expected, err := proto.Marshal(message)
		require.NoError(t, err)
		require.Equal(t, expected, response.Encode(message.Header).Materialize())

		buffer := append(make([]byte, 0, rapid.IntRange(1, 4*envelopeBytes).Draw(t, "capacity")), 1)
		if appended, fits := response.AppendSmall(buffer, message.Header); fits {
			require.Equal(t, append([]byte{1}, expected...), appended)
			require.Equal(t, cap(buffer), cap(appended))
		}
	})
}

func TestEncodedResponseOutlivesScratch(t *testing.T) {
	expected := &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte("key"), ModRevision: 7}}
	scratch := new(eventScratch)
	event := scratch.encode(expected.Type, expected.Kv)
	encoded := (&Response{events: mem.BufferSlice{event}}).Encode(new(pb.ResponseHeader))
	*scratch = eventScratch{}

	var actual pb.WatchResponse
	require.NoError(t, proto.Unmarshal(encoded.Materialize(), &actual))
	require.Len(t, actual.Events, 1)
	require.True(t, proto.Equal(expected, actual.Events[0]), "decoded %v", actual.Events[0])
}
