package lease

import (
	"context"
	"log/slog"
	"math"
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
	members []*member

	latency time.Duration
	// During an outage, requests wait for its end. Members notice it only after detectionDelay.
	outageStart, outageEnd time.Duration
	// allowsReads limits the outage to writes, and no member then notices it.
	allowsReads bool
	// readsTail makes each member see a vacancy once a second, except in the last outage.
	readsTail bool
	// dateOffset is the error of the store's time.
	dateOffset time.Duration
	// hasLaggingMajority is the result of Config.HasLaggingMajority.
	hasLaggingMajority bool
	// proposalCounts leaves out the probes.
	proposalCounts map[command.Kind]int
}

const detectionDelay = 3 * time.Second

type member struct {
	*Expirer
	process       *simscheduler.Process
	observedCount int
}

// startTime is the store's time at the start, in Unix milliseconds.
const startTime = 1_800_000_000_000

// runCluster runs test under the rules of the lease clock before and from FeatureBoundedApply.
func runCluster(t *testing.T, memberCount int, test func(*cluster)) {
	for _, settings := range []command.Settings{command.FallbackSettings(), command.DefaultSettings()} {
		runClusterWithSettings(t, settings, memberCount, test)
	}
}

func runClusterWithSettings(t *testing.T, settings command.Settings, memberCount int, test func(*cluster)) {
	machine, err := state.Open(state.Options{Directory: "state", FS: vfs.NewMem(), Deterministic: true, InitialSettings: settings})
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
			m.ObserveTimestamps(c.entries[m.observedCount:][:1])
			m.Observe(c.log[m.observedCount])
			m.ObserveSuspensions(c.entries[m.observedCount:][:1])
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
			if proposal.LeaseExpire == nil || len(proposal.LeaseExpire.IDs) > 0 {
				c.proposalCounts[proposal.Kind()]++
			}
			// A proposal commits after an outage even if its proposer has given up.
			c.sim.AfterFunc(max(c.outageEnd-c.sim.Now(), 0)+c.latency/2, func() { c.commit(proposal) })
			return waitForStore(ctx)
		},
		IsStoreReachable: func() bool {
			return c.allowsReads || c.sim.Now() < c.outageStart+detectionDelay || c.sim.Now() >= c.outageEnd
		},
		GetRank:      func() int { return rank },
		GetLogStatus: func() LogStatus { return c.getLogStatus(m.process) }, HasLaggingMajority: func() bool { return c.hasLaggingMajority },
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
	status := LogStatus{StoreTime: c.getStoreTime(), DateLead: c.dateOffset}
	if readAt := c.sim.Now().Truncate(time.Second); c.readsTail && (readAt <= c.outageStart || readAt >= c.outageEnd) {
		status.Vacancy = Vacancy{Position: c.machine.Position() + 1, At: process.Now() - (c.sim.Now() - readAt)}
	}
	return status
}

func (c *cluster) commit(commands ...command.Command) {
	c.commitEntry(c.getStoreTime(), 0, commands...)
}

func (c *cluster) commitEntry(timestamp int64, pendingCount uint64, commands ...command.Command) {
	position := c.machine.Position() + 1
	c.entries = append(c.entries, state.Entry{
		Position: position, Timestamp: timestamp, PendingCount: pendingCount,
		Batches: []state.Batch{{Sequence: position, ExpiresAt: math.MaxInt64, Commands: commands}},
	})
	applied, err := c.machine.Apply(c.entries[len(c.entries)-1:])
	require.NoError(c.t, err)
	c.log = append(c.log, applied.Leases)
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
	require.Zero(c.t, c.machine.LeaseCount(), "expired late")
}

func TestLeaseExpiresOneTTLAfterItsLastRenewal(t *testing.T) {
	for _, ttl := range []int64{2, 30} {
		runCluster(t, 7, func(c *cluster) {
			duration := time.Duration(ttl) * time.Second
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

func TestLastRankExpiresAlone(t *testing.T) {
	runCluster(t, 7, func(c *cluster) {
		for _, m := range c.members[:6] {
			m.process.Kill()
		}
		c.grantLeases(1, 5)
		c.requireExpiryBetween(5*time.Second, 8*time.Second)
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
		c.grantLeases(1, 100)
		c.sleep(50 * time.Second)
		c.outageStart, c.outageEnd = c.sim.Now(), c.sim.Now()+time.Minute
		c.requireExpiryBetween(110*time.Second-detectionDelay, 112*time.Second)
	})
}

func TestPauseLeavesTimeToRenew(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 5)
		c.sleep(4 * time.Second)
		c.members[0].process.Pause()
		c.sleep(10 * time.Second)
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
		c.requireExpiryBetween(25*time.Second, 37*time.Second)
	})
}

func TestRestartOfAllMembersLeavesTimeToRenew(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 60)
		c.sleep(59 * time.Second)
		c.members[0].process.Kill()
		c.sleep(time.Minute)
		c.replaceMember(0)
		earliest := 40 * time.Second // This includes the reconnect period.
		if c.machine.Settings().FeatureVersion >= command.FeatureBoundedApply {
			earliest = 50 * time.Second // The renewal has a date, so the time that no tick logged counts as downtime too.
		}
		c.requireExpiryBetween(earliest, earliest+5*time.Second)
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
	runClusterWithSettings(t, command.DefaultSettings(), 3, func(c *cluster) {
		c.grantLeases(leaseCount, 5)
		c.requireExpiryBetween(5*time.Second, 7*time.Second)
		assert.Equal(t, leaseCount/maxExpiriesPerCommand, c.proposalCounts[command.KindLeaseExpire])
	})
}

func TestLaggingMemberAdoptsTheLeaseClock(t *testing.T) {
	runCluster(t, 2, func(c *cluster) {
		c.grantLeases(1, 100)
		c.sleep(time.Second)
		c.members[1].process.Pause()
		c.sleep(69 * time.Second)
		c.members[0].process.Kill()
		c.members[1].process.Resume()
		c.requireExpiryBetween(30*time.Second, 52*time.Second)
	})
}

func TestRemainingTTLIsALowerBound(t *testing.T) {
	runCluster(t, 4, func(c *cluster) {
		c.sleep(time.Minute)
		c.members[1].process.Pause()
		c.grantLeases(1, 10)
		c.sleep(time.Second)
		c.commit()
		c.sleep(5 * time.Second)
		c.members[1].process.Resume()
		c.replaceMember(2)
		c.sleep(100 * time.Millisecond)
		for rank, m := range c.members {
			expected := []int64{2, 3, 4}
			if rank == 2 && c.machine.Settings().FeatureVersion < command.FeatureBoundedApply {
				expected = []int64{0} // The state does not say when the lease was renewed.
			}
			assert.Contains(t, expected, m.GetRemainingTTL(1), "rank %d", rank)
		}
		c.requireExpiryBetween(4*time.Second, 5*time.Second)
	})
}

func TestRemainingTTLOfARenewalWithoutADate(t *testing.T) {
	const ttl = 1000
	runClusterWithSettings(t, command.FallbackSettings(), 2, func(c *cluster) {
		c.grantLeases(1, ttl)
		c.commit()
		for age := int64(20); age < ttl; age += 20 {
			c.sleep(20 * time.Second)
			c.replaceMember(1)
			remaining := c.members[1].GetRemainingTTL(1)
			require.LessOrEqual(t, remaining, ttl-age)
			require.GreaterOrEqual(t, remaining, ttl-age-200)
		}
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

func TestAdjustTTL(t *testing.T) {
	for elapsed, expected := range map[time.Duration]int64{
		0: 10, responseMargin: 10, responseMargin + 1: 9, 3 * time.Second: 7, time.Minute: 0,
	} {
		assert.Equal(t, expected, AdjustTTL(10, elapsed), elapsed)
	}
}
