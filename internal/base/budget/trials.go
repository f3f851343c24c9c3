package budget

import (
	"context"
	"net/netip"
	"slices"
	"time"
)

const (
	// maxTrialCount and trialPeriod limit the rate of handshakes beyond the limit.
	maxTrialCount = 128
	trialPeriod   = time.Second
	// promptCallDelay is the time after the handshake in which a client sends the call that has waited for it.
	promptCallDelay    = 50 * time.Millisecond
	trialCheckInterval = 20 * time.Millisecond
	// maxTrialWait is gRPC's timeout for connecting.
	maxTrialWait = 20 * time.Second
	// unusedTrialMemory exceeds gRPC's longest reconnect backoff.
	unusedTrialMemory = 3 * time.Minute
)

// trialQueue holds gRPC connections in spare slots. A client shows its need only after the handshake: one without
// another member sends a call at once. Until then it uses its other connections, so the wait costs it nothing.
type trialQueue struct {
	// Both queues are in the order of arrival. repeated has the hosts in unusedTrialTimes, and goes last.
	first, repeated []*Client
	trials          []*Client
	// unusedTrialTimes has the end of each host's last trial without a call.
	unusedTrialTimes map[netip.Addr]time.Time
	// isRunning is set while runTrials runs.
	isRunning bool
}

func (c *Client) isOnTrial() bool { return !c.trialStartTime.IsZero() }

// AdmitGRPC follows Admit once the protocol is known, and precedes the handshake. Beyond the limit it waits for a trial.
// It reports whether the connection may stay, and otherwise the caller closes it.
func (c *Client) AdmitGRPC(ctx context.Context) bool {
	table := c.owner
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !c.isSpare || c.isOnTrial() || c.skipsTrial {
		return c.isAdmitted
	}
	turn := make(chan struct{})
	if c.turn = turn; time.Since(table.unusedTrialTimes[c.host.address]) < unusedTrialMemory || table.isDominant(c.host.connectionCount) {
		table.repeated = append(table.repeated, c)
	} else {
		table.first = append(table.first, c)
	}
	if !table.isRunning {
		table.isRunning = true
		go table.runTrials()
	}
	table.mutex.Unlock()
	select {
	case <-turn:
	case <-ctx.Done():
	case <-time.After(maxTrialWait):
	}
	table.mutex.Lock()
	if c.turn != nil {
		table.leaveTrialQueue(c)
		table.refusedCount.Add(1)
		return false
	}
	return c.isAdmitted
}

// SkipTrial makes AdmitGRPC admit the connection at once. It is for HTTP/2 clients that connect only for a request, such as health checks.
func (c *Client) SkipTrial() {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	c.skipsTrial = true
}

// leaveTrialQueue ends the wait or the trial of client, if it has one.
func (q *trialQueue) leaveTrialQueue(client *Client) {
	isClient := func(other *Client) bool { return other == client }
	if client.turn != nil {
		close(client.turn)
		q.first, q.repeated, client.turn = slices.DeleteFunc(q.first, isClient), slices.DeleteFunc(q.repeated, isClient), nil
	} else if client.isOnTrial() {
		q.trials, client.trialStartTime = slices.DeleteFunc(q.trials, isClient), time.Time{}
		client.isCallTimed.Store(false)
		client.hasPromptCall.Store(false)
	}
}

// runTrials returns once no connection waits.
func (c *Clients) runTrials() {
	for {
		c.mutex.Lock()
		actions := c.advanceTrials()
		isRunning := len(c.first)+len(c.repeated) > 0
		c.isRunning = isRunning
		c.mutex.Unlock()
		for _, end := range actions {
			end()
		}
		if !isRunning {
			return
		}
		time.Sleep(trialCheckInterval)
	}
}

// advanceTrials ends only as many trials as connections wait.
func (c *Clients) advanceTrials() (actions []action) {
	startWaiting := func() (isQueueEmpty bool) {
		for len(c.first)+len(c.repeated) > 0 && len(c.trials) < min(max(c.limits.SpareCount/4, 1), maxTrialCount) {
			c.startTrial()
		}
		return len(c.first)+len(c.repeated) == 0
	}
	for _, trial := range slices.Clone(c.trials) {
		if startWaiting() {
			break
		}
		if end := c.judgeTrial(trial); end != nil {
			actions = append(actions, end)
		}
	}
	startWaiting()
	return actions
}

func (c *Clients) startTrial() {
	queue := c.first
	if len(queue) == 0 {
		queue = c.repeated
	}
	client := queue[0]
	c.leaveTrialQueue(client)
	client.trialStartTime, c.trials = time.Now(), append(c.trials, client)
	client.isCallTimed.Store(true)
	c.trialCount.Add(1)
}

// judgeTrial ends trial if its result is known. An open call extends it, and counts as a stream if it outlasts that too.
func (c *Clients) judgeTrial(trial *Client) action {
	age, isBusy := time.Since(trial.trialStartTime), trial.callCount.Load() > 0
	if trial.hasPromptCall.Load() || isBusy && age >= 2*trialPeriod {
		if victim := c.replaceRegular(trial); victim != nil {
			c.evictedCount.Add(1)
			return c.dismiss(victim)
		}
		c.leaveTrialQueue(trial) // No regular connection can yield, so it stays in its spare slot.
	} else if !isBusy && age >= trialPeriod {
		if len(c.unusedTrialTimes) >= c.limits.ConnectionCount {
			clear(c.unusedTrialTimes)
		}
		c.unusedTrialTimes[trial.host.address] = time.Now()
		return c.dismiss(trial)
	}
	return nil
}

// dismiss ends a connection in a spare slot. An idle one keeps that slot while it drains, so that no call on its way fails.
func (c *Clients) dismiss(client *Client) action {
	c.leaveTrialQueue(client)
	if client.isDismissed = true; client.drainConnection == nil || client.callCount.Load() > 0 {
		return c.evict(client)
	}
	return client.drainConnection
}

// RecordHandshake records that the client has confirmed the handshake, and so may send calls.
func (c *Client) RecordHandshake() {
	if c.isCallTimed.Load() {
		c.openedAt.CompareAndSwap(nil, new(time.Now()))
	}
}

// IgnoreCall keeps the present call from showing that the client needs this connection, as for a probe that it sends to
// every member. The client may wait for the response, so its next call is prompt at any time of the trial.
func (c *Client) IgnoreCall() {
	if c.hasPromptCall.Swap(false) {
		c.openedAt.Store(new(time.Now().Add(trialPeriod)))
		c.isCallTimed.Store(true)
	}
}

// recordCall measures the delay of the first call of a connection on trial.
func (c *Client) recordCall() {
	if !c.hasCalled.Load() {
		c.hasCalled.Store(true)
	}
	if c.isCallTimed.Load() && c.isCallTimed.Swap(false) {
		openedAt := c.openedAt.Load()
		c.hasPromptCall.Store(openedAt == nil || time.Since(*openedAt) < promptCallDelay)
	}
}
