package api

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/watch"
	fieldcodec "github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	defaultWaiterLimit = 10
	// listedLeaseKeyCount keys describe a lease.
	listedLeaseKeyCount = 4
	// maxListedTextBytes cuts the names in a list, so that the length of a page bounds its size.
	maxListedTextBytes = 256
	// maxWatchersRequestBytes bounds what a caller can make the peer links carry.
	maxWatchersRequestBytes = 32 << 10
)

// formatName returns a user's name for a string field, which must be UTF-8.
func formatName(name string) string { return strings.ToValidUTF8(name, "\uFFFD") }

func cutListedText[Text string | []byte](text Text) Text {
	return text[:min(len(text), maxListedTextBytes)]
}

func (s *operatorService) ListLocks(ctx context.Context, request *adminpb.LocksRequest) (*adminpb.LocksResponse, error) {
	query := state.LockQuery{
		Prefix: request.Prefix, LockLimit: adminpb.GetPageLength(request.Limit), CandidateLimit: 1 + adminpb.GetPageLength(cmp.Or(request.WaiterLimit, defaultWaiterLimit)),
	}
	if err := adminpb.ParsePageToken(request.PageToken, func(r *fieldcodec.Reader) { query.After = r.ReadString() }); err != nil {
		return nil, err
	}
	access, err := s.authorizeKeys(ctx, keyAccess{keys: keyrange.NewPrefixRange(request.Prefix)})
	if err != nil {
		return nil, err
	}
	response := &adminpb.LocksResponse{Header: s.newCurrentHeader(), StoreDate: s.getStoreDate()}
	if err := runRead(ctx, func(int64) error {
		var lastPrefix string
		byteCount := 0
		hasMore, err := s.state.ScanLocks(s.withScanTurns(ctx), query, func(lock state.Lock) bool {
			if lastPrefix = lock.Prefix; len(lock.Candidates) > 0 {
				queue := s.describeLock(lock, access.needsGrant)
				response.Locks, byteCount = append(response.Locks, queue), byteCount+proto.Size(queue)
			}
			return byteCount < maxPageBytes
		})
		if hasMore {
			response.NextPageToken = adminpb.FormatPageToken(func(w *fieldcodec.Writer) { w.WriteString(lastPrefix) })
		}
		s.admission.Charge(s.getCaller(ctx), int64(byteCount))
		return err
	}); err != nil {
		return nil, err
	}
	// The scan may have seen a later revision than the first check.
	if _, err := s.authorizeLocally(ctx, s.newKeyCheck(access)); err != nil {
		return nil, err
	}
	return response, nil
}

func (s *Server) describeLock(lock state.Lock, includesAuthors bool) *adminpb.LockQueue {
	var candidates []*adminpb.LockCandidate
	keyBytes := 0
	for _, candidate := range lock.Candidates {
		described := &adminpb.LockCandidate{Key: candidate.Key, CreateRevision: candidate.CreateRevision}
		if candidate.Lease.ID != 0 {
			described.Lease = s.describeLease(candidate.Lease)
		}
		if creator := candidate.Creator; creator != nil {
			if described.Date = creator.Date; includesAuthors {
				if described.User = formatName(creator.User); creator.Address.IsValid() {
					described.Address = creator.Address.String()
				}
			}
		}
		candidates = append(candidates, described)
		if keyBytes += len(candidate.Key); keyBytes >= maxPageBytes/2 {
			break
		}
	}
	return &adminpb.LockQueue{Name: []byte(strings.TrimSuffix(lock.Prefix, "/")), Holder: candidates[0], Waiters: candidates[1:], WaiterCount: lock.CandidateCount - 1}
}

func (s *Server) describeLease(lease state.Lease) *adminpb.LeaseInfo {
	return &adminpb.LeaseInfo{Id: lease.ID, GrantedTtl: lease.TTL, RemainingTtl: max(min(lease.TTL, s.backend.Leases().GetRemainingTTL(lease.ID)), 0)}
}

func (s *operatorService) ListLeases(ctx context.Context, request *adminpb.LeasesRequest) (*adminpb.LeasesResponse, error) {
	var firstID int64
	if err := adminpb.ParsePageToken(request.PageToken, func(r *fieldcodec.Reader) { firstID = r.ReadInt() }); err != nil {
		return nil, err
	}
	if _, err := s.authorizeAfterBarrier(ctx, s.checkOperator); err != nil {
		return nil, err
	}
	response := &adminpb.LeasesResponse{Header: s.newCurrentHeader(), TotalCount: s.state.LeaseCount()}
	err := runRead(ctx, func(int64) error {
		return s.state.ScanLeases(s.withScanTurns(ctx), firstID, listedLeaseKeyCount+1, func(lease state.Lease, keys [][]byte) bool {
			if len(response.Leases) == adminpb.GetPageLength(request.Limit) {
				response.NextPageToken = adminpb.FormatPageToken(func(w *fieldcodec.Writer) { w.WriteInt(lease.ID) })
				return false
			}
			described := s.describeLease(lease)
			for _, key := range keys[:min(len(keys), listedLeaseKeyCount)] {
				described.Keys = append(described.Keys, cutListedText(key))
			}
			described.HasMoreKeys, response.Leases = len(keys) > listedLeaseKeyCount, append(response.Leases, described)
			return true
		})
	})
	s.admission.Charge(s.getCaller(ctx), int64(proto.Size(response)))
	return response, err
}

func (s *operatorService) ListWatchers(ctx context.Context, request *adminpb.WatchersRequest) (*adminpb.WatchersResponse, error) {
	if _, err := s.authorizeDiagnostic(ctx, s.checkOperator); err != nil {
		return nil, err
	}
	if byteCount := proto.Size(request); byteCount > maxWatchersRequestBytes {
		return nil, status.Errorf(codes.InvalidArgument, "tailrace: the request has %d bytes, the limit is %d", byteCount, maxWatchersRequestBytes)
	}
	sum := &adminpb.WatchersResponse{Header: s.newCurrentHeader()}
	missing, err := s.askMembers(ctx, &adminpb.PeerQuery{Watchers: request}, request.AllMembers, func(answer *adminpb.PeerAnswer) {
		sum = request.MergeResponses(sum, answer.Watchers)
	})
	if err != nil {
		return nil, err
	}
	sum.Coverage.Missing = missing
	s.admission.Charge(s.getCaller(ctx), int64(proto.Size(sum)))
	return sum, nil
}

// listLocalWatchers takes time in proportion to the member's watches, and memory in proportion to the page.
func (s *Server) listLocalWatchers(request *adminpb.WatchersRequest) (*adminpb.WatchersResponse, error) {
	previous, err := request.ParsePreviousGroup()
	if err != nil {
		return nil, err
	}
	keys := keyrange.Range{Key: request.Key, End: request.RangeEnd}
	if len(keys.Key) == 0 {
		keys = keyrange.NewPrefixRange(nil)
	}
	page, totalCount := adminpb.NewWatcherPage(request), int64(0)
	s.hub.VisitWatchers(keys.Key, keys.End, func(listed watch.Listed) {
		group := &adminpb.WatcherGroup{Key: []byte(cutListedText(listed.Key)), RangeEnd: []byte(cutListedText(listed.End)), User: formatName(cutListedText(listed.User)), Count: 1}
		if listed.Host.IsValid() {
			group.Host = listed.Host.String()
		}
		if totalCount++; adminpb.CompareWatcherGroups(group, previous) > 0 {
			page.Add(group)
		}
	})
	response := page.BuildResponse(false)
	response.TotalCount, response.Coverage = totalCount, &adminpb.Coverage{MemberIds: []uint64{s.memberID}}
	return response, nil
}
