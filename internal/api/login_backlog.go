package api

import (
	"context"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/replica/lease"
)

const (
	// A wave consists of the connections whose first login arrives within maxLoginArrival of a member's
	// start or stop, or of an outage of the store. They suspend the lease timers until maxLoginWave at most.
	maxLoginArrival = 15 * time.Second
	maxLoginWave    = 2 * time.Minute
	// minLoginWait needs many waiting connections, because connections take turns for hashes.
	minLoginWait = 500 * time.Millisecond
	// maxWaveHashes of a connection count, because clientv3 logs in for each of its streams.
	maxWaveHashes      = 8
	maxWaveConnections = 1 << 16
	maxFailedTokens    = 1 << 12
	loginCheckInterval = 250 * time.Millisecond
	// loginSuspension covers a few checks, because a message to a peer may be lost.
	loginSuspension = time.Second
)

// loginWave detects returning clients that cannot renew their leases, because their logins wait for a hash.
// A login counts only if it precedes its connection's first hash, so that a loop of logins suspends nothing.
type loginWave struct {
	mutex       sync.Mutex
	startedAt   time.Time
	memberCount int
	// connections has the results of getCallerConnection as keys.
	connections map[any]*waveConnection
	// failedTokens came with a wrong password in this wave. A returning client sends the one that its token was issued for.
	failedTokens map[string]bool
}

type waveConnection struct {
	// tokenID is auth.Claims.GetID for the last login.
	tokenID string
	// waitingSince is arrivedAt, or the start of the last hash.
	arrivedAt, waitingSince time.Time
	// initialWaiterCount of the waiters arrived while hashCount was 0.
	waiterCount, initialWaiterCount, hashCount int
}

func (c *waveConnection) isDelayed(now time.Time) bool {
	return c.initialWaiterCount > 0 && c.hashCount < maxWaveHashes && now.Sub(c.waitingSince) >= minLoginWait
}

// addWaiter counts a login with an earlier token until removeWaiter is called.
func (w *loginWave) addWaiter(now time.Time, key any, tokenID string) (removeWaiter func(now time.Time, startsHash bool)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.connections == nil {
		w.connections = map[any]*waveConnection{}
	}
	connection := w.connections[key]
	if connection == nil {
		if connection = (&waveConnection{arrivedAt: now, waitingSince: now}); len(w.connections) < maxWaveConnections {
			w.connections[key] = connection
		}
	}
	connection.tokenID = tokenID
	connection.waiterCount++
	isInitial := connection.hashCount == 0
	if isInitial {
		connection.initialWaiterCount++
	}
	return func(now time.Time, startsHash bool) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		connection.waiterCount--
		if isInitial {
			connection.initialWaiterCount--
		}
		if startsHash {
			connection.waitingSince, connection.hashCount = now, connection.hashCount+1
		}
	}
}

// recordFailure removes all connections with tokenID from the wave.
func (w *loginWave) recordFailure(tokenID string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failedTokens == nil {
		w.failedTokens = map[string]bool{}
	}
	if len(w.failedTokens) < maxFailedTokens {
		w.failedTokens[tokenID] = true
	}
}

// requestRestart makes the next observeQueue start a wave.
func (w *loginWave) requestRestart() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.memberCount = -1
}

// observeQueue reports whether a connection of the wave has waited for minLoginWait.
func (w *loginWave) observeQueue(now time.Time, memberCount int) (isBacklogged bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isNewWave := memberCount != w.memberCount
	if isNewWave {
		w.startedAt, w.memberCount, w.failedTokens = now, memberCount, nil
	}
	for key, connection := range w.connections {
		if isNewWave {
			connection.hashCount = 0
		}
		isInWave := connection.arrivedAt.Sub(w.startedAt) < maxLoginArrival && now.Sub(w.startedAt) < maxLoginWave
		if connection.waiterCount > 0 {
			isBacklogged = isBacklogged || isInWave && connection.isDelayed(now) && !w.failedTokens[connection.tokenID]
		} else if isNewWave || !isInWave {
			delete(w.connections, key)
		}
	}
	return isBacklogged
}

// runLoginMonitor suspends the lease timers of all members during a backlog, because any of them may expire a lease.
func (s *authService) runLoginMonitor(ctx context.Context) {
	var outageCheckCount int64
	wakeup.RunPeriodically(ctx, loginCheckInterval, func(now time.Time) {
		// An outage ends the keep-alive streams, and clientv3 logs in before each new one.
		if count := s.renewals.outageCheckCount.Load(); count != outageCheckCount {
			outageCheckCount = count
			s.wave.requestRestart()
		}
		if groupSize := s.backend.GetApplyProgress().MemberCount; s.wave.observeQueue(now, groupSize) {
			s.backend.Leases().SuspendFor(loginSuspension)
			s.broadcast(topicLoginBacklog, nil)
			if groupSize < len(s.backend.Members()) {
				_, _, _ = s.backend.StartProposal(lease.NewSuspensionCommand()) // The next check repeats a failed one.
			}
		}
	})
}
