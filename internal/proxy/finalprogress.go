package proxy

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// watchCompactionKey asks a member to put its compacted revision in each progress response for the whole stream.
const watchCompactionKey = "tailrace-watch-compaction"

// needsFinalProgress recognizes clientv3, which resumes after its last response. Package client hides the notification from it.
func (s *watchStream) needsFinalProgress() bool {
	return getMetadata(s.call.ctx, rpctypes.MetadataClientAPIVersionKey) != ""
}

// sendFinalProgress notifies only the watches that would otherwise resume at a compacted revision, because they have not requested it.
func (s *watchStream) sendFinalProgress(cause error) {
	if status.Code(cause) != codes.Unavailable || errors.Is(cause, rpctypes.ErrGRPCNoLeader) {
		return
	}
	compactedRevision := s.compactedRevision
	if last := s.proxy.lastCompaction.Load(); last != nil && last.clusterID == s.header.GetClusterId() {
		compactedRevision = max(compactedRevision, last.revision)
	}
	for _, w := range s.byID {
		if w.isCompacted || w.creationRevision != 0 || w.callerRevision >= compactedRevision || w.nextRevision < compactedRevision {
			continue
		}
		if s.origin.sendResponse(&pb.WatchResponse{Header: s.newHeader(w.nextRevision - 1), WatchId: w.id}) != nil {
			return
		}
	}
}
