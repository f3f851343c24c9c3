package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// killMembers leaves the cluster without a member for downtime.
func (c *cluster) killMembers(downtime time.Duration) {
	for _, m := range c.members {
		m.process.Kill()
	}
	c.sleep(downtime)
}

func TestReconnectPeriodDependsOnNoDate(t *testing.T) {
	for _, downtime := range []time.Duration{0, 50 * time.Second, time.Hour} {
		for _, step := range []time.Duration{-time.Hour, -45 * time.Second, 0, time.Hour} {
			t.Run(fmt.Sprintf("downtime of %v, step of %v", downtime, step), func(t *testing.T) {
				runEstablishedCluster(t, 1, func(c *cluster, _ *member) {
					c.killMembers(downtime)
					c.dateOffset = step
					c.replaceMember(0)
					c.requireExpiryAfter(DefaultReconnectPeriod)
				})
			})
		}
	}
}

func TestReconnectPeriodStartsAfterTheReplay(t *testing.T) {
	runEstablishedCluster(t, 1, func(c *cluster, _ *member) {
		c.replaceMember(0)
		c.members[0].SetAcceptsRenewals(false)
		c.sleep(50 * time.Second)
		c.members[0].SetAcceptsRenewals(true)
		c.requireExpiryAfter(DefaultReconnectPeriod)
	})
}

// gRPC has one backoff per endpoint, so the time in which other members served does not shorten it.
func TestReconnectPeriodAppliesIfOtherMembersStopAfterAStart(t *testing.T) {
	const overlap = 10 * time.Second
	runEstablishedCluster(t, 2, func(c *cluster, renewer *member) {
		c.members[0].process.Kill()
		c.renewFor(30*time.Second, time.Second)
		c.replaceMember(0)
		c.renewFor(overlap, time.Second)
		renewer.process.Kill()
		c.requireExpiryAfter(DefaultReconnectPeriod - overlap)
	})
}

func TestEstablishedMemberAddsNoReconnectPeriod(t *testing.T) {
	runEstablishedCluster(t, 2, func(c *cluster, _ *member) {
		c.replaceMember(c.renewerRank)
		c.requireExpiryAfter(shortTTL + DefaultFailoverPeriod)
	})
}

func TestReconnectPeriodFollowsAnAbsence(t *testing.T) {
	const absence = 50 * time.Second
	for name, setAbsent := range map[string]func(*member, bool){
		"out of service": func(m *member, isAbsent bool) { m.SetAcceptsRenewals(!isAbsent) },
		"pause": func(m *member, isAbsent bool) {
			if isAbsent {
				m.process.Pause()
			} else {
				m.process.Resume()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runEstablishedCluster(t, 1, func(c *cluster, renewer *member) {
				c.sleep(time.Second)
				setAbsent(renewer, true)
				c.sleep(absence)
				setAbsent(renewer, false)
				c.requireExpiryBetween(absence+DefaultFailoverPeriod, absence+DefaultFailoverPeriod+1500*time.Millisecond)
			})
		})
	}
}

func TestReconnectPeriodFollowsAnOutageOfTheWholeNetwork(t *testing.T) {
	for _, outage := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		runEstablishedCluster(t, 3, func(c *cluster, _ *member) {
			c.sleep(time.Second)
			c.isolatesMembers, c.outageStart, c.outageEnd = true, c.sim.Now(), c.sim.Now()+outage
			expected := outage + min(outage+DefaultFailoverPeriod, DefaultReconnectPeriod)
			c.requireExpiryBetween(expected-detectionDelay, expected+1500*time.Millisecond)
		})
	}
}

func TestRenewalEndsTheReconnectPeriodOfItsLease(t *testing.T) {
	runCluster(t, 2, func(c *cluster) {
		c.grantLeases(2, int64(shortTTL.Seconds()))
		c.killMembers(50 * time.Second)
		c.replaceMember(0)
		c.renewFor(time.Second, time.Second)
		c.sleep(shortTTL + time.Second)
		require.EqualValues(t, 1, c.machine.LeaseCount())
	})
}

// A crash can leave a renewal beyond an unwritten position. It commits after the restart, without its client having reconnected.
func TestRenewalOfAnEarlierProcessKeepsTheReconnectPeriod(t *testing.T) {
	runEstablishedCluster(t, 1, func(c *cluster, crashed *member) {
		c.killMembers(24 * time.Second)
		c.replaceMember(0)
		c.sleep(time.Second)
		c.commitEntry(crashed, command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}})
		c.requireExpiryAfter(DefaultReconnectPeriod - time.Second)
	})
}

func TestFurtherStartsDoNotRepeatTheReconnectPeriod(t *testing.T) {
	const uptime, startCount = 40 * time.Second, 3
	runEstablishedCluster(t, 1, func(c *cluster, _ *member) {
		for range startCount {
			c.killMembers(time.Minute)
			c.replaceMember(0)
			c.sleep(uptime)
		}
		remaining := shortTTL + DefaultReconnectPeriod - startCount*uptime
		// The lease clock loses the latency of each tick.
		c.requireExpiryBetween(remaining, remaining+startCount*uptime/10)
	})
}

func TestRepeatedRestartsDoNotPreventExpiry(t *testing.T) {
	for _, test := range []struct {
		memberCount   int
		ttl, interval time.Duration
		latest        time.Duration
	}{
		{3, 10 * time.Second, 2 * time.Second, 180 * time.Second},
		{3, 15 * time.Second, 3 * time.Second, 190 * time.Second},
		{1, 3 * time.Second, 1500 * time.Millisecond, 210 * time.Second},
		{1, 5 * time.Minute, 20 * time.Second, 720 * time.Second},
	} {
		runCluster(t, test.memberCount, func(c *cluster) {
			c.grantLeases(1, int64(test.ttl.Seconds()))
			for rank := 0; c.machine.LeaseCount() > 0 && c.sim.Now() < time.Hour; rank = (rank + 1) % len(c.members) {
				c.replaceMember(rank)
				c.sleep(test.interval)
			}
			assert.Greater(t, c.sim.Now(), test.ttl+DefaultReconnectPeriod, "%+v", test)
			assert.LessOrEqual(t, c.sim.Now(), test.latest, "%+v", test)
		})
	}
}

func TestCrashLoopAddsOnlyTheReconnectPeriod(t *testing.T) {
	const ttl, uptime = 5 * time.Minute, 15 * time.Second
	expected := knownbug.ExpectFailure(t, "3.9")
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, int64(ttl.Seconds()))
		for c.machine.LeaseCount() > 0 && c.sim.Now() < time.Hour {
			c.replaceMember(0)
			c.sleep(uptime)
		}
		assert.LessOrEqual(expected, c.sim.Now(), ttl+DefaultReconnectPeriod+uptime)
	})
}

func TestRollingRestartResetsNoLongTTL(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.grantLeases(1, 600)
		c.sleep(110 * time.Second)
		for rank, m := range c.members {
			m.SetAcceptsRenewals(false)
			m.process.Go(func() { m.LogElapsedTime(c.ctx) })
			c.sleep(time.Second)
			c.replaceMember(rank)
		}
		c.requireExpiryBetween(487*time.Second+DefaultFailoverPeriod, 487*time.Second+DefaultFailoverPeriod+maxGracePeriod)
	})
}
