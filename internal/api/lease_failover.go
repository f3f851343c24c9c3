package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/replica/lease"
)

const (
	// maxLeaderStall is the write stall at which a member without a lag reports an unreachable store.
	maxLeaderStall = 2500 * time.Millisecond
	// newTokenPeriod exceeds the second in which all logins of a user get the same token.
	newTokenPeriod   = 2 * time.Second
	maxRefusedTokens = 4096
	// streamDelayInterval fits several times in the 2 s for which a report counts, because a message to a peer may be lost.
	streamDelayInterval = 250 * time.Millisecond
)

// hasLeader is also false while a lag stalls this member's writes, so that clients with "hasleader" move.
func (s *Server) hasLeader() bool {
	isLagging := s.peers != nil && s.peers.GetLag() > stallTimeout
	return s.backend.IsStoreReachable() && (!isLagging || s.backend.Leases().GetLogStatus().WriteStall < maxLeaderStall)
}

// canRenewLeases is hasLeader for keep-alive streams. It also holds during a lag, unless the hedges go unanswered.
func (q *renewalQueue) canRenewLeases() bool {
	if q.hedges.areUnanswered.Load() {
		return q.server.hasLeader()
	}
	return q.server.backend.IsStoreReachable()
}

// runKeepAliveCall is runLongCall for a keep-alive stream, whose "hasleader" needs only canRenewLeases.
//
// clientv3 logs in before each stream, and sends the stream to the endpoint after the one that completed
// the login. It would return to a failing member each time, so that member has to leave its rotation.
func (s *Server) runKeepAliveCall(ctx context.Context, run func(context.Context) error) (err error) {
	defer func() { renewalpath.GetSpan(ctx).SetOutcome(getOutcome(err)) }()
	if !s.renewals.canRenewLeases() && requiresLeader(ctx) {
		// A new token shows that another member completes logins, which none does in a general outage.
		if s.hasLoginToken(ctx) && s.renewals.refusedTokens.observeToken(getToken(ctx)) < newTokenPeriod {
			transport.DivertClient(ctx, divertDelay)
		}
		return rpctypes.ErrGRPCNoLeader
	}
	err = s.runCancelableCall(ctx, context.Background(), run) // runStallMonitor ends it with "no leader".
	if (errors.Is(err, errBypassed) || errors.Is(err, errPartitioned) || errors.Is(err, errRenewalsLag)) && s.hasLoginToken(ctx) {
		transport.DivertClient(ctx, divertDelay)
	}
	return err
}

// runStreamDelayReports tells the other members of unread renewals, which may name the leases that they have granted.
func (s *Server) runStreamDelayReports() {
	wakeup.RunPeriodically(s.drainCtx, streamDelayInterval, func(time.Time) {
		if !s.listener.renewalPath.HasDelayedStream(2 * streamDelayInterval) {
			return
		}
		if s.broadcast(topicStreamDelay, nil); s.backend.GetApplyProgress().MemberCount < len(s.backend.Members()) {
			_, _, _ = s.backend.StartProposal(lease.NewStreamDelayCommand()) // The next report repeats a failed one.
		}
	})
}

// getOutcome takes the result of a login or a keep-alive call. Any error that is not known to be the client's is a refusal.
func getOutcome(err error) renewalpath.Outcome {
	switch status.Code(convertError(err)) {
	case codes.OK, codes.PermissionDenied:
		return renewalpath.Answered
	case codes.InvalidArgument, codes.Unauthenticated, codes.FailedPrecondition:
		return renewalpath.Rejected
	case codes.Canceled, codes.DeadlineExceeded:
		return renewalpath.Abandoned
	}
	return renewalpath.Refused
}

func (s *Server) hasLoginToken(ctx context.Context) bool {
	_, err := s.state.Auth().ReadClaims(getToken(ctx))
	return err == nil
}

// refusedTokens holds the tokens of the keep-alive streams that were refused with "no leader".
type refusedTokens struct {
	mutex       sync.Mutex
	firstSeenAt map[string]time.Time
}

// observeToken returns the time since the first call for token.
func (r *refusedTokens) observeToken(token string) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if seenAt, found := r.firstSeenAt[token]; found {
		return time.Since(seenAt)
	}
	if r.firstSeenAt == nil || len(r.firstSeenAt) == maxRefusedTokens {
		r.firstSeenAt = map[string]time.Time{}
	}
	r.firstSeenAt[token] = time.Now()
	return 0
}
