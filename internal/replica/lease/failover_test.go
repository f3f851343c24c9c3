package lease

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/renewalpath"
)

// shortTTL is that of the lease of runEstablishedCluster.
const shortTTL = 5 * time.Second

// runEstablishedCluster grants lease 1 through the last member, once the reconnect period of the start has ended.
func runEstablishedCluster(t *testing.T, memberCount int, test func(c *cluster, renewer *member)) {
	runCluster(t, memberCount, func(c *cluster) {
		c.readsTail, c.renewerRank = true, memberCount-1
		c.sleep(DefaultReconnectPeriod)
		c.grantLeases(1, int64(shortTTL.Seconds()))
		test(c, c.members[c.renewerRank])
	})
}

// requireExpiryAfter allows only for the margin, a poll and the commits of an expiry.
func (c *cluster) requireExpiryAfter(duration time.Duration) {
	c.t.Helper()
	c.requireExpiryBetween(duration+expiryMargin, duration+time.Second)
}

func TestOtherMembersWaitForTheFailoverPeriod(t *testing.T) {
	for name, failRenewer := range map[string]func(*member){
		"crash":          func(m *member) { m.process.Kill() },
		"pause":          func(m *member) { m.process.Pause() },
		"out of service": func(m *member) { m.SetAcceptsRenewals(false) },
		"no store":       func(m *member) { m.config.IsStoreReachable = func() bool { return false } },
	} {
		t.Run(name, func(t *testing.T) {
			runEstablishedCluster(t, 3, func(c *cluster, renewer *member) {
				failRenewer(renewer)
				c.requireExpiryAfter(shortTTL + DefaultFailoverPeriod)
			})
		})
	}
}

func TestLastRankExpiresAlone(t *testing.T) {
	runEstablishedCluster(t, 7, func(c *cluster, renewer *member) {
		for _, m := range append(c.members[:5:5], renewer) {
			m.process.Kill()
		}
		c.requireExpiryAfter(shortTTL + DefaultFailoverPeriod + maxRank*rankDelay)
	})
}

func TestRenewalThroughAnotherMemberEndsTheFailoverPeriod(t *testing.T) {
	runEstablishedCluster(t, 3, func(c *cluster, renewer *member) {
		renewer.process.Kill()
		c.renewerRank = 1
		c.renewFor(2*shortTTL, 2*shortTTL)
		c.requireExpiryAfter(shortTTL)
	})
}

func TestOutageDoesNotCountTowardTheFailoverPeriod(t *testing.T) {
	const elapsed, outage = 2 * time.Second, time.Minute
	for _, allowsReads := range []bool{false, true} {
		runEstablishedCluster(t, 3, func(c *cluster, renewer *member) {
			renewer.process.Kill()
			c.sleep(shortTTL + elapsed)
			c.allowsReads, c.outageStart, c.outageEnd = allowsReads, c.sim.Now(), c.sim.Now()+outage
			c.requireExpiryBetween(outage+DefaultFailoverPeriod-elapsed, outage+DefaultFailoverPeriod)
		})
	}
}

// startRenewalPath returns the path of a member whose input is read at once.
func (c *cluster) startRenewalPath(m *member) *renewalpath.Monitor {
	path := renewalpath.NewMonitor(m.process.Now)
	m.SetRenewalPath(path)
	m.process.Go(func() {
		for path.ObserveInputDelay(0); m.process.Sleep(c.ctx, 20*time.Millisecond) == nil; {
			path.ObserveInputDelay(0)
		}
	})
	return path
}

// openIdleStream returns a keep-alive stream on a new connection.
func openIdleStream(path *renewalpath.Monitor) *renewalpath.Span {
	connection := path.StartConnection()
	connection.Release(1)
	stream := connection.StartCall(renewalpath.KindKeepAlive)
	stream.Release(1)
	return stream
}

// startCall uses a new connection.
func startCall(path *renewalpath.Monitor, kind renewalpath.Kind) *renewalpath.Span {
	connection := path.StartConnection()
	connection.Release(1)
	return connection.StartCall(kind)
}

func (m *member) endLoginAfter(path *renewalpath.Monitor, duration time.Duration, outcome renewalpath.Outcome) {
	login := startCall(path, renewalpath.KindLogin)
	m.process.Go(func() {
		_ = m.process.Sleep(context.Background(), duration) // Only the end of the test interrupts it.
		login.SetOutcome(outcome)
		login.End()
	})
}

func (m *member) answerRenewal(stream *renewalpath.Span) {
	m.EndRenewal(1)
	m.ConfirmRenewal(1, stream)
}

func TestRenewerWaitsForAClientThatMayHaveLeft(t *testing.T) {
	type scenario struct {
		*member
		path       *renewalpath.Monitor
		own, other *renewalpath.Span
	}
	for name, test := range map[string]struct {
		act           func(scenario)
		expectedDelay time.Duration
	}{
		"answered renewal":       {func(scenario) {}, 0},
		"other stream evicted":   {func(s scenario) { s.other.Refuse() }, 0},
		"answer on a new stream": {func(s scenario) { s.own.Refuse(); s.BeginRenewal(1); s.answerRenewal(openIdleStream(s.path)) }, 0},
		"other stream unread":    {func(s scenario) { s.other.Hold() }, 0},
		"unread stream":          {func(s scenario) { s.own.Hold() }, DefaultFailoverPeriod},
		"unanswered renewal":     {func(s scenario) { s.BeginRenewal(1) }, DefaultFailoverPeriod},
		"one of two answered":    {func(s scenario) { s.BeginRenewal(1); s.BeginRenewal(1); s.answerRenewal(s.own) }, DefaultFailoverPeriod},
		"evicted stream":         {func(s scenario) { s.own.Refuse() }, DefaultFailoverPeriod},
		"refused stream":         {func(s scenario) { startCall(s.path, renewalpath.KindKeepAlive).End() }, DefaultFailoverPeriod},
		"waiting connection":     {func(s scenario) { s.path.StartConnection() }, DefaultFailoverPeriod},
		"waiting login":          {func(s scenario) { startCall(s.path, renewalpath.KindLogin) }, DefaultFailoverPeriod - expiryMargin},
		"late login":             {func(s scenario) { s.endLoginAfter(s.path, shortTTL+time.Second, renewalpath.Answered) }, DefaultFailoverPeriod},
		"late wrong password":    {func(s scenario) { s.endLoginAfter(s.path, shortTTL+time.Second, renewalpath.Rejected) }, 1500 * time.Millisecond},
		"input is not read":      {func(s scenario) { s.SetRenewalPath(renewalpath.NewMonitor(s.process.Now)) }, DefaultFailoverPeriod},
		"out of service":         {func(s scenario) { s.SetAcceptsRenewals(false); s.SetAcceptsRenewals(true) }, DefaultFailoverPeriod},
	} {
		t.Run(name, func(t *testing.T) {
			runEstablishedCluster(t, 1, func(c *cluster, renewer *member) {
				path := c.startRenewalPath(renewer)
				own, other := openIdleStream(path), openIdleStream(path)
				c.sleep(2 * time.Second)
				renewer.BeginRenewal(1)
				c.renewFor(time.Second, time.Second)
				c.sleep(time.Second)
				renewer.answerRenewal(own)
				test.act(scenario{renewer, path, own, other})
				c.requireExpiryAfter(shortTTL - time.Second + test.expectedDelay)
			})
		})
	}
}

func TestSaturatedLinkDelaysAnExpiryWithinABound(t *testing.T) {
	runEstablishedCluster(t, 1, func(c *cluster, renewer *member) {
		c.sleep(time.Second)
		for elapsed := time.Duration(0); elapsed < 2*maxLagDelay; elapsed += time.Second {
			c.sim.AfterFunc(elapsed, renewer.ObserveSaturatedLink)
		}
		c.requireExpiryAfter(shortTTL - time.Second + maxLagDelay)
	})
}

func TestUnreadStreamMayHoldTheRenewalOfALeaseWithoutAStream(t *testing.T) {
	for name, test := range map[string]struct {
		// prepareLease takes the connection of the unread stream, and another one.
		prepareLease  func(m *member, unread, other *renewalpath.Span)
		expectedDelay time.Duration
	}{
		"unknown connection": {func(*member, *renewalpath.Span, *renewalpath.Span) {}, DefaultFailoverPeriod},
		"same connection":    {func(m *member, unread, _ *renewalpath.Span) { m.ObserveGrant(1, unread) }, DefaultFailoverPeriod},
		"other connection":   {func(m *member, _, other *renewalpath.Span) { m.ObserveGrant(1, other) }, DefaultFailoverPeriod},
		"closed connection":  {func(m *member, _, other *renewalpath.Span) { m.ObserveGrant(1, other); other.MarkClosed() }, DefaultFailoverPeriod},
		"one renewal": {func(m *member, unread, _ *renewalpath.Span) {
			stream := unread.StartCall(renewalpath.KindKeepAlive)
			m.answerRenewal(stream)
			stream.SetOutcome(renewalpath.Abandoned)
			stream.End()
		}, DefaultFailoverPeriod},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, func(c *cluster) {
				path := c.startRenewalPath(c.members[0])
				unread, other := path.StartConnection(), path.StartConnection()
				unread.Release(1)
				other.Release(1)
				unread.StartCall(renewalpath.KindKeepAlive)
				c.readsTail = true
				c.sleep(DefaultReconnectPeriod)
				c.grantLeases(1, int64(shortTTL.Seconds()))
				c.sleep(time.Second)
				test.prepareLease(c.members[0], unread, other)
				c.requireExpiryAfter(shortTTL - time.Second + test.expectedDelay)
			})
		})
	}
}

func TestLoggedDelayOfAStreamConcernsTheLeasesOfOtherMembers(t *testing.T) {
	runEstablishedCluster(t, 2, func(c *cluster, renewer *member) {
		c.startRenewalPath(renewer)
		c.sleep(shortTTL - time.Second)
		c.commitEntry(c.members[0], NewStreamDelayCommand())
		c.requireExpiryAfter(time.Second + DefaultFailoverPeriod)
	})
}

// A forwarded renewal is never confirmed, nor is one that commits after its client has given up.
func TestUnconfirmedRenewalHasAFailoverPeriod(t *testing.T) {
	runEstablishedCluster(t, 1, func(c *cluster, renewer *member) {
		c.sleep(time.Second)
		renewer.BeginRenewal(1)
		c.renewFor(time.Second, time.Second)
		c.requireExpiryAfter(shortTTL + DefaultFailoverPeriod)
	})
}

func TestUrgencyCountsFromTheFirstRenewalAndThroughAnOutage(t *testing.T) {
	const elapsed, outage = time.Second, 4 * time.Second
	runCluster(t, 1, func(c *cluster) {
		renewer := c.members[0]
		require.Zero(t, renewer.BeginRenewal(1))
		c.readsTail = true
		c.grantLeases(1, int64(time.Minute.Seconds()))
		c.sleep(10 * time.Second)
		require.Zero(t, renewer.BeginRenewal(1).RenewedFor)
		c.renewFor(20*elapsed, elapsed)
		require.GreaterOrEqual(t, renewer.BeginRenewal(1).RenewedFor, 19*elapsed)
		c.outageStart, c.outageEnd = c.sim.Now(), c.sim.Now()+10*outage
		c.sleep(10 * outage)
		_, timerRemaining := renewer.GetTimer(1)
		require.Greater(t, timerRemaining, time.Minute-2*outage)
		require.InDelta(t, time.Minute-10*outage, renewer.BeginRenewal(1).Remaining, float64(outage))
	})
}

func TestDeniedRenewalDoesNotExtendALease(t *testing.T) {
	runEstablishedCluster(t, 1, func(c *cluster, renewer *member) {
		c.sleep(shortTTL)
		renewer.BeginRenewal(1)
		c.sleep(2 * time.Second)
		renewer.answerRenewal(nil)
		c.requireExpiryBetween(0, expiryMargin)
	})
}

// The other member logs the time, in which the renewer's clients could not renew.
func TestLeaseClockDoesNotShortenOwnRenewals(t *testing.T) {
	const stall = 15 * time.Second
	runEstablishedCluster(t, 2, func(c *cluster, renewer *member) {
		c.sleep(time.Second)
		renewer.SuspendFor(stall)
		c.requireExpiryBetween(stall+shortTTL, stall+shortTTL+1500*time.Millisecond)
	})
}

func TestLagDelaysExpiryWithinABound(t *testing.T) {
	for name, test := range map[string]struct {
		isRenewerPaused, hasLaggingMajority bool
		expectedDelay                       time.Duration
	}{
		"the renewer lags":      {true, false, maxLagDelay},
		"another member lags":   {false, false, 0},
		"most others lag alone": {false, true, maxLagDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runEstablishedCluster(t, 3, func(c *cluster, renewer *member) {
				if c.lags.IsAnyLagging, c.lags.IsMajorityCutOff = true, test.hasLaggingMajority; test.isRenewerPaused {
					renewer.process.Pause()
				}
				c.requireExpiryAfter(shortTTL + test.expectedDelay)
			})
		})
	}
}

func TestGracePeriodFollowsALag(t *testing.T) {
	runEstablishedCluster(t, 2, func(c *cluster, renewer *member) {
		renewer.process.Pause()
		c.lags.IsAnyLagging = true
		c.sleep(40 * time.Second)
		c.lags.IsAnyLagging = false
		c.requireExpiryBetween(maxGracePeriod-2*lagCheckInterval, maxGracePeriod+expiryMargin)
	})
}

func TestRepeatedLagsDelayExpiryOnce(t *testing.T) {
	runEstablishedCluster(t, 2, func(c *cluster, renewer *member) {
		renewer.process.Pause()
		for range 15 {
			c.lags.IsAnyLagging = !c.lags.IsAnyLagging
			c.sleep(maxLagDelay / 15)
		}
		c.requireExpiryAfter(shortTTL)
	})
}

func TestLateLagMarkDelaysExpiry(t *testing.T) {
	runEstablishedCluster(t, 2, func(c *cluster, renewer *member) {
		renewer.process.Pause()
		c.sleep(shortTTL + DefaultFailoverPeriod - lagCheckInterval)
		c.lags.IsAnyLagging = true
		c.sleep(30 * time.Second)
		require.EqualValues(t, 1, c.machine.LeaseCount())
	})
}

func TestLagOfAllMembersDelaysNoAnsweredRenewal(t *testing.T) {
	runEstablishedCluster(t, 3, func(c *cluster, _ *member) {
		c.lags = Lags{IsAnyLagging: true}
		c.requireExpiryAfter(shortTTL)
	})
}

func TestLastingLagDelaysExpiryByOneMinute(t *testing.T) {
	runEstablishedCluster(t, 2, func(c *cluster, renewer *member) {
		renewer.process.Kill()
		c.lags = Lags{IsAnyLagging: true}
		c.requireExpiryAfter(shortTTL + maxLagDelay)
	})
}
