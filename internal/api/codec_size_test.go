package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestEncodedResponseTakesAtMostTwiceItsSize(t *testing.T) {
	for _, valueBytes := range []int{17_000, 32_000, 32 << 10, 60_000, 300_000} {
		encoded := testassert.RequireOK(codec{}.Marshal(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, valueBytes)}}}))(t)
		assert.LessOrEqual(t, cap(encoded[0].ReadOnlyData()), 2*valueBytes)
		encoded.Free()
	}
}
