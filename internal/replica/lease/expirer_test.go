package lease

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

// cluster is one state machine that stands for the log, and an Expirer per member.
type cluster struct {
	t       *testing.T
	ctx     context.Context
	sim     *simscheduler.Simulation
	machine *state.Machine
	log     []state.LeaseChanges
	entries []state.Entry
	// proposers has the member that proposed each entry.
	proposers []*member
	members   []*member
	// renewerRank selects the member that proposes the clients' commands.
	renewerRank int

	latency time.Duration
	// During an outage, requests wait for its end. Members notice it only after detectionDelay.
	outageStart, outageEnd time.Duration
	// allowsReads limits the outage to writes, and no member then notices it.
	allowsReads bool
	// readsTail makes each member see a vacancy once a second, except in the last outage.
	readsTail bool
	// dateOffset is the error of the store's time.
	dateOffset time.Duration
	// isolatesMembers makes an outage cut the peer links too.
	isolatesMembers bool
	lags            Lags
	// proposalCounts leaves out the probes and messages.
	proposalCounts map[command.Kind]int
}

const detectionDelay = 3 * time.Second

type member struct {
	*Expirer
	process       *simscheduler.Process
	observedCount int
	// ignoresAgeQueries makes the member answer no age query.
	ignoresAgeQueries bool
	// unlistedMemberCount is the number of members that this one counts only after a refresh.
	unlistedMemberCount int
}

// startTime is the store's time at the start, in Unix milliseconds.
const startTime = 1_800_000_000_000

func runCluster(t *testing.T, memberCount int, test func(*cluster)) {
	machine, err := state.Open(state.Options{Directory: "state", FS: vfs.NewMem(), Deterministic: true, InitialSettings: command.DefaultSettings()})
	require.NoError(t, err)
	defer machine.Close()
	sim := simscheduler.New(1)
	defer sim.Close()
	require.NoError(t, sim.Run(func(ctx context.Context) {
		c := &cluster{
			t: t, ctx: ctx, sim: sim, machine: machine, members: make([]*member, memberCount),
			latency: 60 * time.Millisecond, proposalCounts: map[command.Kind]int{},
		}
		for rank := range memberCount {
			c.replaceMember(rank)
		}
		test(c)
	}))
}

func (c *cluster) replaceMember(rank int) {
	if previous := c.members[rank]; previous != nil {
		previous.process.Kill()
	}
	m := &member{process: c.sim.NewProcess("member"), observedCount: len(c.log)}
	catchUp := func() {
		for ; m.observedCount < len(c.log); m.observedCount++ {
			changes, entry, isOwn := c.log[m.observedCount], c.entries[m.observedCount], c.proposers[m.observedCount] == m
			changes.Changes, entry.Batches = slices.Clone(changes.Changes), slices.Clone(entry.Batches)
			for index := range changes.Changes {
				changes.Changes[index].IsOwnRenewal = isOwn
			}
			entry.Batches[0].NeedsResults = isOwn
			m.Observe(changes)
			if !m.ignoresAgeQueries {
				m.ObserveMessages([]state.Entry{entry})
			}
		}
	}
	waitForStore := func(ctx context.Context) error {
		defer catchUp()
		return m.process.Sleep(ctx, max(c.outageEnd-c.sim.Now(), 0)+c.latency)
	}
	barrier := func(ctx context.Context) error {
		if !c.allowsReads {
			return waitForStore(ctx)
		}
		defer catchUp()
		return m.process.Sleep(ctx, c.latency)
	}
	m.Expirer = NewExpirer(Config{
		Scheduler: m.process, Logger: slog.New(slog.DiscardHandler), Barrier: barrier,
		Propose: func(ctx context.Context, proposal command.Command) error {
			if proposal.LeaseExpire == nil || len(proposal.LeaseExpire.IDs) > 0 && proposal.LeaseExpire.Position != ageAnswerPosition {
				c.proposalCounts[proposal.Kind()]++
			}
			// A proposal commits after an outage even if its proposer has given up.
			c.sim.AfterFunc(max(c.outageEnd-c.sim.Now(), 0)+c.latency/2, func() { c.commitEntry(m, proposal) })
			return waitForStore(ctx)
		},
		IsStoreReachable: func() bool {
			return c.allowsReads || c.sim.Now() < c.outageStart+detectionDelay || c.sim.Now() >= c.outageEnd
		},
		GetRank: func() int { return rank }, CountLiveMembers: func() int { return len(c.members) - m.unlistedMemberCount },
		RefreshMembers: func(ctx context.Context) error {
			defer func() { m.unlistedMemberCount = 0 }()
			return waitForStore(ctx)
		},
		GetLogStatus: func() LogStatus { return c.getLogStatus(m.process) },
		GetLags:      func() Lags { return c.lags },
	}, c.machine.SnapshotLeases())
	m.process.Go(func() { _ = m.Run(c.ctx) })
	m.process.Go(func() {
		for m.process.Sleep(c.ctx, 50*time.Millisecond) == nil {
			catchUp()
		}
	})
	c.members[rank] = m
}

func (c *cluster) getStoreTime() int64 {
	return startTime + (c.sim.Now() + c.dateOffset).Milliseconds()
}

// getLogStatus returns the time of a vacancy on the clock of process, whose origin is random.
func (c *cluster) getLogStatus(process *simscheduler.Process) LogStatus {
	status := LogStatus{StoreTime: c.getStoreTime(), IsIsolated: c.isolatesMembers && c.sim.Now() >= c.outageStart+detectionDelay && c.sim.Now() < c.outageEnd}
	if readAt := c.sim.Now().Truncate(time.Second); c.readsTail && (readAt <= c.outageStart || readAt >= c.outageEnd) {
		status.Vacancy = Vacancy{Position: c.machine.Position() + 1, At: process.Now() - (c.sim.Now() - readAt)}
	}
	return status
}

func (c *cluster) commit(commands ...command.Command) {
	c.commitEntry(c.members[c.renewerRank], commands...)
}

func (c *cluster) commitEntry(proposer *member, commands ...command.Command) {
	position := c.machine.Position() + 1
	c.entries = append(c.entries, state.Entry{
		Position: position, Timestamp: c.getStoreTime(),
		Batches: []state.Batch{{Sequence: position, ExpiresAt: math.MaxInt64, Commands: commands}},
	})
	applied, err := c.machine.Apply(c.entries[len(c.entries)-1:])
	require.NoError(c.t, err)
	c.log, c.proposers = append(c.log, applied.Leases), append(c.proposers, proposer)
}

// grantLeases grants IDs 1 to count.
func (c *cluster) grantLeases(count, ttl int64) {
	var commands []command.Command
	for id := range count {
		commands = append(commands, command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: id + 1, TTL: ttl}})
	}
	c.commit(commands...)
}

func (c *cluster) sleep(duration time.Duration) { require.NoError(c.t, c.sim.Sleep(c.ctx, duration)) }

func (c *cluster) renewFor(duration, interval time.Duration) {
	for range duration / interval {
		c.sleep(interval)
		c.commit(command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}})
	}
}

// requireExpiryBetween requires every lease to last for earliest, and none for latest.
func (c *cluster) requireExpiryBetween(earliest, latest time.Duration) {
	c.t.Helper()
	count := c.machine.LeaseCount()
	require.Positive(c.t, count, "expired before the check")
	c.sleep(earliest)
	require.Equal(c.t, count, c.machine.LeaseCount(), "expired early")
	c.sleep(latest - earliest)
	var delay time.Duration
	for ; c.machine.LeaseCount() > 0 && delay < time.Hour; delay += 100 * time.Millisecond {
		c.sleep(100 * time.Millisecond)
	}
	require.Zero(c.t, delay, "expired late")
}

func TestLeaseExpiresOneTTLAfterItsLastRenewal(t *testing.T) {
	for _, ttl := range []int64{2, 30} {
		runCluster(t, 7, func(c *cluster) {
			duration := time.Duration(ttl) * time.Second
			c.renewerRank = 6
			c.grantLeases(1, ttl)
			c.renewFor(5*duration, duration-100*time.Millisecond)
			c.requireExpiryBetween(duration+expiryMargin, duration+time.Second)
			assert.Equal(t, 1, c.proposalCounts[command.KindLeaseExpire])
			if duration <= maxGracePeriod {
				assert.Zero(t, c.proposalCounts[command.KindLeaseTick])
			}
			position := c.machine.Position()
			c.sleep(time.Minute)
			assert.LessOrEqual(t, c.machine.Position(), position+1, "an idle cluster stops writing")
		})
	}
}

func TestMassExpiryIsBatched(t *testing.T) {
	runCluster(t, 7, func(c *cluster) {
		c.grantLeases(4000, 5)
		c.requireExpiryBetween(5*time.Second, 6200*time.Millisecond)
		assert.Equal(t, 4000/maxExpiriesPerCommand, c.proposalCounts[command.KindLeaseExpire])
	})
}

func TestOutageLeavesTimeToRenew(t *testing.T) {
	// The shorter outage ends before any member notices it.
	for _, outage := range []time.Duration{2500 * time.Millisecond, time.Minute} {
		runCluster(t, 3, func(c *cluster) {
			c.grantLeases(1, 3)
			c.sleep(2 * time.Second)
			c.outageStart, c.outageEnd = c.sim.Now(), c.sim.Now()+outage
			c.requireExpiryBetween(outage+3*time.Second, outage+5*time.Second)
		})
	}
}

func TestOutageDoesNotCountTowardALongTTL(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.readsTail = true
		c.grantLeases(1, 100)
		c.sleep(50 * time.Second)
		c.outageStart, c.outageEnd = c.sim.Now(), c.sim.Now()+time.Minute
		c.requireExpiryBetween(110*time.Second, 112*time.Second)
	})
}

func TestPauseLeavesTimeToRenew(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 5)
		c.sleep(4 * time.Second)
		c.members[0].process.Pause()
		c.sleep(minAbsence - time.Second)
		c.members[0].process.Resume()
		c.requireExpiryBetween(5*time.Second, 6500*time.Millisecond)
	})
}

func TestReplacingMembersOneByOneResetsNoTTL(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.sleep(time.Minute)
		c.grantLeases(1, 100)
		for rank := range c.members {
			c.sleep(25 * time.Second)
			c.replaceMember(rank)
		}
		_, remaining := c.members[2].GetTimer(1)
		assert.InDelta(t, 30, remaining.Seconds(), 6)
		// The first of the new members started 50 s ago.
		c.requireExpiryBetween(DefaultReconnectPeriod-50*time.Second, DefaultReconnectPeriod-48*time.Second)
	})
}

func TestLeasesExpireOnASlowStore(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.latency = 2 * time.Second
		c.grantLeases(1, 5)
		c.requireExpiryBetween(5*time.Second, 20*time.Second)
	})
}

func TestOutageOfWritesLeavesTimeToRenew(t *testing.T) {
	for _, outage := range []time.Duration{4 * time.Second, 12 * time.Second, time.Minute} {
		runCluster(t, 3, func(c *cluster) {
			c.grantLeases(1, 5)
			c.sleep(1500 * time.Millisecond)
			c.allowsReads, c.outageStart, c.outageEnd = true, c.sim.Now(), c.sim.Now()+outage
			c.requireExpiryBetween(outage+3*time.Second, outage+7*time.Second)
		})
	}
}

func TestStallsDelayExpiryByTheirDurationAndOneGracePeriod(t *testing.T) {
	const ttl = 10 * time.Second
	for _, stall := range []time.Duration{1300 * time.Millisecond, 2500 * time.Millisecond, 7 * time.Second} {
		for _, servingTime := range []time.Duration{1700 * time.Millisecond, 3700 * time.Millisecond} {
			runCluster(t, 3, func(c *cluster) {
				c.sleep(time.Minute)
				c.grantLeases(1, int64(ttl.Seconds()))
				for served := time.Duration(0); c.machine.LeaseCount() > 0; served += servingTime {
					require.LessOrEqual(t, served, ttl+maxGracePeriod, "stalls of %v, %v apart", stall, servingTime)
					c.sleep(servingTime)
					c.outageStart, c.outageEnd = c.sim.Now(), c.sim.Now()+stall
					c.sleep(stall)
				}
			})
		}
	}
}

func TestMassExpiryHasOneProposer(t *testing.T) {
	const leaseCount = 60_000
	runCluster(t, 3, func(c *cluster) {
		c.grantLeases(leaseCount, 5)
		c.requireExpiryBetween(5*time.Second, 7*time.Second)
		assert.Equal(t, leaseCount/maxExpiriesPerCommand, c.proposalCounts[command.KindLeaseExpire])
	})
}

func TestMembersTakeTurnsForTheirPartsOfAMassExpiry(t *testing.T) {
	const memberCount, leasesPerMember = 3, 20_000
	runCluster(t, memberCount, func(c *cluster) {
		for c.renewerRank = range memberCount {
			c.commit(slices.Repeat([]command.Command{{LeaseGrant: &pb.LeaseGrantRequest{TTL: 5}}}, leasesPerMember)...)
		}
		c.requireExpiryBetween(5*time.Second, 8500*time.Millisecond)
		var proposers []*member
		for index, changes := range c.log[memberCount:] {
			if len(changes.Changes) > 0 {
				proposers = append(proposers, c.proposers[memberCount+index])
			}
		}
		assert.Len(t, proposers, memberCount*leasesPerMember/maxExpiriesPerCommand)
		assert.LessOrEqual(t, len(slices.Compact(proposers)), 5*memberCount)
	})
}

func TestLaggingMemberAdoptsTheLeaseClock(t *testing.T) {
	runCluster(t, 2, func(c *cluster) {
		c.grantLeases(1, 200)
		c.sleep(time.Second)
		c.members[1].process.Pause()
		c.sleep(69 * time.Second)
		c.members[0].process.Kill()
		c.members[1].process.Resume()
		c.requireExpiryBetween(130*time.Second+DefaultFailoverPeriod, 152*time.Second+DefaultFailoverPeriod)
	})
}

func TestUnnoticedStartOfAnOutageCountsTowardItsGracePeriod(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 10)
		c.sleep(4 * time.Second)
		c.outageStart, c.outageEnd = c.sim.Now(), c.sim.Now()+7*time.Second
		c.requireExpiryBetween(7*time.Second+maxGracePeriod, 9*time.Second+maxGracePeriod)
	})
}
