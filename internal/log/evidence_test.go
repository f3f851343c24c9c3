package log

import (
	"context"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/stretchr/testify/require"
)

// startUnlinkedPair starts two members that serve, and that cannot hear each other.
func (c *testCluster) startUnlinkedPair(ctx context.Context) (first, second *testMember) {
	c.startMembers(ctx, 2)
	c.cutPeerLinks(1)
	for _, member := range c.members {
		member.startRead()
	}
	c.sleep(ctx, 2*time.Second)
	c.resetMeasurements()
	return c.members[0], c.members[1]
}

func TestSurveyFromBeforePauseDoesNotVerifyTail(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		lagging, writer := c.startUnlinkedPair(ctx)
		lagging.process.Pause()
		c.sleep(ctx, 2*integrity.TailTimeout)
		lagging.store.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
			if operation == simstore.OperationList {
				lagging.store.Intercept = nil
				c.simulation.AfterFunc(time.Millisecond, lagging.process.Pause)
			}
			return nil
		}
		lagging.process.Resume()
		c.sleep(ctx, time.Second)
		require.Nil(t, lagging.store.Intercept, "the member has sent no survey")
		writer.writeEntries(ctx, 5)
		c.sleep(ctx, 2*integrity.TailTimeout)
		c.removeEntries(1, 3)
		lagging.process.Resume()
		lagging.startRead()
		lagging.startWrite()
		c.sleep(ctx, 5*time.Second)
	})
	c.members[0].requireStoppedAtGap(1)
}

// The collector has missed the pin of a member whose requests reach the store only after the deletion.
func TestDelayedRequestsDoNotTrustCollectedPosition(t *testing.T) {
	for name, claimErr := range map[string]error{"won claim": nil, "unknown outcome": simstore.ErrConnectionReset} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.run(func(ctx context.Context) {
				lagging, writer := c.startUnlinkedPair(ctx)
				arrivalTime := c.simulation.Now() + 2*integrity.TailTimeout
				lagging.store.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
					outcome := &simstore.Outcome{CommitDelay: max(arrivalTime-c.simulation.Now(), 0)}
					if operation == simstore.OperationCreate {
						outcome.Err = claimErr
					}
					return outcome
				}
				c.sleep(ctx, 100*time.Millisecond)
				writer.writeEntries(ctx, 5)
				lagging.startRead()
				c.sleep(ctx, 100*time.Millisecond)
				lagging.startWrite()
				c.sleep(ctx, integrity.TailTimeout+time.Second)
				writer.process.Pause()
				c.retireSegments(1)
				c.removeEntries(1, 5)
				c.sleep(ctx, 10*time.Second)
			})
			require.Empty(t, c.members[0].writeLatencies, "acknowledged writes")
			require.Empty(t, c.members[0].readLatencies, "served reads")
			require.ErrorIs(t, c.members[0].runErr, ErrTruncated)
		})
	}
}

func TestLostRaceRenewsTailCheckOnlyToEntryTime(t *testing.T) {
	const raceTime = 2 * time.Second
	for entryAge, expectedSeenAt := range map[time.Duration]time.Duration{time.Second: raceTime - time.Second, integrity.TailTimeout: 0, time.Minute: 0} {
		p := newProcessCopy(1)
		p.now, p.storeTime = raceTime, time.Hour.Milliseconds()
		s := p.getSlot(1)
		p.markOpen(s)
		p.decide(s, logformat.Entry{Position: 1, ClaimantID: 2, Timestamp: (time.Hour - entryAge).Milliseconds()})
		for _, excess := range []time.Duration{0, 1} {
			p.now = expectedSeenAt + integrity.TailTimeout + excess
			p.checker.BeginStep(0)
			require.Equal(t, excess == 0, p.checker.IsTailVerified(), "entry age %v", entryAge)
		}
	}
}

func TestSelfTestFindsOverwritesBehindRateLimit(t *testing.T) {
	c := newTestCluster(t, 1)
	c.bucket.Preset, c.bucket.IgnoresCreateOnly = "r2", true
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.sleep(ctx, 40*time.Second)
	})
	require.ErrorContains(t, c.members[0].runErr, "was overwritten by a create-only PUT")
}

func TestUnansweredConfirmationKeepsGetBudget(t *testing.T) {
	p := newProtocol(Config{SegmentSize: 1024, MemberID: 1}, newTestCluster(t, 1).simulation, &intake{}, 1)
	s := p.getSlot(1)
	p.markOpen(s)
	for p.acquireFetch(s) {
		require.Less(t, s.fetches.count, 100, "GETs at one time")
		s.fetches.observeRequest(p.now)
		p.acceptResponse(s, nil, integrity.NoWrites, nil)
	}
}

func TestInterruptedSurveysDoNotAdmitOlderSurvey(t *testing.T) {
	c := newTestCluster(t, 1)
	c.bucket.DrawLatency = func() time.Duration { return 10 * time.Millisecond }
	c.run(func(ctx context.Context) {
		lagging, writer := c.startUnlinkedPair(ctx)
		lagging.process.Pause()
		for _, pauseDuration := range []time.Duration{4 * time.Second, 4 * time.Second, 7 * time.Second} {
			c.sleep(ctx, pauseDuration)
			lagging.store.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
				if operation != simstore.OperationList {
					return nil
				}
				// The listing arrives before the pause, and the rest of the survey after it.
				lagging.store.Intercept = nil
				c.simulation.AfterFunc(40*time.Millisecond, lagging.process.Pause)
				return &simstore.Outcome{}
			}
			lagging.process.Resume()
			c.sleep(ctx, time.Second)
			require.Nil(t, lagging.store.Intercept, "the member has sent no survey")
		}
		writer.writeEntries(ctx, 5)
		c.sleep(ctx, 2*integrity.TailTimeout)
		c.removeEntries(1, 3)
		lagging.process.Resume()
		lagging.startRead()
		lagging.startWrite()
		c.sleep(ctx, 5*time.Second)
	})
	c.members[0].requireStoppedAtGap(1)
}

func TestProbeThatOutlastsTailCheckReleasesNoRead(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		lagging, writer := c.startUnlinkedPair(ctx)
		lagging.startRead()
		c.sleep(ctx, 200*time.Millisecond)
		c.resetMeasurements()
		stallEnd := c.simulation.Now() + 5*time.Second
		lagging.store.Intercept = func(simstore.Operation, string) *simstore.Outcome {
			return &simstore.Outcome{CommitDelay: max(stallEnd-c.simulation.Now(), time.Millisecond)}
		}
		c.simulation.AfterFunc(2300*time.Millisecond, lagging.startRead)
		writer.writeEntries(ctx, 5)
		c.sleep(ctx, stallEnd-c.simulation.Now()-100*time.Millisecond)
		c.removeEntries(1, 3)
		c.sleep(ctx, 5*time.Second)
	})
	c.members[0].requireStoppedAtGap(1)
}
