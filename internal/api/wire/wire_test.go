package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

var keyValues = rapid.Custom(func(t *rapid.T) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key: rapid.SliceOf(rapid.Byte()).Draw(t, "key"), Value: make([]byte, rapid.IntRange(0, 20_000).Draw(t, "valueSize")),
		CreateRevision: rapid.Int64().Draw(t, "createRevision"), ModRevision: rapid.Int64().Draw(t, "modRevision"),
		Version: rapid.Int64().Draw(t, "version"), Lease: rapid.Int64().Draw(t, "lease"),
	}
})

func TestEncodersKnowEveryField(t *testing.T) {
	for message, expectedCount := range map[proto.Message]int{new(pb.RangeResponse): 4, new(pb.ResponseHeader): 4, new(mvccpb.Event): 3, new(mvccpb.KeyValue): 6} {
		require.Equal(t, expectedCount, message.ProtoReflect().Descriptor().Fields().Len(), "%T", message)
	}
}

func TestEventEncodingEqualsProtobuf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		event := &mvccpb.Event{
			Type: rapid.SampledFrom([]mvccpb.Event_EventType{mvccpb.Event_PUT, mvccpb.Event_DELETE}).Draw(t, "type"),
			Kv:   keyValues.Draw(t, "current"), PrevKv: rapid.OneOf(rapid.Just[*mvccpb.KeyValue](nil), keyValues).Draw(t, "previous"),
		}
		expected, err := proto.Marshal(&pb.WatchResponse{Events: []*mvccpb.Event{event}})
		require.NoError(t, err)
		require.Equal(t, expected, AppendEvent(nil, event.Type, event.Kv, event.PrevKv))
	})
}

func TestRangeEncodingEqualsProtobuf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		response := &pb.RangeResponse{Kvs: rapid.SliceOfN(keyValues, 0, 3).Draw(t, "kvs"), More: rapid.Bool().Draw(t, "more"), Count: rapid.Int64().Draw(t, "count")}
		if rapid.Bool().Draw(t, "hasHeader") {
			response.Header = &pb.ResponseHeader{
				ClusterId: rapid.Uint64().Draw(t, "clusterID"), MemberId: rapid.Uint64().Draw(t, "memberID"),
				Revision: rapid.Int64().Draw(t, "revision"), RaftTerm: rapid.Uint64().Draw(t, "term"),
			}
		}
		expected, err := proto.MarshalOptions{}.MarshalAppend([]byte{1}, response)
		require.NoError(t, err)
		spareBytes := rapid.IntRange(1-min(len(expected), 10), 2*maxRangeEnvelopeBytes).Draw(t, "spareBytes")
		buffer := append(make([]byte, 0, len(expected)+spareBytes), 1)
		if actual, fits := AppendRangeResponse(buffer, response); fits || spareBytes >= maxRangeEnvelopeBytes {
			require.Equal(t, expected, actual)
			require.Equal(t, cap(buffer), cap(actual))
		}
	})
}

func TestLargestRangeEnvelopeFitsItsBound(t *testing.T) {
	const maxUint64 = 1<<64 - 1
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{ClusterId: maxUint64, MemberId: maxUint64, Revision: -1, RaftTerm: maxUint64}, More: true, Count: -1}
	require.Equal(t, maxRangeEnvelopeBytes, proto.Size(response))
}

func TestKeyRequestsNeedNoGeneratedCode(t *testing.T) {
	for _, request := range []*pb.RangeRequest{{Key: []byte("key")}, {Key: make([]byte, 300), Serializable: true}} {
		data, err := proto.Marshal(request)
		require.NoError(t, err)
		var actual pb.RangeRequest
		require.True(t, DecodeKeyRequest(data, &actual))
		clear(data) // The transport reuses it.
		require.True(t, proto.Equal(request, &actual))
	}
}

func FuzzDecodeKeyRequest(f *testing.F) {
	for _, data := range []string{"", "\x0a", "\x0a\x00", "\x0a\x02k", "\x0a\x01k\x38\x01", "\x0a\x01k\x38\x00", "\x0a\x01k\x12\x01l", "\x0a\x01k\x38\x01\x40\x01", "\x0a\x01k\x0a\x01l"} {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if actual := (&pb.RangeRequest{Limit: 1}); DecodeKeyRequest(data, actual) {
			var expected pb.RangeRequest
			require.NoError(t, proto.Unmarshal(data, &expected))
			require.True(t, proto.Equal(&expected, actual))
		}
	})
}
