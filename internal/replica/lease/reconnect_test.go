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

func TestLeaseOutlastsTheReconnectBackoffAfterDowntime(t *testing.T) {
	for _, ttl := range []time.Duration{5 * time.Second, 15 * time.Second, time.Minute} {
		for _, downtime := range []time.Duration{20 * time.Second, 50 * time.Second, time.Hour} {
			runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
				c.grantLeases(1, int64(ttl.Seconds()))
				c.sleep(ttl / 3)
				c.killMembers(downtime)
				c.replaceMember(0)
				longestBackoff := min(1200*time.Millisecond+downtime*9/10, 144*time.Second)
				c.requireExpiryBetween(longestBackoff, ttl+min(downtime, 144*time.Second))
			})
		}
	}
}

func TestLeaseWithoutADateOutlastsTheReconnectBackoff(t *testing.T) {
	runClusterWithSettings(t, command.FallbackSettings(), 1, func(c *cluster) {
		c.grantLeases(1, 5)
		c.commit() // The last entry has a date at every feature version.
		c.killMembers(50 * time.Second)
		c.replaceMember(0)
		c.requireExpiryBetween(48*time.Second, 55*time.Second)
	})
}

func TestLaterMembersNeitherShortenNorRepeatTheReconnectPeriod(t *testing.T) {
	runClusterWithSettings(t, command.DefaultSettings(), 2, func(c *cluster) {
		c.grantLeases(2, 5)
		c.killMembers(50 * time.Second)
		for _, rank := range []int{0, 1, 0} {
			c.replaceMember(rank)
			c.renewFor(10*time.Second, time.Second)
		}
		c.sleep(10 * time.Second)
		require.EqualValues(t, 1, c.machine.LeaseCount(), "a renewal ends the reconnect period of its lease")
		c.requireExpiryBetween(10*time.Second, 18*time.Second)
	})
}

func TestCrashLoopLeavesTimeToReconnect(t *testing.T) {
	runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
		c.grantLeases(1, 3)
		for range 15 {
			c.sleep(1500 * time.Millisecond)
			c.killMembers(4 * time.Second)
			c.replaceMember(0)
		}
		c.requireExpiryBetween(45*time.Second, 85*time.Second)
	})
}

func TestRestartWithoutDowntimeAddsNoReconnectPeriod(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 120)
		c.sleep(100 * time.Second)
		c.replaceMember(0)
		c.requireExpiryBetween(20*time.Second, 40*time.Second)
	})
}

func TestCrashesWithinTheTickIntervalDoNotPreventExpiry(t *testing.T) {
	const ttl = 5 * time.Minute
	runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
		c.grantLeases(1, int64(ttl.Seconds()))
		elapsed := c.restartUntilExpiry(20*time.Second, 3*ttl)
		assert.Greater(t, elapsed, ttl)
		assert.LessOrEqual(t, elapsed, 2*ttl+ttl/ticksPerTTL+maxGracePeriod)
	})
}

func TestForwardDateStepAddsNoReconnectPeriod(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.19", knownbug.Always)
	runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
		c.grantLeases(1, 60)
		c.dateOffset = time.Hour
		c.replaceMember(0)
		c.sleep(90 * time.Second)
		assert.Zero(expected, c.machine.LeaseCount())
	})
}

func TestBackwardDateStepKeepsTheReconnectPeriod(t *testing.T) {
	for name, test := range map[string]struct{ offsetBefore, offsetAfter, latest time.Duration }{
		"step above the downtime":    {0, -5 * time.Minute, 55 * time.Second},
		"step below the downtime":    {0, -40 * time.Second, 55 * time.Second},
		"correction of a wrong date": {5 * time.Minute, 0, maxReconnectBackoff + 5*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterWithSettings(t, command.DefaultSettings(), 2, func(c *cluster) {
				c.dateOffset = test.offsetBefore
				c.grantLeases(1, 5)
				c.killMembers(50 * time.Second)
				c.dateOffset = test.offsetAfter
				c.replaceMember(0)
				c.replaceMember(1)
				c.requireExpiryBetween(48*time.Second, test.latest)
			})
		})
	}
}

func TestDateCorrectionBelowTheDowntimeKeepsTheReconnectPeriod(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.19", knownbug.Always)
	runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
		c.dateOffset = 45 * time.Second
		c.grantLeases(1, 5)
		c.killMembers(50 * time.Second)
		c.dateOffset = 0
		c.replaceMember(0)
		c.sleep(30 * time.Second)
		assert.Positive(expected, c.machine.LeaseCount())
	})
}

func TestRollingRestartAfterADateStepAddsNoReconnectPeriod(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		runClusterWithSettings(t, command.DefaultSettings(), 3, func(c *cluster) {
			c.dateOffset = max(-step, 0)
			c.grantLeases(1, 60)
			c.sleep(time.Second)
			c.dateOffset += step
			for rank := range c.members {
				c.replaceMember(rank)
				c.sleep(time.Second)
			}
			c.requireExpiryBetween(56*time.Second, 56*time.Second+maxGracePeriod)
		})
	}
}

func TestRefutationFromBeforeADowntimeKeepsTheReconnectPeriod(t *testing.T) {
	runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
		c.grantLeases(1, 5)
		c.killMembers(20 * time.Second)
		c.replaceMember(0)
		c.sleep(time.Second)
		refutation := command.LeaseExpire{Position: refutationPosition, LogTime: c.members[0].query.ownID}
		c.killMembers(30 * time.Second)
		c.replaceMember(0)
		c.sleep(time.Second)
		c.commit(command.Command{LeaseExpire: &refutation})
		c.requireExpiryBetween(45*time.Second, 55*time.Second)
	})
}

func TestInterruptedMemberDoesNotRefuteTheDowntime(t *testing.T) {
	runClusterWithSettings(t, command.DefaultSettings(), 2, func(c *cluster) {
		c.grantLeases(1, 5)
		c.sleep(time.Second)
		c.members[0].process.Kill()
		c.members[1].SuspendFor(52 * time.Second)
		c.sleep(50 * time.Second)
		c.replaceMember(0)
		c.sleep(4 * time.Second)
		c.members[1].process.Kill()
		c.requireExpiryBetween(44*time.Second, 52*time.Second)
	})
}

func TestConstantClockOffsetNeverShortensTheReconnectPeriod(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -30 * time.Second, -maxDateError, time.Hour} {
		runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
			c.dateOffset = offset
			c.grantLeases(1, 5)
			c.killMembers(50 * time.Second)
			expected := 50 * time.Second
			if offset < -maxDateError {
				expected = min(expected-offset, maxReconnectBackoff)
			}
			for range 3 { // Further starts do not repeat the period.
				c.replaceMember(0)
				c.sleep(10 * time.Second)
			}
			c.requireExpiryBetween(expected-32*time.Second, expected-20*time.Second)
		})
	}
}

func TestRollingRestartWithAConstantClockOffsetAddsNoReconnectPeriod(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		runClusterWithSettings(t, command.DefaultSettings(), 3, func(c *cluster) {
			c.dateOffset, c.readsTail = offset, true
			c.sleep(time.Second)
			c.grantLeases(1, 60)
			for rank := range c.members {
				c.sleep(time.Second)
				c.replaceMember(rank)
			}
			c.requireExpiryBetween(57*time.Second, 57*time.Second+maxGracePeriod)
		})
	}
}

func TestConstantClockOffsetAddsNoReconnectPeriod(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.19", knownbug.Always)
	runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
		c.dateOffset = -time.Hour
		c.grantLeases(1, 60)
		c.replaceMember(0)
		c.sleep(90 * time.Second)
		assert.Zero(expected, c.machine.LeaseCount())
	})
}

func TestBackwardDateStepKeepsTheReconnectPeriodOfAReplayedRenewal(t *testing.T) {
	const downtime, replayDelay = 50 * time.Second, 20 * time.Second
	for step := downtime - 5*time.Second; step < downtime+replayDelay+5*time.Second; step += 2 * time.Second {
		runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
			config, snapshot := c.members[0].config, c.machine.SnapshotLeases()
			c.grantLeases(1, 5)
			c.killMembers(downtime)
			c.dateOffset, config.Scheduler = -step, c.sim.NewProcess("member")
			expirer := NewExpirer(config, snapshot)
			c.sleep(replayDelay)
			for _, changes := range c.log {
				expirer.Observe(changes)
			}
			assert.GreaterOrEqual(t, expirer.timers.timers[1].getReconnectPeriod(), downtime-5*time.Second, "step of %v", step)
		})
	}
}

func TestLeaseGrantedAfterTheStartHasNoReconnectPeriodWithAClockOffset(t *testing.T) {
	runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
		c.dateOffset, c.readsTail = -time.Hour, true
		c.sleep(2 * time.Second)
		c.grantLeases(1, 5)
		c.requireExpiryBetween(5*time.Second, 6*time.Second)
	})
}

func TestRollingUpgradeWithAClockOffsetAddsNoReconnectPeriod(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.19", knownbug.Always)
	runClusterWithSettings(t, command.DefaultSettings(), 3, func(c *cluster) {
		c.dateOffset, c.readsTail = -90*time.Second, true
		c.sleep(time.Second)
		c.grantLeases(1, 60)
		for _, m := range c.members {
			m.timers.serving.reconnectedAt = never // Like a member of 0.2, it refutes no query.
		}
		for rank := range c.members {
			c.sleep(time.Second)
			c.replaceMember(rank)
		}
		c.sleep(57*time.Second + maxGracePeriod)
		assert.Zero(expected, c.machine.LeaseCount())
	})
}

// restartWithPendingRenewal crashes all members while a renewal of a lease of 5 s lies beyond an unwritten position.
// The store's date steps by step during the downtime. The members then see that position vacant, and fill it.
func (c *cluster) restartWithPendingRenewal(downtime, step time.Duration) {
	c.readsTail = true
	c.grantLeases(1, 5)
	c.sleep(time.Second)
	writtenAt := c.getStoreTime()
	c.killMembers(downtime)
	c.dateOffset += step
	// Their own proposals follow the renewal.
	c.allowsReads, c.outageStart, c.outageEnd = true, c.sim.Now()+time.Second, c.sim.Now()+1500*time.Millisecond
	for rank := range c.members {
		c.replaceMember(rank)
	}
	c.sleep(1500 * time.Millisecond)
	c.commit()
	c.commitEntry(writtenAt, 1, command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}})
}

func newSettings(featureVersion uint64) command.Settings {
	settings := command.DefaultSettings()
	settings.FeatureVersion = featureVersion
	return settings
}

func TestRenewalBeyondAnUnwrittenPositionKeepsTheReconnectPeriod(t *testing.T) {
	const downtime = 24 * time.Second
	for _, version := range []uint64{command.FeatureBoundedApply, command.FeatureStrictApply} {
		for _, step := range []time.Duration{0, -downtime, -5 * time.Minute} {
			t.Run(fmt.Sprintf("feature version %d, step of %v", version, step), func(t *testing.T) {
				runClusterWithSettings(t, newSettings(version), 3, func(c *cluster) {
					c.restartWithPendingRenewal(downtime, step)
					c.requireExpiryBetween(downtime, downtime+3*time.Second)
				})
			})
		}
	}
}

// Feature version 3 stores the log time as the date of the renewal, and the entry that fills the position has advanced it.
func TestRenewalBeyondAnUnwrittenPositionOutlastsASecondRestart(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.19", knownbug.Always)
	for version, target := range map[uint64]assert.TestingT{command.FeatureBoundedApply: expected, command.FeatureStrictApply: t} {
		runClusterWithSettings(t, newSettings(version), 1, func(c *cluster) {
			c.restartWithPendingRenewal(24*time.Second, 0)
			c.sleep(time.Second)
			c.replaceMember(0)
			c.sleep(20 * time.Second)
			assert.Positive(target, c.machine.LeaseCount())
		})
	}
}

func TestRenewalAfterTheRestartEndsTheReconnectPeriod(t *testing.T) {
	for name, test := range map[string]struct {
		step         time.Duration
		pendingCount uint64
	}{
		"its date follows the start":         {0, 63},
		"its writer saw the position filled": {-time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterWithSettings(t, command.DefaultSettings(), 3, func(c *cluster) {
				c.restartWithPendingRenewal(24*time.Second, test.step)
				pendingCount := min(test.pendingCount, c.machine.Position())
				c.commitEntry(c.getStoreTime(), pendingCount, command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}})
				c.requireExpiryBetween(5*time.Second, 7*time.Second)
			})
		})
	}
}

// replaceMemberWithReplay returns once the new member accepts renewals, which it does after replayDuration.
func (c *cluster) replaceMemberWithReplay(rank int, replayDuration time.Duration) {
	c.replaceMember(rank)
	c.members[rank].SetAcceptsRenewals(false)
	c.sleep(replayDuration)
	c.members[rank].SetAcceptsRenewals(true)
}

func TestReplayCountsTowardTheReconnectPeriod(t *testing.T) {
	const downtime = 50 * time.Second
	for _, replayDuration := range []time.Duration{20 * time.Second, downtime} {
		runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
			c.grantLeases(1, 10)
			c.killMembers(downtime - replayDuration)
			c.replaceMemberWithReplay(0, replayDuration)
			c.requireExpiryBetween(downtime, downtime+3*time.Second)
		})
	}
}

func TestReplayBesideAServingMemberAddsNoReconnectPeriod(t *testing.T) {
	runClusterWithSettings(t, command.DefaultSettings(), 2, func(c *cluster) {
		c.grantLeases(1, 60)
		c.replaceMemberWithReplay(1, 50*time.Second)
		c.members[0].process.Kill() // It refutes no query.
		c.requireExpiryBetween(10*time.Second, 12*time.Second+maxGracePeriod)
	})
}

func TestCrashDuringAnotherMembersReplayLeavesAReconnectPeriod(t *testing.T) {
	const downtime = 30 * time.Second
	runClusterWithSettings(t, command.DefaultSettings(), 2, func(c *cluster) {
		c.readsTail = true
		c.members[1].SetAcceptsRenewals(false)
		c.grantLeases(1, 5)
		c.renewFor(time.Minute, time.Second)
		c.members[0].process.Kill()
		c.sleep(downtime)
		c.members[1].SetAcceptsRenewals(true)
		c.requireExpiryBetween(downtime, downtime+3*time.Second)
	})
}

func TestReplayCountsTowardTheReconnectPeriodOfARenewalBeyondAnUnwrittenPosition(t *testing.T) {
	const replayDuration = 24 * time.Second
	runClusterWithSettings(t, command.DefaultSettings(), 1, func(c *cluster) {
		c.readsTail = true
		c.grantLeases(1, 5)
		c.sleep(time.Second)
		writtenAt := c.getStoreTime()
		c.replaceMemberWithReplay(0, replayDuration)
		// The member's own proposals follow the renewal.
		c.allowsReads, c.outageStart, c.outageEnd = true, c.sim.Now(), c.sim.Now()+500*time.Millisecond
		c.sleep(500 * time.Millisecond)
		c.commit()
		c.commitEntry(writtenAt, 1, command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}})
		c.requireExpiryBetween(replayDuration, replayDuration+3*time.Second)
	})
}

func TestBackwardDateStepKeepsTheReconnectPeriodOfALeaseWithoutADate(t *testing.T) {
	for _, step := range []time.Duration{-40 * time.Second, -5 * time.Minute} {
		runClusterWithSettings(t, command.FallbackSettings(), 1, func(c *cluster) {
			c.grantLeases(1, 5)
			c.commit() // The last entry has a date at every feature version.
			c.killMembers(50 * time.Second)
			c.dateOffset = step
			c.replaceMember(0)
			c.requireExpiryBetween(48*time.Second, 55*time.Second)
		})
	}
}

func TestReplayCountsTowardTheReconnectPeriodOfALeaseWithoutADate(t *testing.T) {
	const downtime, replayDuration = 50 * time.Second, 20 * time.Second
	runClusterWithSettings(t, command.FallbackSettings(), 1, func(c *cluster) {
		c.grantLeases(1, 10)
		c.commit() // The last entry has a date at every feature version.
		c.killMembers(downtime - replayDuration)
		c.replaceMemberWithReplay(0, replayDuration)
		c.requireExpiryBetween(downtime, downtime+3*time.Second)
	})
}

// advanceLogTime commits one entry whose date is ahead by offset.
func (c *cluster) advanceLogTime(offset time.Duration) {
	c.commitEntry(c.getStoreTime()+offset.Milliseconds(), 0)
}

func TestFutureLogTimeKeepsTheReconnectPeriodOfALeaseWithoutADate(t *testing.T) {
	runClusterWithSettings(t, command.FallbackSettings(), 1, func(c *cluster) {
		c.advanceLogTime(10 * time.Minute)
		c.grantLeases(1, 5)
		c.renewFor(15*time.Second, time.Second)
		c.killMembers(50 * time.Second)
		for range 3 { // Further starts do not repeat the period.
			c.replaceMember(0)
			c.sleep(20 * time.Second)
		}
		c.requireExpiryBetween(maxReconnectBackoff-time.Minute, maxReconnectBackoff-time.Minute+maxGracePeriod)
	})
}

func TestRollingRestartWithAFutureLogTimeAddsNoReconnectPeriod(t *testing.T) {
	runClusterWithSettings(t, command.FallbackSettings(), 3, func(c *cluster) {
		c.readsTail = true
		c.advanceLogTime(10 * time.Minute)
		c.sleep(time.Second)
		c.grantLeases(1, 60)
		for rank := range c.members {
			c.sleep(time.Second)
			c.replaceMember(rank)
		}
		c.requireExpiryBetween(57*time.Second, 57*time.Second+maxGracePeriod)
	})
}

func TestLogTimeThatPassesInTheDowntimeKeepsTheReconnectPeriod(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.19", knownbug.Always)
	runClusterWithSettings(t, command.FallbackSettings(), 1, func(c *cluster) {
		c.advanceLogTime(45 * time.Second)
		c.grantLeases(1, 5)
		c.commit() // The last entry has a date at every feature version.
		c.killMembers(50 * time.Second)
		c.replaceMember(0)
		c.sleep(30 * time.Second)
		assert.Positive(expected, c.machine.LeaseCount())
	})
}
