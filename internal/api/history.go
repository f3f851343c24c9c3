package api

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/auth"
)

const maxOriginsPageLength = 8192

var errOriginsForgotten = status.Error(codes.OutOfRange, "tailrace: this member does not remember the origins of revisions that old")

type historyService struct{ *Server }

// ListOrigins needs the root role.
func (s *historyService) ListOrigins(ctx context.Context, request *adminpb.OriginsRequest) (*adminpb.OriginsResponse, error) {
	if _, err := s.authorizeAfterBarrier(ctx, (*auth.State).CheckAdmin); err != nil {
		return nil, err
	}
	// Apply records an entry's origins before it publishes the revision, so the list covers this one.
	response := &adminpb.OriginsResponse{Revision: s.state.Revision()}
	limit := min(cmp.Or(request.Limit, maxOriginsPageLength), maxOriginsPageLength)
	// A page has about 1 MiB, so it fits in the first reservation.
	err := runRead(ctx, func(int64) error {
		entries, isComplete := s.state.ListOrigins(request.AfterRevision, request.AfterDate, int(limit))
		if !isComplete {
			return errOriginsForgotten
		}
		for _, entry := range entries {
			response.Entries = append(response.Entries, &adminpb.EntryOrigins{
				Position: entry.Position, Date: entry.Date, BaseRevision: entry.BaseRevision, LastRevision: entry.LastRevision, RevisionCounts: entry.RevisionCounts,
			})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.admission.Charge(s.getCaller(ctx), getScanCost(len(response.Entries))+int64(proto.Size(response)))
	return response, nil
}
