package client

import (
	"context"
	"slices"
	"strconv"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// rangeHeaderKey has the encoded response header in the metadata of a RangeStream, of whose chunks only the last has one.
const rangeHeaderKey = "tailrace-range-header-bin"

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
	// selectedClusterID is the balancer's last choice.
	selectedClusterID uint64
}

// trackerKey passes a staleReadOrigin from a stale read to the picker.
type trackerKey struct{}

// staleReadOrigin has the revision that tracker has added to a read.
type staleReadOrigin struct {
	tracker   *RevisionTracker
	revision  int64
	clusterID uint64
}

func formatSeenRevision(revision int64, clusterID uint64) metadata.MD {
	return metadata.Pairs(SeenRevisionKey, strconv.FormatUint(clusterID, 16)+"/"+strconv.FormatInt(revision, 10))
}

// proxiedReadKey passes the tracker from a default read to the picker. A proxy's stale-read listener makes that read a stale one.
type proxiedReadKey struct{}

// observeSelectedCluster is needed because a new cluster answers no read that waits for the revision of the old one.
func (t *RevisionTracker) observeSelectedCluster(clusterID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if clusterID != t.selectedClusterID {
		t.selectedClusterID = clusterID
		t.setClusterID(clusterID)
	}
}

// setClusterID forgets the revision of another cluster, which a new one at the same endpoints may never reach.
func (t *RevisionTracker) setClusterID(clusterID uint64) {
	if clusterID != 0 && clusterID != t.clusterID {
		t.clusterID, t.highest = clusterID, 0
	}
}

// GetHighest returns the highest revision that the client has seen.
func (t *RevisionTracker) GetHighest() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highest
}

// GetHighestWithCluster also returns the ID of the cluster that has issued the revision, or 0 if that is unknown.
func (t *RevisionTracker) GetHighestWithCluster() (revision int64, clusterID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highest, t.clusterID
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
	t.setClusterID(header.GetClusterId())
	t.highest = max(t.highest, header.GetRevision())
}

func (t *RevisionTracker) interceptUnary(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if allowsStaleRead(request) {
		ctx = t.prepareStaleRead(ctx)
	} else if method == pb.KV_Range_FullMethodName {
		ctx = context.WithValue(ctx, proxiedReadKey{}, t)
	}
	err := invoke(ctx, method, request, response, conn, options...)
	if err == nil {
		t.observeResponse(response)
	}
	return err
}

func (t *RevisionTracker) prepareStaleRead(ctx context.Context) context.Context {
	revision, clusterID := t.GetHighestWithCluster()
	return context.WithValue(WithMinRevision(ctx, revision), trackerKey{}, staleReadOrigin{t, revision, clusterID})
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
		ctx = t.prepareStaleRead(ctx)
	}
	stream, err := open(ctx, description, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return &trackedStream{ClientStream: stream, tracker: t, needsMetadata: method == pb.KV_RangeStream_FullMethodName}, nil
}

type trackedStream struct {
	grpc.ClientStream
	tracker *RevisionTracker
	// needsMetadata is set until the first chunk of a RangeStream.
	needsMetadata bool
}

func (s *trackedStream) RecvMsg(response any) error {
	if err := s.ClientStream.RecvMsg(response); err != nil {
		return err
	}
	if s.needsMetadata {
		s.needsMetadata = false
		fields, _ := s.Header() // The response has followed the header.
		for _, encoded := range fields[rangeHeaderKey] {
			if header := new(pb.ResponseHeader); proto.Unmarshal([]byte(encoded), header) == nil {
				s.tracker.observeResponse(&pb.RangeResponse{Header: header})
			}
		}
	}
	s.tracker.observeResponse(response)
	return nil
}
