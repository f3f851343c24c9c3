package log

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/probing"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// newRequester returns a copy of a process, as newProcessCopy does, that uses member 0 as its prober.
func newRequester(randomSeed uint64) *protocol {
	p := newProcessCopy(randomSeed)
	p.barriers.requester.hasProber = true
	return p
}

// requestRead adds a read a second later, and returns the request for it.
func requestRead(t *testing.T, p *protocol) proofRequest {
	p.now, p.effects = p.now+time.Second, effects{}
	epoch, _ := p.intake.addReader()
	p.barriers.requestProof(epoch)
	require.Len(t, p.effects.unicasts, 1)
	return p.effects.unicasts[0].message.(proofRequest)
}

func TestSharedProofServesOnlyTheProcessThatRequestedIt(t *testing.T) {
	original, restored := newRequester(1), newRequester(2)
	response := proofResponse{requestID: requestRead(t, original).requestID}
	requestRead(t, restored)
	for _, p := range []*protocol{original, restored} {
		p.barriers.handleProofResponse(response)
		p.barriers.releaseBarriers()
	}
	assert.EqualValues(t, 1, original.barriers.releasedEpoch)
	assert.Zero(t, restored.barriers.releasedEpoch)
}

func TestSharedProofOmitsLaterReadsAndWaitsForItsPosition(t *testing.T) {
	p := newRequester(1)
	first := requestRead(t, p)
	requestRead(t, p)
	p.barriers.handleProofResponse(proofResponse{requestID: first.requestID, position: 1})
	p.barriers.releaseBarriers()
	assert.Zero(t, p.barriers.releasedEpoch)
	p.committed = 1
	p.barriers.releaseBarriers()
	assert.EqualValues(t, 1, p.barriers.releasedEpoch)
}

func TestRequesterRefusesProofThatItsOwnProbeWouldNotGive(t *testing.T) {
	t.Run("position known to be occupied", func(t *testing.T) {
		p := newRequester(1)
		p.occupiedThrough = 5
		p.barriers.handleProofResponse(proofResponse{requestID: requestRead(t, p).requestID, position: 4})
		assert.Empty(t, p.barriers.proofs)
	})
	t.Run("unverified tail", func(t *testing.T) {
		p := newRequester(1)
		request := requestRead(t, p)
		p.expireTail()
		p.barriers.handleProofResponse(proofResponse{requestID: request.requestID})
		assert.Empty(t, p.barriers.proofs)
	})
}

func TestProberForwardsOnlyValidProofs(t *testing.T) {
	const requesterID, requestID = 2, 77
	doNothing := func(*protocol) {}
	for name, testCase := range map[string]struct {
		beforeProbe, beforeResponse func(*protocol)
		isRequestLate, isForwarded  bool
	}{
		"valid":                    {beforeProbe: doNothing, beforeResponse: doNothing, isForwarded: true},
		"probe before the request": {beforeProbe: doNothing, beforeResponse: doNothing, isRequestLate: true},
		"unverified tail":          {beforeProbe: (*protocol).expireTail, beforeResponse: doNothing},
		"missing entry":            {beforeProbe: func(p *protocol) { p.occupiedThrough = 1 }, beforeResponse: doNothing},
		"lost pin":                 {beforeProbe: doNothing, beforeResponse: func(p *protocol) { p.checker.BeginStep(1) }},
		"suspected second winner":  {beforeProbe: doNothing, beforeResponse: func(p *protocol) { p.checker.SuspectConflict(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			p := newProcessCopy(1)
			p.intake.addReader()
			if !testCase.isRequestLate {
				p.barriers.handleProofRequest(requesterID, proofRequest{requestID})
			}
			testCase.beforeProbe(p)
			p.barriers.sendProbe(p.getSlot(1))
			if testCase.isRequestLate {
				p.barriers.handleProofRequest(requesterID, proofRequest{requestID})
			}
			testCase.beforeResponse(p)
			p.handleFetchResult(fetchResult{fetchRequest: p.effects.fetches[0], err: objectstore.ErrNotFound})
			p.barriers.releaseBarriers()
			if testCase.isForwarded {
				assert.Equal(t, []unicast{{requesterID, proofResponse{requestID, 0}}}, p.effects.unicasts)
			} else {
				assert.Empty(t, p.effects.unicasts)
			}
		})
	}
}

// countGets runs a load for two seconds, and returns the GETs of each member.
func (c *testCluster) countGets(ctx context.Context, writeRate float64) (counts []int) {
	c.resetMeasurements()
	for _, member := range c.members {
		member.store.RequestCounts, member.identityCheckCount = simstore.RequestCounts{}, 0
	}
	c.runLoad(ctx, 2*time.Second, writeRate, 300)
	c.checkIdentityCheckCount()
	for _, member := range c.members {
		counts = append(counts, member.store.RequestCounts[simstore.OperationGet]-member.identityCheckCount)
	}
	return counts
}

// shareGetCount is one of seven members' shares of the GET budget during countGets.
const shareGetCount = 2 * probing.BudgetFactor * DefaultPutBudget / 7

func TestOneProberSpendsTheBudgetAndOthersKeepSamples(t *testing.T) {
	for _, memberCount := range []int{7, 21} {
		c := newTestCluster(t, 1)
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, memberCount)
			// The core of members that start together need not hold the lowest ID.
			c.runLoad(ctx, 3*time.Second, 10, 300)
			proberIndex := slices.IndexFunc(c.members, func(member *testMember) bool { return isInCore(member.Status()) })
			counts := c.countGets(ctx, 10)
			assert.Greater(t, float64(counts[proberIndex]), 5*shareGetCount)
			for _, count := range counts {
				assert.GreaterOrEqual(t, count, 3)
			}
			assert.LessOrEqual(t, float64(c.countBudgetedGets()), 7*shareGetCount)
			c.sleep(ctx, time.Second)
		})
		requireAllCompleted(t, c.members)
	}
}

// Without writes there is no token, so each read depends on a probe.
func TestProberFailureCostsOneStoreRequest(t *testing.T) {
	const storeLatency = 40 * time.Millisecond
	for name, injectFault := range map[string]func(*testCluster){
		"killed":       func(c *testCluster) { c.members[0].process.Kill() },
		"paused":       func(c *testCluster) { c.members[0].process.Pause() },
		"cut off":      func(c *testCluster) { c.cutPeerLinks(1) },
		"store outage": func(c *testCluster) { c.members[0].store.Outage = simstore.OutageDropResponses },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 2)
			c.bucket.DrawLatency = func() time.Duration { return storeLatency }
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 7)
				c.runLoad(ctx, 3*time.Second, 0, 300)
				require.Greater(t, float64(c.countGets(ctx, 0)[0]), 5*shareGetCount)
				c.simulation.AfterFunc(500*time.Millisecond, func() { injectFault(c) })
				c.resetMeasurements()
				c.runLoad(ctx, 3*time.Second, 0, 300)
				// Simulated time: the request that the prober never finished, the margin of the timeout, and one more.
				for _, member := range c.members[1:] {
					assert.LessOrEqual(t, computePercentile(member.readLatencies, 100), (2*storeLatency+11*time.Millisecond).Seconds()*1000)
				}
				assert.Greater(t, float64(c.countGets(ctx, 0)[1]), 4*shareGetCount, "member 2 takes over")
				c.sleep(ctx, time.Second)
			})
			requireAllCompleted(t, c.members[1:])
		})
	}
}

func TestSharedProbesAnswerNothingDuringAnOutage(t *testing.T) {
	c := newTestCluster(t, 3)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 5)
		c.runLoad(ctx, 3*time.Second, 0, 300)
		c.sleep(ctx, 90*time.Millisecond)
		require.True(t, c.members[1].Status().SharedProofCount > 0)
		requireAllCompleted(t, c.members)
		c.bucket.Outage = simstore.OutageDropRequests
		c.resetMeasurements()
		c.runLoad(ctx, 2*time.Second, 0, 300)
		for _, member := range c.members {
			assert.Empty(t, member.readLatencies)
		}
		c.bucket.Outage = simstore.OutageNone
		c.sleep(ctx, 3*time.Second)
	})
	requireAllCompleted(t, c.members)
}

// mixedTransport drops the messages that share probes, if either member has an odd ID.
type mixedTransport struct {
	Transport
	senderID uint64
}

func (t mixedTransport) Send(receiverID uint64, data []byte) {
	switch decoded, _ := decodeMessage(data); decoded.(type) {
	case probeOffer, offerReply, proofRequest, proofResponse:
		if t.senderID%2 == 1 || receiverID%2 == 1 {
			return
		}
	}
	t.Transport.Send(receiverID, data)
}

func TestMembersThatIgnoreOffersKeepTheirShare(t *testing.T) {
	c := newTestCluster(t, 4)
	c.adjustConfig = func(config *Config) { config.Transport = mixedTransport{config.Transport, config.MemberID} }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.runLoad(ctx, 3*time.Second, 50, 300)
		counts := c.countGets(ctx, 50)
		for _, index := range []int{0, 2, 4, 6} {
			assert.InEpsilon(t, shareGetCount, counts[index], 0.2)
		}
		assert.Greater(t, float64(counts[1]), 2*shareGetCount)
		assert.LessOrEqual(t, float64(c.countBudgetedGets()), 7*shareGetCount)
		c.sleep(ctx, time.Second)
	})
	requireAllCompleted(t, c.members)
}

// slowStore delays the GETs of one member once *isSlow is set.
type slowStore struct {
	objectstore.Store
	config Config
	isSlow *bool
}

func (s slowStore) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	if *s.isSlow {
		_ = s.config.Scheduler.Sleep(ctx, 40*time.Millisecond) // The request reports the end of ctx.
	}
	return s.Store.GetPrefix(ctx, key, maxBytes)
}

// runWithSlowMember shares probes, and then slows the store for the member at index alone.
func runWithSlowMember(t *testing.T, index int, check func(context.Context, *testCluster)) {
	c, isSlow := newTestCluster(t, 5), false
	c.tuning.LargeEntryBytes = 1
	c.wrapStore = func(config Config, store objectstore.Store) objectstore.Store {
		if config.MemberID == uint64(index+1) {
			return slowStore{store, config, &isSlow}
		}
		return store
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.runLoad(ctx, 3*time.Second, 50, 300)
		isSlow = true
		c.runLoad(ctx, 4*time.Second, 50, 300)
		check(ctx, c)
		c.sleep(ctx, time.Second)
	})
	requireAllCompleted(t, c.members)
}

func TestStragglerIsDetectedWhileItUsesAProber(t *testing.T) {
	runWithSlowMember(t, 3, func(ctx context.Context, c *testCluster) {
		assert.Less(t, float64(c.countGets(ctx, 50)[3]), shareGetCount/4)
		assert.Zero(t, c.members[3].store.RequestCounts[simstore.OperationCreate])
	})
}

func TestProberWithSlowStoreIsReplaced(t *testing.T) {
	runWithSlowMember(t, 0, func(ctx context.Context, c *testCluster) {
		assert.Greater(t, float64(c.countGets(ctx, 50)[1]), 4*shareGetCount)
	})
}

func TestAimedProbeReleasesReadBeforePositionInFlightCommits(t *testing.T) {
	c := newTestCluster(t, 6)
	c.bucket.DrawLatency = func() time.Duration { return 100 * time.Millisecond }
	c.bucket.DrawGetLatency = func() time.Duration { return 20 * time.Millisecond }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.runLoad(ctx, 2*time.Second, 20, 20)
		c.sleep(ctx, 500*time.Millisecond)
		member := c.members[0]
		member.startWrite()
		c.sleep(ctx, 10*time.Millisecond)
		member.startRead()
		c.sleep(ctx, 30*time.Millisecond)
		assert.Empty(t, member.reads)
		assert.Len(t, member.writeStartedAt, 1)
		c.sleep(ctx, time.Second)
	})
	requireAllCompleted(t, c.members)
}
