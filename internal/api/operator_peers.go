package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/usage"
)

// Usage and watches are local to each member. A browser, or a client behind a
// load balancer, reaches only one member, so that one asks the others over the peer links.

const (
	// peerQueryTimeout ends the wait for a member that is dead, cut off or of an older release.
	peerQueryTimeout = time.Second
	// maxPendingQueries bounds both the queries that a member has sent, and those that wait for its answer.
	maxPendingQueries = 8
	// queryRestFactor is the idle time after an answer, relative to its duration. Answers thus take at most a fifth of a processor.
	queryRestFactor = 4
)

// memberQueries is safe for concurrent use.
type memberQueries struct {
	// work holds what runMemberQueries has yet to answer.
	work chan queuedQuery
	// sendSlots holds a token for each key of pending.
	sendSlots chan struct{}
	// pending holds a chan peerAnswer by the ID of its query.
	pending sync.Map
}

type queuedQuery struct {
	query *adminpb.PeerQuery
	reply func(*adminpb.PeerAnswer)
}

type peerAnswer struct {
	memberID uint64
	payload  []byte
}

func newMemberQueries() *memberQueries {
	return &memberQueries{work: make(chan queuedQuery, maxPendingQueries), sendSlots: make(chan struct{}, maxPendingQueries)}
}

// runMemberQueries answers the queries of this member and of its peers, one at a time, until ctx ends.
func (s *Server) runMemberQueries(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case queued := <-s.queries.work:
			startedAt := time.Now()
			queued.reply(s.answerQuery(queued.query))
			select {
			case <-ctx.Done():
			case <-time.After(min(queryRestFactor*time.Since(startedAt), peerQueryTimeout/4)):
			}
		}
	}
}

func (s *Server) answerQuery(query *adminpb.PeerQuery) *adminpb.PeerAnswer {
	answer := &adminpb.PeerAnswer{}
	var err error
	switch {
	case query.Usage != nil:
		answer.Usage, err = s.measureLocalUsage(query.Usage)
	case query.Watchers != nil:
		answer.Watchers, err = s.listLocalWatchers(query.Watchers)
	default:
		err = status.Error(codes.Unimplemented, "its release does not know the request")
	}
	answer.Error = status.Convert(err).Message()
	return answer
}

// receivePeerQuery drops a query that finds the queue full.
func (s *Server) receivePeerQuery(memberID uint64, payload []byte) {
	query := new(adminpb.PeerQuery)
	id, body, isValid := splitQueryMessage(payload)
	if s.peers == nil || !isValid || proto.Unmarshal(body, query) != nil {
		return
	}
	select {
	case s.queries.work <- queuedQuery{query, func(answer *adminpb.PeerAnswer) { s.sendQueryMessage(memberID, topicAnswer, id, answer) }}:
	default:
	}
}

// receivePeerAnswer leaves the decoding to the caller's goroutine, because the link also carries the log.
func (s *Server) receivePeerAnswer(memberID uint64, payload []byte) {
	id, body, isValid := splitQueryMessage(payload)
	if answers, isPending := s.queries.pending.Load(id); isValid && isPending {
		select {
		case answers.(chan peerAnswer) <- peerAnswer{memberID, body}:
		default:
		}
	}
}

// sendQueryMessage sends the ID of a query, and then message. The peer link may lose it.
func (s *Server) sendQueryMessage(memberID uint64, topic peerTopic, id uint64, message proto.Message) {
	if encoded, err := (proto.MarshalOptions{}).MarshalAppend(binary.BigEndian.AppendUint64(newPeerMessage(topic), id), message); err == nil {
		s.peers.SendToPeer(memberID, encoded)
	}
}

func splitQueryMessage(payload []byte) (id uint64, body []byte, isValid bool) {
	const idLength = 8
	if len(payload) < idLength {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(payload), payload[idLength:], true
}

// askMembers passes to merge the answer of this member, and then that of each other one if asksPeers is set. It returns the members without an answer.
func (s *Server) askMembers(ctx context.Context, query *adminpb.PeerQuery, asksPeers bool, merge func(*adminpb.PeerAnswer)) (missing []*adminpb.MissingMember, err error) {
	local, err := s.askThisMember(ctx, query)
	if err != nil {
		return nil, err
	}
	if merge(local); !asksPeers || s.peers == nil {
		return nil, nil
	}
	select {
	case s.queries.sendSlots <- struct{}{}:
		defer func() { <-s.queries.sendSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	members := slices.DeleteFunc(slices.Clone(s.backend.Members()), func(member *pb.Member) bool { return member.ID == s.memberID })
	id, answers := rand.Uint64(), make(chan peerAnswer, len(members))
	s.queries.pending.Store(id, answers)
	defer s.queries.pending.Delete(id)
	for _, member := range members {
		s.sendQueryMessage(member.ID, topicQuery, id, query)
	}
	addMissing := func(member *pb.Member, reason string) {
		missing = append(missing, &adminpb.MissingMember{Id: member.ID, Name: formatName(member.Name), Error: reason})
	}
	for timeout := time.After(peerQueryTimeout); len(members) > 0; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			for _, member := range members {
				addMissing(member, "it did not answer over its peer link")
			}
			return missing, nil
		case received := <-answers:
			index := slices.IndexFunc(members, func(member *pb.Member) bool { return member.ID == received.memberID })
			if answer := new(adminpb.PeerAnswer); index < 0 || proto.Unmarshal(received.payload, answer) != nil {
				continue
			} else if answer.Error != "" {
				addMissing(members[index], answer.Error)
			} else {
				merge(answer)
			}
			members = slices.Delete(members, index, index+1)
		}
	}
	return missing, nil
}

// askThisMember fails only for an invalid request, or if the call or the Server ends.
func (s *Server) askThisMember(ctx context.Context, query *adminpb.PeerQuery) (*adminpb.PeerAnswer, error) {
	answers := make(chan *adminpb.PeerAnswer, 1)
	for work := s.queries.work; ; work = nil {
		select {
		case work <- queuedQuery{query, func(answer *adminpb.PeerAnswer) { answers <- answer }}:
		case answer := <-answers:
			if answer.Error != "" {
				return nil, status.Error(codes.InvalidArgument, answer.Error)
			}
			return answer, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.drainCtx.Done():
			return nil, rpctypes.ErrGRPCStopped
		}
	}
}

// GetUsage also works while the log is slow.
func (s *adminService) GetUsage(ctx context.Context, request *adminpb.UsageRequest) (*adminpb.UsageResponse, error) {
	if _, err := s.authorizeDiagnostic(ctx, s.checkOperator); err != nil {
		return nil, err
	}
	sum := &adminpb.UsageResponse{MemberId: s.memberID}
	// Unknown fields of the request stay off the peer links.
	query := &adminpb.PeerQuery{Usage: &adminpb.UsageRequest{PrefixDepth: request.PrefixDepth, WindowSeconds: request.WindowSeconds}}
	missing, err := s.askMembers(ctx, query, request.AllMembers, func(answer *adminpb.PeerAnswer) { sum = request.MergeResponses(sum, answer.Usage) })
	if err != nil {
		return nil, err
	}
	sum.Coverage.Missing = missing
	return sum, nil
}

func (s *Server) measureLocalUsage(request *adminpb.UsageRequest) (*adminpb.UsageResponse, error) {
	now, window := time.Now(), time.Duration(request.WindowSeconds)*time.Second
	depth := int(min(cmp.Or(request.PrefixDepth, usage.DefaultPrefixDepth), usage.MaxPrefixDepth))
	switch {
	case window == 0:
		return adminpb.NewUsageResponse(s.memberID, usage.Peaks{Report: s.usage.BuildReport(now, depth)}, usageRowCount), nil
	case window > usage.HistoryLength || depth > usage.MaxHistoryDepth:
		return nil, status.Errorf(codes.InvalidArgument, "tailrace: window_seconds %d must be at most %.0f, and its prefix_depth %d at most %d",
			request.WindowSeconds, usage.HistoryLength.Seconds(), depth, usage.MaxHistoryDepth)
	}
	return adminpb.NewUsageResponse(s.memberID, s.listener.usageHistory.FindPeaks(now.Add(-window), depth), usageRowCount), nil
}
