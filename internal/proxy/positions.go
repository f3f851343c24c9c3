package proxy

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

const (
	// watchPositionsKey lets package client resume its idle watches at a recent revision. As from a member, it gets
	// progress beside a watch from a future revision. Before any progress, a watch without a start
	// revision gets its events at the revision of its create response, or else an empty response with revision 0.
	watchPositionsKey = "tailrace-watch-positions"
	// maxCreationEventBytes limits those events, because the caller holds them for each idle watch.
	maxCreationEventBytes = 16 << 10
)

// confirmPositions also requests the events of each creation from the members, which package client otherwise hides.
func (s *watchStream) confirmPositions() error {
	if getMetadata(s.call.ctx, watchPositionsKey) == "" {
		return nil
	}
	s.tracksPositions, s.call.ctx = true, metadata.AppendToOutgoingContext(s.call.ctx, watchPositionsKey, "true")
	return s.origin.SetHeader(metadata.Pairs(watchPositionsKey, "true"))
}

// hasMemberConfirmedPositions is false for a member before release 0.3.
func (s *watchStream) hasMemberConfirmedPositions() bool {
	fields, _ := s.member.stream.Header() // A response has followed the header.
	return len(fields[watchPositionsKey]) > 0
}

// isOmissionResponse recognizes a member's equivalent of omitCreationEvents, among responses that neither create nor cancel a watch.
func isOmissionResponse(response *pb.WatchResponse) bool {
	return len(response.Events) == 0 && response.Header.GetRevision() == 0
}

// sendCreationEvents sends the events of w.creationRevision in one response without any others, because the caller hides it.
// They are among other events if the member lagged at the creation, or if the watch has moved since.
func (s *watchStream) sendCreationEvents(w *watcher, responses []*pb.WatchResponse) error {
	if w.creationRevision == 0 {
		return nil
	}
	creation, byteCount := &pb.WatchResponse{Header: s.newHeader(w.creationRevision), WatchId: w.id}, 0
	for _, response := range responses {
		for _, event := range response.Events {
			if event.Kv.ModRevision == w.creationRevision {
				creation.Events, byteCount = append(creation.Events, event), byteCount+proto.Size(event)
			}
		}
	}
	switch {
	case len(creation.Events) == 0:
		return nil
	case byteCount > maxCreationEventBytes:
		return s.omitCreationEvents(w)
	}
	return s.sendResponse(creation)
}

// omitCreationEvents tells a caller that still lacks the events of w.creationRevision that it will not get them.
func (s *watchStream) omitCreationEvents(w *watcher) error {
	if w.creationRevision == 0 || w.isCompacted {
		return nil
	}
	w.creationRevision = 0
	return s.sendResponse(&pb.WatchResponse{Header: s.newHeader(0), WatchId: w.id})
}
