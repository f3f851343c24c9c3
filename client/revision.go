package client

import (
	"context"
	"slices"
	"strconv"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// WithMinRevision makes reads wait until the member has applied revision. Use
// it for a revision that another client observed.
func WithMinRevision(ctx context.Context, revision int64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, MinRevisionKey, strconv.FormatInt(revision, 10))
}

// RevisionTracker sends the highest revision of any response with every read
// that may be stale. The zero value is ready for use.
type RevisionTracker struct {
	mutex     sync.Mutex
	clusterID uint64
	highest   int64
}

// GetHighest returns the highest revision that the client has seen.
func (t *RevisionTracker) GetHighest() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highest
}

func (t *RevisionTracker) observeResponse(response any) {
	if chunk, ok := response.(*pb.RangeStreamResponse); ok {
		response = chunk.GetRangeResponse()
	}
	withHeader, ok := response.(interface{ GetHeader() *pb.ResponseHeader })
	if !ok {
		return
	}
	header := withHeader.GetHeader()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A new cluster at the same endpoints may never reach the revision of the old one.
	if clusterID := header.GetClusterId(); clusterID != 0 && clusterID != t.clusterID {
		t.clusterID, t.highest = clusterID, 0
	}
	t.highest = max(t.highest, header.GetRevision())
}

func (t *RevisionTracker) interceptUnary(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if allowsStaleRead(request) {
		ctx = WithMinRevision(ctx, t.GetHighest())
	}
	err := invoke(ctx, method, request, response, conn, options...)
	if err == nil {
		t.observeResponse(response)
	}
	return err
}

func allowsStaleRead(request any) bool {
	if txn, isTxn := request.(*pb.TxnRequest); isTxn {
		isStale := func(operation *pb.RequestOp) bool {
			return operation.GetRequestRange().GetSerializable() || operation.GetRequestTxn() != nil && allowsStaleRead(operation.GetRequestTxn())
		}
		return slices.ContainsFunc(txn.Success, isStale) || slices.ContainsFunc(txn.Failure, isStale)
	}
	read, _ := request.(*pb.RangeRequest)
	return read.GetSerializable()
}

func (t *RevisionTracker) interceptStream(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if method == pb.KV_RangeStream_FullMethodName {
		ctx = WithMinRevision(ctx, t.GetHighest())
	}
	stream, err := open(ctx, description, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return trackedStream{stream, t}, nil
}

type trackedStream struct {
	grpc.ClientStream
	tracker *RevisionTracker
}

func (s trackedStream) RecvMsg(response any) error {
	err := s.ClientStream.RecvMsg(response)
	if err == nil {
		s.tracker.observeResponse(response)
	}
	return err
}
