package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// requireRemainingTime requires m to promise at most the time until end for a lease, and at most tolerance less.
func (c *cluster) requireRemainingTime(m *member, id int64, end, tolerance time.Duration) {
	c.t.Helper()
	m.WaitForAge(c.ctx, id)
	require.LessOrEqual(c.t, m.GetRemainingTime(id), end-c.sim.Now()+responseMargin, "lease %d", id)
	require.GreaterOrEqual(c.t, m.GetRemainingTime(id), end-c.sim.Now()-tolerance, "lease %d", id)
}

func TestRemainingTimeIsALowerBoundWhateverTheDate(t *testing.T) {
	for _, ttl := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		for _, step := range []time.Duration{-time.Hour, -3 * time.Second, 0, time.Hour} {
			runCluster(t, 3, func(c *cluster) {
				c.readsTail = true
				c.sleep(time.Minute)
				c.members[1].process.Pause()
				c.grantLeases(1, int64(ttl.Seconds()))
				end := c.sim.Now() + ttl
				c.sleep(5 * time.Second)
				c.dateOffset = step
				c.members[1].process.Resume()
				c.replaceMember(2)
				c.sleep(100 * time.Millisecond)
				for _, m := range c.members {
					c.requireRemainingTime(m, 1, end, 2*time.Second)
				}
			})
		}
	}
}

func TestAgeComesFromAMemberThatIsNotYetListed(t *testing.T) {
	runCluster(t, 2, func(c *cluster) {
		c.readsTail = true
		c.sleep(time.Minute)
		c.grantLeases(1, 3600)
		end := c.sim.Now() + time.Hour
		c.sleep(5 * time.Second)
		c.replaceMember(1)
		c.members[1].unlistedMemberCount = 1
		c.requireRemainingTime(c.members[1], 1, end, 2*time.Second)
	})
}

// A busy log gets no polls of its tail.
func TestFirstLeaseOfABusyClusterHasItsWholeTTL(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		for range 100 {
			c.commit(command.Command{Put: &pb.PutRequest{Key: []byte("key")}})
			c.sleep(200 * time.Millisecond)
		}
		c.grantLeases(1, 60)
		end := c.sim.Now() + time.Minute
		c.sleep(100 * time.Millisecond)
		for _, m := range c.members {
			c.requireRemainingTime(m, 1, end, 2*time.Second)
		}
	})
}

func TestAgesOutlastTheReplacementOfAllMembers(t *testing.T) {
	const leaseCount, ttl = 2*maxAnswerAges + 10, time.Hour
	runCluster(t, 2, func(c *cluster) {
		c.readsTail = true
		ends := map[int64]time.Duration{}
		for id := int64(1); id <= leaseCount; id++ {
			c.sleep(time.Second)
			c.commit(command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: int64(ttl.Seconds())}})
			ends[id] = c.sim.Now() + ttl
		}
		for rank := range c.members {
			c.replaceMember(rank)
			for id := int64(1); id <= leaseCount; id++ {
				c.requireRemainingTime(c.members[rank], id, ends[id], time.Duration(5+rank)*time.Second)
			}
		}
	})
}

func TestPausedMemberLearnsTheAgesOfMissedRenewals(t *testing.T) {
	runCluster(t, 2, func(c *cluster) {
		c.readsTail = true
		c.sleep(5 * time.Second)
		c.members[1].process.Pause()
		c.sleep(time.Minute)
		c.grantLeases(1, 100)
		end := c.sim.Now() + 100*time.Second
		c.sleep(5 * time.Second)
		c.members[1].process.Resume()
		c.sleep(ageAnswerTimeout)
		c.requireRemainingTime(c.members[1], 1, end, 2*time.Second)
	})
}

func TestAnswerFromBeforeTheQueryIsIgnored(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 600)
		answer := command.LeaseExpire{Position: ageAnswerPosition, LogTime: int64(c.machine.Position()), IDs: []int64{1, 250}}
		crashed := c.members[0]
		c.sleep(100 * time.Second)
		c.replaceMember(0)
		c.sleep(time.Second)
		c.commitEntry(crashed, command.Command{LeaseExpire: &answer})
		c.requireRemainingTime(c.members[0], 1, 600*time.Second, 200*time.Second)
	})
}

// The renewer ignores the queries, as if each answer came too late, but no record says so.
func runCrashLoopWithoutAnswers(t *testing.T, target assert.TestingT, dateStep time.Duration) {
	const ttl = 1000 * time.Second
	runCluster(t, 2, func(c *cluster) {
		c.renewerRank, c.members[1].ignoresAgeQueries = 1, true
		c.grantLeases(1, int64(ttl.Seconds()))
		c.dateOffset = dateStep
		for c.sim.Now() < ttl-time.Minute {
			c.members[0].process.Kill()
			c.sleep(40 * time.Second)
			c.replaceMember(0)
			c.sleep(ageAnswerTimeout)
			assert.LessOrEqual(target, c.members[0].GetRemainingTime(1), ttl-c.sim.Now()+expiryMargin)
		}
	})
}

func TestLeaseClockBoundsTheRemainingTimeWithoutAnswers(t *testing.T) {
	runCrashLoopWithoutAnswers(t, t, 0)
}

func TestRemainingTimeIsALowerBoundWithoutAnswersAfterADateStep(t *testing.T) {
	runCrashLoopWithoutAnswers(t, knownbug.ExpectFailure(t, "11.10"), -time.Hour)
}

func TestAdjustTTL(t *testing.T) {
	for elapsed, expected := range map[time.Duration]int64{
		0: 10, responseMargin: 10, responseMargin + 1: 9, 3 * time.Second: 7, time.Minute: 0,
	} {
		assert.Equal(t, expected, AdjustTTL(10, elapsed), elapsed)
	}
}

func TestDistantVacancyDoesNotHideNewerOnes(t *testing.T) {
	bounds := commitBounds{reached: Vacancy{At: unknownTime}}
	bounds.observeVacancy(Vacancy{Position: 70, At: time.Second}, 1)
	bounds.observeVacancy(Vacancy{Position: 10, At: 2 * time.Second}, 2)
	assert.Equal(t, unknownTime, bounds.boundCommitTime(9))
	assert.Equal(t, 2*time.Second, bounds.boundCommitTime(10))
}
