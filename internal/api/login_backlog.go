package api

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

const (
	// maxLoginWave is how long after a member's start or stop waiting logins suspend the lease
	// timers. No client can cause such an event, so none can suspend them at another time.
	maxLoginWave       = 2 * time.Minute
	loginCheckInterval = 250 * time.Millisecond
	// loginSuspension covers a few checks, because a message to a peer may be lost.
	loginSuspension = time.Second
)

// loginWave detects returning clients that cannot renew their leases, because their logins wait for a hash.
type loginWave struct {
	startedAt   time.Time
	memberCount int
	hadWaiters  bool
}

// observeQueue reports whether the logins of a wave have waited at two checks in a row.
func (w *loginWave) observeQueue(now time.Time, memberCount int, hasWaiters bool) (isBacklogged bool) {
	if memberCount != w.memberCount {
		w.startedAt, w.memberCount = now, memberCount
	}
	isBacklogged, w.hadWaiters = hasWaiters && w.hadWaiters && now.Sub(w.startedAt) < maxLoginWave, hasWaiters
	return isBacklogged
}

// hasWaitingUsers ignores the callers without an earlier token.
func (q *hashQueue) hasWaitingUsers() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.users.turns.Len() > 0
}

// runLoginMonitor suspends the lease timers of all members during a backlog, because any of them may expire a lease.
func (s *authService) runLoginMonitor(ctx context.Context) {
	var wave loginWave
	wakeup.RunPeriodically(ctx, loginCheckInterval, func(now time.Time) {
		if wave.observeQueue(now, s.backend.GetApplyProgress().MemberCount, s.hashes.hasWaitingUsers()) {
			s.backend.Leases().SuspendFor(loginSuspension)
			s.broadcast(topicLoginBacklog, nil)
		}
	})
}
