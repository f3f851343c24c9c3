package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// addMixedFleet returns the writers, each of which shares the connection of a reader.
func addMixedFleet(m *memberModel, readRate, writeRate float64) (writers []*clientModel) {
	addFleet(m, clientModel{rate: readRate})
	for _, reader := range m.clients {
		writer := &clientModel{caller: reader.caller, cost: operationBytes, rate: writeRate / float64(len(m.clients)), dueCount: reader.dueCount}
		writer.caller.IsWrite = true
		writers = append(writers, writer)
	}
	m.clients, m.idleConnectionCount = append(m.clients, writers...), -len(writers)
	return writers
}

func getMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}

func TestWritesPassTheReadsOfTheirConnections(t *testing.T) {
	for _, isLink := range []bool{false, true} {
		m := newMemberModel(Serving)
		m.isLink = isLink
		writers := addMixedFleet(m, 2.6*modelCapacity, 0.4*modelCapacity)
		m.run(20 * time.Second)
		m.run(5 * time.Second)
		readers := m.clients[:len(m.clients)-len(writers)]
		m.clients = writers
		latencies, refusalTimes := collectResults(m)
		require.Empty(t, refusalTimes, isLink)
		require.Greater(t, float64(len(latencies)), 0.95*5*0.4*modelCapacity, isLink)
		m.clients = readers
		readLatencies, _ := collectResults(m)
		require.Less(t, getMedian(latencies), getMedian(readLatencies)-maxSheddingWait/2, isLink)
	}
}

func TestFloodOfWritesLeavesAShareToReads(t *testing.T) {
	m := newMemberModel(Serving)
	writers := addMixedFleet(m, modelCapacity, 2*modelCapacity)
	m.run(15 * time.Second)
	m.run(5 * time.Second)
	m.clients = m.clients[:len(m.clients)-len(writers)]
	latencies, _ := collectResults(m)
	require.Greater(t, len(latencies), 5*modelCapacity/(writeWeight+2))
}

// A write that has passed LogSpace has no such demand left when it reaches the slots.
func TestWriteTakesTheNextSlotAndIsNotShed(t *testing.T) {
	now := time.Now()
	c := newController(newTestConfig(0), now)
	var admitted []Caller
	send := func(caller Caller) {
		c.advance(newWaiter(t.Context(), caller, Demand{StoreSlots: 1}, func(err error) {
			if err == nil {
				admitted = append(admitted, caller)
			}
		}, now))
	}
	for index := range 100 {
		send(Caller{Connection: index % 5})
	}
	c.gates[StoreSlots].shedUntil(now.Add(time.Minute))
	writer := Caller{Connection: 0, IsWrite: true}
	send(writer)
	send(writer)
	c.gates[StoreSlots].slots.capacity.Store(1)
	c.dispatch(now)
	require.Equal(t, []Caller{writer}, admitted)
	c.dispatch(now.Add(time.Second))
	c.ReleaseSlot(StoreSlots)
	c.dispatch(now.Add(time.Second))
	require.Equal(t, []Caller{writer, writer}, admitted)
}

// measureLinkDelays runs m for 10 s, and returns its sorted delays and the cost per second that has passed.
func measureLinkDelays(m *memberModel) (delays []time.Duration, throughput float64) {
	startCost := m.progress.Cost
	for range 100 {
		m.run(adjustInterval)
		delays = append(delays, m.takeSample().linkDelay)
	}
	slices.Sort(delays)
	return delays, float64(m.progress.Cost-startCost) / 10
}

func TestReadsAndEventsKeepTheLinkQueueBelowTheTargetOfACongestedLog(t *testing.T) {
	const logTargetDelay = 80 * time.Millisecond
	for _, resource := range []Resource{Serving, Events} {
		t.Run(resource.String(), func(t *testing.T) {
			m := newMemberModel(resource)
			m.isLink = true
			m.regulator.config.AreLinksCongested = func() bool { return m.takeSample().linkDelay >= logTargetDelay/2 }
			if resource == Serving {
				addFleet(m, clientModel{rate: 2 * modelCapacity})
			} else {
				addFleet(m, clientModel{concurrency: modelCapacity})
			}
			m.run(15 * time.Second)
			delays, throughput := measureLinkDelays(m)
			require.Less(t, delays[len(delays)*9/10], logTargetDelay)
			require.Greater(t, throughput, 0.85*m.capacity)
		})
	}
}

func TestReadsDoNotYieldToALogThatIsLargerThanThey(t *testing.T) {
	var priority logPriority
	priority.update(modelStartTime, true, 1000*operationBytes, 1<<20, 10<<20)
	require.False(t, priority.isActive)
	priority.update(modelStartTime.Add(time.Second), false, 1000*operationBytes, 1<<20, 1<<20)
	require.True(t, priority.isActive)
	priority.update(modelStartTime.Add(logPriorityPeriod), false, 1000*operationBytes, 1<<20, 1<<20)
	require.False(t, priority.isActive)
}

func TestLimitOfTheLinkOutlastsAnEmptyQueue(t *testing.T) {
	m := newMemberModel(Serving)
	m.isLink = true
	addFleet(m, clientModel{rate: 2 * modelCapacity})
	m.run(10 * time.Second)
	for _, inputDelay := range []time.Duration{0, 0, 2 * maxInputDelay, 0} {
		m.now = m.now.Add(adjustInterval)
		m.regulator.resetDelays()
		m.regulator.observe(m.now, sample{inputDelay: inputDelay})
		require.Less(t, m.gates[Serving].bucket.rate, 1.5*m.capacity)
	}
}

func TestOverloadOfSharedProcessorsKeepsTheDelayShort(t *testing.T) {
	m := newMemberModel(Serving)
	addFleet(m, clientModel{rate: 2 * modelCapacity})
	var maxDelay time.Duration
	for step := range 20 * time.Second / probeInterval {
		// Two other processes take their part of the processors.
		busyTime := m.busyTime
		m.run(probeInterval)
		m.busyTime = busyTime + (m.busyTime-busyTime)/3
		if step*probeInterval >= 15*time.Second {
			maxDelay = max(maxDelay, m.takeSample().inputDelay)
		}
	}
	assert.Less(knownbug.ExpectFailure(t, "11.33"), maxDelay, 500*time.Millisecond)
}
