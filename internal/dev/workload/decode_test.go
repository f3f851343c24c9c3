package workload

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func describePair(pair *mvccpb.KeyValue) string {
	return fmt.Sprintf(" %q %d %q", pair.GetKey(), pair.GetModRevision(), pair.GetValue())
}

func describeRange(response *pb.RangeResponse) string {
	text := fmt.Sprint(response.Header.GetRevision(), response.Count)
	for _, pair := range response.Kvs {
		text += describePair(pair)
	}
	return text
}

func describeWatch(response *pb.WatchResponse) string {
	text := fmt.Sprint(response.Header.GetRevision(), response.WatchId, response.Created, response.Canceled, response.CompactRevision)
	for _, event := range response.Events {
		text += event.Type.String() + describePair(event.Kv)
	}
	return text
}

// encodeSampleResponses returns a range and a watch response with every field set.
func encodeSampleResponses(t testing.TB) (encodedRange, encodedWatch []byte) {
	header := &pb.ResponseHeader{ClusterId: 1, MemberId: 2, Revision: 300, RaftTerm: 4}
	pair := &mvccpb.KeyValue{Key: []byte("key"), CreateRevision: 5, ModRevision: 6, Version: 7, Value: []byte("value"), Lease: 8}
	encodedRange, err := proto.Marshal(&pb.RangeResponse{Header: header, Kvs: []*mvccpb.KeyValue{pair, {}, pair}, More: true, Count: 9})
	require.NoError(t, err)
	encodedWatch, err = proto.Marshal(&pb.WatchResponse{
		Header: header, WatchId: -1, Created: true, Canceled: true, CompactRevision: 10, CancelReason: "reason", Fragment: true,
		Events: []*mvccpb.Event{{Type: mvccpb.Event_DELETE, Kv: pair}, {PrevKv: pair}, {Kv: pair}},
	})
	require.NoError(t, err)
	return encodedRange, encodedWatch
}

// FuzzDecodersAgreeWithProtobuf also checks that nothing remains of the previous response.
func FuzzDecodersAgreeWithProtobuf(f *testing.F) {
	encodedRange, encodedWatch := encodeSampleResponses(f)
	for _, seed := range [][]byte{encodedRange, encodedWatch, nil, {2<<3 | 2, 0}, {11<<3 | 2, 0}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		call, response := &rangeCall{}, &watchResponse{}
		require.NoError(t, call.Decode(encodedRange))
		require.NoError(t, response.Decode(encodedWatch))
		rangeErr, watchErr := call.Decode(data), response.Decode(data)
		if expected := (&pb.RangeResponse{}); proto.Unmarshal(data, expected) == nil {
			require.NoError(t, rangeErr)
			assert.Equal(t, describeRange(expected), describeRange(&call.RangeResponse))
		}
		if expected := (&pb.WatchResponse{}); proto.Unmarshal(data, expected) == nil {
			require.NoError(t, watchErr)
			assert.Equal(t, describeWatch(expected), describeWatch(&response.WatchResponse))
		}
	})
}

func TestDecodersRefuseTruncatedResponses(t *testing.T) {
	encodedRange, encodedWatch := encodeSampleResponses(t)
	assert.ErrorIs(t, (&rangeCall{}).Decode(encodedRange[:len(encodedRange)-1]), errMalformedResponse)
	assert.ErrorIs(t, (&watchResponse{}).Decode(encodedWatch[:len(encodedWatch)-1]), errMalformedResponse)
}
