package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const (
	candidateCount     = 3
	candidateLeaseTTL  = 3 * time.Second
	maxHoldTime        = 100 * time.Millisecond
	leaderReadInterval = 50 * time.Millisecond
	// One holder in abandonPeriod stops its renewals, and writes until it is refused.
	abandonPeriod = 16
	// One Lock or Campaign in earlyRetryPeriod is abandoned early, and repeated with the same lease.
	earlyRetryPeriod = 3
)

// exclusionCalls is the calls of the Lock or the Election service on one name.
type exclusionCalls interface {
	acquire(ctx context.Context, member *session, lease int64) (historycheck.Ownership, error)
	writeFenced(ctx context.Context, member *session, lease int64, ownership historycheck.Ownership) (historycheck.FencedWrite, error)
	release(ctx context.Context, member *session, ownership historycheck.Ownership) error
}

type lockCalls struct{ name, resourceKey string }

func (c lockCalls) acquire(ctx context.Context, member *session, lease int64) (historycheck.Ownership, error) {
	response, err := concurrencypb.NewLockClient(member.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte(c.name), Lease: lease})
	if err != nil {
		return historycheck.Ownership{}, err
	}
	ownership := historycheck.Ownership{Key: string(response.Key), Revision: response.Header.Revision}
	// The response has no token. Without one, the holder makes no writes.
	if read, err := member.Get(ctx, ownership.Key, clientv3.WithRev(ownership.Revision), clientv3.WithSerializable()); err == nil && len(read.Kvs) > 0 {
		ownership.Token = read.Kvs[0].CreateRevision
	}
	return ownership, nil
}

func (c lockCalls) writeFenced(ctx context.Context, member *session, _ int64, ownership historycheck.Ownership) (historycheck.FencedWrite, error) {
	response, err := member.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(ownership.Key), "=", ownership.Token)).Then(clientv3.OpPut(c.resourceKey, ownership.Key)).Commit()
	if err != nil {
		return historycheck.FencedWrite{}, err
	}
	return historycheck.FencedWrite{IsAccepted: response.Succeeded, Revision: response.Header.Revision}, nil
}

func (lockCalls) release(ctx context.Context, member *session, ownership historycheck.Ownership) error {
	_, err := concurrencypb.NewLockClient(member.ActiveConnection()).Unlock(ctx, &concurrencypb.UnlockRequest{Key: []byte(ownership.Key)})
	return err
}

type electionCalls struct{ name string }

func (s *session) getElectionClient() concurrencypb.ElectionClient {
	return concurrencypb.NewElectionClient(s.ActiveConnection())
}

func (c electionCalls) acquire(ctx context.Context, member *session, lease int64) (historycheck.Ownership, error) {
	response, err := member.getElectionClient().Campaign(ctx, &concurrencypb.CampaignRequest{Name: []byte(c.name), Lease: lease, Value: []byte("candidate")})
	return historycheck.Ownership{Key: string(response.GetLeader().GetKey()), Revision: response.GetHeader().GetRevision(), Token: response.GetLeader().GetRev()}, err
}

func (c electionCalls) writeFenced(ctx context.Context, member *session, lease int64, ownership historycheck.Ownership) (historycheck.FencedWrite, error) {
	leader := &concurrencypb.LeaderKey{Name: []byte(c.name), Key: []byte(ownership.Key), Rev: ownership.Token, Lease: lease}
	response, err := member.getElectionClient().Proclaim(ctx, &concurrencypb.ProclaimRequest{Leader: leader, Value: fmt.Append(nil, rand.Uint32())})
	if status.Convert(err).Message() == "election: not leader" {
		return historycheck.FencedWrite{}, nil
	}
	return historycheck.FencedWrite{IsAccepted: true, Revision: response.GetHeader().GetRevision()}, err
}

func (c electionCalls) release(ctx context.Context, member *session, ownership historycheck.Ownership) error {
	_, err := member.getElectionClient().Resign(ctx, &concurrencypb.ResignRequest{Leader: &concurrencypb.LeaderKey{Name: []byte(c.name), Key: []byte(ownership.Key), Rev: ownership.Token}})
	return err
}

// startLocks runs contenders for one lock and one election.
func (r *Recorder) startLocks(startRevision int64) {
	candidates := historycheck.KeyRange{Key: r.rootPrefix + "candidates/", IsPrefix: true}
	election := electionCalls{candidates.Key + "election"}
	var watches []*watchProgress
	for _, member := range r.members[:2] {
		progress := r.addWatchProgress("candidates on " + member.name)
		watches = append(watches, progress)
		r.observers.start(func(ctx context.Context) {
			watch := r.runWatch(ctx, member, candidates, startRevision, progress.revision.Store)
			r.updateHistory(func(h *historycheck.History) { h.Locks.Watches = append(h.Locks.Watches, watch) })
		})
	}
	for _, calls := range []exclusionCalls{lockCalls{candidates.Key + "lock", r.rootPrefix + "resource"}, election} {
		for range candidateCount {
			r.workload.repeat(retryInterval, func(ctx context.Context) { r.runCandidate(ctx, calls) })
		}
	}
	r.workload.repeat(leaderReadInterval, func(context.Context) {
		r.workload.start(func(ctx context.Context) { r.readLeader(ctx, election.name) })
	})
	r.workload.repeat(retryInterval, func(ctx context.Context) { r.observeLeaders(ctx, election.name) })
	r.startAbandonments(candidates.Key + "abandoned-")
	r.finishSteps = append(r.finishSteps, func(ctx context.Context) error {
		var last *clientv3.PutResponse
		if err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
			last, err = drawElement(r.members).Put(ctx, candidates.Key+"last", "")
			return err
		}); err != nil {
			return fmt.Errorf("last write of a candidate: %w", err)
		}
		return waitForWatches(ctx, watches, last.Header.Revision)
	})
}

// runCandidate competes once, with a new lease and a random member for each call.
func (r *Recorder) runCandidate(ctx context.Context, calls exclusionCalls) {
	lease, ok := r.startCandidateLease(ctx)
	if !ok {
		return
	}
	// The revocation also removes a candidate that an abandoned call adds late.
	defer r.workload.start(func(ctx context.Context) {
		lease.stopRenewals()
		_ = r.callRandomContender(ctx, requestTimeout, func(ctx context.Context, member *session) error {
			_, err := member.Revoke(ctx, lease.id)
			return err
		})
	})
	ownership, ok := r.acquireOwnership(ctx, calls, int64(lease.id))
	if !ok {
		return
	}
	// writeFenced reports whether the write was refused.
	writeFenced := func() bool {
		var write historycheck.FencedWrite
		start := r.getTime()
		if ownership.Token == 0 {
			return true
		}
		if r.callRandomContender(ctx, time.Second, func(ctx context.Context, member *session) (err error) {
			write, err = calls.writeFenced(ctx, member, int64(lease.id), ownership)
			return err
		}) != nil {
			return false
		}
		write.Interval = historycheck.Interval{Start: start, End: r.getTime()}
		ownership.Writes = append(ownership.Writes, write)
		return !write.IsAccepted
	}
	isAbandoned := rand.N(abandonPeriod) == 0
	if isAbandoned {
		lease.stopRenewals()
	}
	for isRefused := writeFenced(); sleep(ctx, rand.N(maxHoldTime)) && isAbandoned && !isRefused; {
		isRefused = writeFenced()
	}
	ownership.EndTime = min(r.getTime(), time.Duration(lease.renewalTime.Load())+candidateLeaseTTL)
	if r.callRandomContender(ctx, time.Second, func(ctx context.Context, member *session) error { return calls.release(ctx, member, ownership) }) == nil {
		writeFenced()
	}
	r.updateHistory(func(h *historycheck.History) { h.Locks.Ownerships = append(h.Locks.Ownerships, ownership) })
}

// acquireOwnership repeats a call whose outcome is unknown, as a client library does.
func (r *Recorder) acquireOwnership(ctx context.Context, calls exclusionCalls, lease int64) (ownership historycheck.Ownership, ok bool) {
	for {
		timeout, start := requestTimeout, r.getTime()
		if rand.N(earlyRetryPeriod) == 0 {
			timeout = rand.N(maxShortTimeout)
		}
		err := r.callRandomContender(ctx, timeout, func(ctx context.Context, member *session) (err error) {
			ownership, err = calls.acquire(ctx, member, lease)
			return err
		})
		if classifyOutcome(err) != historycheck.Unknown || !sleep(ctx, rand.N(retryInterval)/10) {
			ownership.Acquisition = historycheck.Interval{Start: start, End: r.getTime()}
			return ownership, err == nil
		}
	}
}

type candidateLease struct {
	id           clientv3.LeaseID
	stopRenewals context.CancelFunc
	// renewalTime is the time.Duration at which a successful renewal, or the grant, was called.
	renewalTime atomic.Int64
}

func (r *Recorder) startCandidateLease(ctx context.Context) (lease *candidateLease, ok bool) {
	lease = &candidateLease{}
	lease.renewalTime.Store(int64(r.getTime()))
	if r.callRandomContender(ctx, time.Second, func(ctx context.Context, member *session) error {
		response, err := member.Grant(ctx, int64(candidateLeaseTTL/time.Second))
		if err == nil {
			lease.id = response.ID
		}
		return err
	}) != nil {
		return nil, false
	}
	ctx, lease.stopRenewals = context.WithCancel(ctx)
	r.workload.Go(func() {
		for sleep(ctx, renewalInterval) {
			start := r.getTime()
			if r.callRandomContender(ctx, renewalInterval, func(ctx context.Context, member *session) error {
				_, err := member.KeepAliveOnce(ctx, lease.id)
				return err
			}) == nil {
				lease.renewalTime.Store(int64(start))
			}
		}
	})
	return lease, true
}

func (r *Recorder) newLeaderRead(name string, start time.Duration, response *concurrencypb.LeaderResponse) historycheck.LeaderRead {
	return historycheck.LeaderRead{Name: name, Interval: historycheck.Interval{Start: start, End: r.getTime()}, Revision: response.Header.Revision, Leader: convertKeyValue(response.Kv)}
}

func (r *Recorder) readLeader(ctx context.Context, name string) {
	start := r.getTime()
	// The error "no leader" has no revision to check.
	_ = r.callRandomContender(ctx, requestTimeout, func(ctx context.Context, member *session) error {
		response, err := member.getElectionClient().Leader(ctx, &concurrencypb.LeaderRequest{Name: []byte(name)})
		if err == nil {
			read := r.newLeaderRead(name, start, response)
			r.updateHistory(func(h *historycheck.History) { h.Locks.LeaderReads = append(h.Locks.LeaderReads, read) })
		}
		return err
	})
}

func (r *Recorder) observeLeaders(ctx context.Context, name string) {
	var reads []historycheck.LeaderRead
	start := r.getTime()
	// A stream always ends with an error.
	_ = r.callRandomContender(ctx, rand.N(requestTimeout), func(ctx context.Context, member *session) error {
		stream, err := member.getElectionClient().Observe(ctx, &concurrencypb.LeaderRequest{Name: []byte(name)})
		for err == nil {
			var response *concurrencypb.LeaderResponse
			if response, err = stream.Recv(); err == nil {
				reads = append(reads, r.newLeaderRead(name, start, response))
			}
		}
		return err
	})
	r.updateHistory(func(h *historycheck.History) { h.Locks.LeaderStreams = append(h.Locks.LeaderStreams, reads) })
}
