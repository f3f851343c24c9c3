package proxy

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const (
	maxStreamedReads = 4
	rangeChunkCount  = 40
)

// streamingKV has memory for maxStreamedReads streams.
type streamingKV struct {
	compactingKV
	reservations chan struct{}
}

func (kv *streamingKV) RangeStream(_ *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	select {
	case kv.reservations <- struct{}{}:
		defer func() { <-kv.reservations }()
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
	chunk := &pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 512<<10)}}}}
	for range rangeChunkCount {
		if err := stream.Send(chunk); err != nil {
			return err
		}
	}
	return nil
}

func openRangeStreams(t *testing.T, conn *grpc.ClientConn, count int, timeout time.Duration) (streams []pb.KV_RangeStreamClient) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	for range count {
		streams = append(streams, testassert.RequireOK(pb.NewKVClient(conn).RangeStream(ctx, new(pb.RangeRequest)))(t))
		synctest.Wait()
	}
	return streams
}

func drainRangeStream(stream pb.KV_RangeStreamClient) (err error) {
	for err == nil {
		_, err = stream.Recv()
	}
	return err
}

func TestUnreadRangeStreamsDoNotStallOtherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := startProxy(t)
		unread := openRangeStreams(t, dial(), 10*maxStreamedReads, time.Hour)
		require.ErrorIs(t, drainRangeStream(openRangeStreams(t, dial(), 1, 3*stallTimeout)[0]), io.EOF)
		require.ErrorIs(t, drainRangeStream(unread[0]), errRangeStalled)
	})
}

func TestUnreadRangeStreamsLastWhileNoOtherCallerWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := startProxy(t)
		conn := dial()
		unread := openRangeStreams(t, conn, maxStreamedReads-1, time.Hour)
		time.Sleep(10 * stallTimeout)
		require.ErrorIs(t, drainRangeStream(openRangeStreams(t, dial(), 1, stallTimeout)[0]), io.EOF)
		unread = append(unread, openRangeStreams(t, conn, 2, time.Hour)...)
		time.Sleep(10 * stallTimeout)
		for _, stream := range unread {
			require.ErrorIs(t, drainRangeStream(stream), io.EOF)
		}
	})
}

func TestUnreadRangeStreamsLastWhileOtherCallerWaitsForAnotherMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		conn := network.connectThroughProxy(DefaultConfig(), "a")
		var unread []pb.KV_RangeStreamClient
		for _, stream := range openRangeStreams(t, conn, 9, time.Hour) {
			if testassert.RequireOK(stream.Recv())(t).RangeResponse.Header.MemberId != members[0].header.MemberId {
				unread = append(unread, stream)
			}
		}
		require.GreaterOrEqual(t, len(unread), minStalledRangeCount)
		members[0].pauseCalls(3 * stallTimeout)
		other, startTime := pb.NewKVClient(network.dialProxy()), time.Now()
		for time.Since(startTime) < stallTimeout {
			require.ErrorIs(t, drainRangeStream(testassert.RequireOK(other.RangeStream(t.Context(), new(pb.RangeRequest)))(t)), io.EOF)
		}
		for _, stream := range unread {
			require.ErrorIs(t, drainRangeStream(stream), io.EOF)
		}
	})
}
