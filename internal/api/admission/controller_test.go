package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	modelStep = time.Millisecond
	// modelCapacity is in small operations per second.
	modelCapacity = 10_000
)

// modelStartTime fixes the times at which baselines are due.
var modelStartTime = time.Unix(1e9+1, 0)

// memberModel is one bottleneck behind a Controller, in simulated time.
type memberModel struct {
	*Controller
	resource Resource
	// isLink makes the bottleneck of Serving the link instead of the processors.
	isLink bool
	// isClassified makes the calls pass HeavyReads too.
	isClassified bool
	now          time.Time
	// capacity is in cost per second. externalDelay is a delay that no call causes.
	capacity      float64
	externalDelay time.Duration
	clients       []*clientModel
	connections   connectionAllocator
	// transitTime is the time from admission to the bottleneck, as that of a commit.
	transitTime         time.Duration
	inTransit           []*modelCall
	idleConnectionCount int

	queue     []*modelCall
	progress  ApplyProgress
	busyTime  time.Duration
	stepCount int
}

type modelCall struct {
	client             *clientModel
	sentAt, admittedAt time.Time
	remainingCost      float64
}

// clientModel sends rate calls a second, or keeps concurrency calls in flight.
type clientModel struct {
	caller      Caller
	cost        int64
	rate        float64
	concurrency int

	dueCount                float64
	inFlightCount           int
	latencies, refusalTimes []time.Duration
}

func newTestConfig(slotCount int64) Config {
	return Config{
		SlotCount: slotCount, ScanCount: 1, MeasureLinkDelay: func() time.Duration { return 0 }, CountConnections: func() int { return 100 },
		GetApplyProgress: func() ApplyProgress { return ApplyProgress{} }, GetIntakeLevel: func() (int64, int64) { return 0, 1 << 20 },
		AreLinksCongested: func() bool { return false },
	}
}

func newMemberModel(resource Resource) *memberModel {
	m := &memberModel{resource: resource, now: modelStartTime, capacity: modelCapacity * operationBytes, progress: ApplyProgress{MemberCount: 1}, idleConnectionCount: 20}
	config := newTestConfig(1000)
	config.CountConnections = func() int { return len(m.clients) + m.idleConnectionCount }
	if resource == Apply {
		m.transitTime = 60 * time.Millisecond
	}
	m.Controller = newController(config, m.now)
	return m
}

func (m *memberModel) addClient(user string, client clientModel) *clientModel {
	client.caller, client.cost = Caller{Client: Client{User: user}, Connection: m.connections.allocate(m.Controller)}, max(client.cost, operationBytes)
	m.clients = append(m.clients, &client)
	return &client
}

// run discards the clients' earlier results.
func (m *memberModel) run(duration time.Duration) {
	for _, client := range m.clients {
		client.latencies, client.refusalTimes = nil, nil
	}
	for range duration / modelStep {
		for _, client := range m.clients {
			for client.dueCount += client.rate * modelStep.Seconds(); client.dueCount >= 1; client.dueCount-- {
				m.sendCall(client)
			}
			for range client.concurrency - client.inFlightCount {
				m.sendCall(client)
			}
		}
		m.now = m.now.Add(modelStep)
		m.dispatch(m.now)
		m.serveCalls()
		if m.stepCount++; m.stepCount%int(probeInterval/modelStep) == 0 {
			m.regulator.observe(m.now, m.takeSample())
		}
	}
}

func (m *memberModel) sendCall(client *clientModel) {
	call := &modelCall{client: client, sentAt: m.now, remainingCost: float64(client.cost)}
	var demand Demand
	demand[m.resource] = client.cost
	if client.inFlightCount++; m.isClassified {
		demand[HeavyReads] = client.cost
		m.Classify(client.caller, &demand)
	}
	m.advance(newWaiter(context.Background(), client.caller, demand, func(err error) {
		if err != nil {
			client.inFlightCount--
			client.refusalTimes = append(client.refusalTimes, m.now.Sub(call.sentAt))
			return
		}
		m.StartWrite(client.cost)
		call.admittedAt, m.inTransit = m.now, append(m.inTransit, call)
	}, m.now))
}

func (m *memberModel) serveCalls() {
	for len(m.inTransit) > 0 && m.now.Sub(m.inTransit[0].admittedAt) >= m.transitTime {
		m.queue, m.inTransit = append(m.queue, m.inTransit[0]), m.inTransit[1:]
		m.progress.CommittedPosition++
	}
	for available := m.capacity * modelStep.Seconds(); available > 0 && len(m.queue) > 0; {
		call := m.queue[0]
		if m.resource == Apply && m.now.Sub(call.admittedAt) < m.transitTime+m.externalDelay {
			return
		}
		served := min(available, call.remainingCost)
		available, m.busyTime = available-served, m.busyTime+time.Duration(served/m.capacity*float64(time.Second))
		if call.remainingCost -= served; call.remainingCost == 0 {
			m.FinishWrite(call.client.cost)
			call.client.inFlightCount--
			call.client.latencies = append(call.client.latencies, m.now.Sub(call.sentAt))
			m.queue, m.progress.AppliedPosition, m.progress.Cost = m.queue[1:], m.progress.AppliedPosition+1, m.progress.Cost+call.client.cost
		}
	}
}

func (m *memberModel) takeSample() sample {
	var age time.Duration
	if len(m.queue) > 0 {
		age = m.now.Sub(m.queue[0].admittedAt)
	}
	switch {
	case m.resource == Apply:
		return sample{apply: m.progress}
	case m.isLink:
		return sample{linkDelay: age}
	}
	return sample{inputDelay: age + m.externalDelay, processorTime: m.busyTime * time.Duration(m.regulator.processorCount)}
}

func getP99(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)*99/100]
}

func forEachBottleneck(t *testing.T, run func(*testing.T, *memberModel)) {
	for name, m := range map[string]*memberModel{"processors": newMemberModel(Serving), "link": newMemberModel(Serving), "apply": newMemberModel(Apply)} {
		m.isLink = name == "link"
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, m)
		})
	}
}

func TestLastingOverloadIsRefusedPromptlyAndEnds(t *testing.T) {
	// The scales show that no limit is a rate of any particular machine.
	for _, scale := range []float64{0.02, 1} {
		t.Run(fmt.Sprint(scale), func(t *testing.T) {
			forEachBottleneck(t, func(t *testing.T, m *memberModel) {
				m.capacity *= scale
				client := m.addClient("", clientModel{rate: 0.9 * scale * modelCapacity})
				m.run(5 * time.Second)
				require.Zero(t, m.gates[m.resource].delayedCount.Load())

				client.rate = 2 * scale * modelCapacity
				m.run(12 * time.Second)
				m.run(10 * time.Second)
				require.Greater(t, float64(len(client.latencies)), 0.95*10*scale*modelCapacity)
				require.Less(t, getP99(client.latencies), 500*time.Millisecond)
				require.LessOrEqual(t, getP99(client.refusalTimes), maxSheddingWait+sweepInterval)

				client.rate = 0.8 * scale * modelCapacity
				m.run(3 * time.Second)
				m.run(5 * time.Second)
				require.Empty(t, client.refusalTimes)
				require.Less(t, getP99(client.latencies), m.transitTime+20*time.Millisecond)
				require.Empty(t, m.gates[m.resource].queue.root.children)
			})
		})
	}
}

func TestGeneralOverloadShortensEveryWait(t *testing.T) {
	for _, userCount := range []int{1, 2000} {
		m := newMemberModel(Serving)
		for index := range 2000 {
			// The rates differ, so that the connections reach maxBurstWait at different times.
			client := m.addClient(fmt.Sprint(index%userCount), clientModel{rate: 4 + 12*float64(index)/2000})
			client.dueCount = float64(index%97) / 97
		}
		m.run(15 * time.Second)
		m.run(3 * time.Second)
		var latencies []time.Duration
		for _, client := range m.clients {
			latencies = append(latencies, client.latencies...)
		}
		require.Greater(t, len(latencies), 3*modelCapacity*9/10)
		require.Less(t, getP99(latencies), 500*time.Millisecond)
	}
}

// A member whose calls get cheaper in batches must not limit them to the rate that it reaches without batches.
func TestLoadThatBatchingSustainsIsNotRefused(t *testing.T) {
	m := newMemberModel(Serving)
	for range 100 {
		m.addClient("", clientModel{rate: 1.4 * modelCapacity / 100})
	}
	for range 30 * time.Second / probeInterval {
		m.capacity = modelCapacity * operationBytes * (1 + min(m.takeSample().inputDelay.Seconds()/0.25, 1))
		m.run(probeInterval)
	}
	m.run(probeInterval)
	require.Zero(t, m.gates[Serving].refusedCount.Load())
	require.Less(t, m.gates[Serving].waitingCount.Load(), int64(modelCapacity/10))
}

func TestBurstOfSecondsIsNotRefused(t *testing.T) {
	forEachBottleneck(t, func(t *testing.T, m *memberModel) {
		client := m.addClient("", clientModel{rate: modelCapacity / 2})
		m.run(5 * time.Second)
		client.rate = 2 * modelCapacity
		m.run(3 * time.Second)
		client.rate = modelCapacity / 2
		m.run(15 * time.Second)
		require.Positive(t, m.gates[m.resource].delayedCount.Load())
		require.Zero(t, m.gates[m.resource].refusedCount.Load())
		require.Zero(t, m.gates[m.resource].waitingCount.Load())
	})
}

func TestDelayOfAnotherCauseDelaysNoCall(t *testing.T) {
	m := newMemberModel(Serving)
	m.addClient("", clientModel{rate: modelCapacity / 3})
	m.run(2 * time.Second)
	m.externalDelay = 300 * time.Millisecond
	m.run(20 * time.Second)
	require.Zero(t, m.gates[Serving].refusedCount.Load())
	require.Less(t, getP99(m.clients[0].latencies), 25*time.Millisecond)
}

func TestHeavyClientIsDelayedAndLightOneIsNot(t *testing.T) {
	for name, heavyClient := range map[string]clientModel{
		"many calls": {concurrency: 10_000}, "large calls": {concurrency: 64, cost: GetCost(1, 1<<20)},
	} {
		for _, heavyUser := range []string{"other", "same"} {
			t.Run(name+"/"+heavyUser, func(t *testing.T) {
				forEachBottleneck(t, func(t *testing.T, m *memberModel) {
					light, heavy := m.addClient("same", clientModel{rate: 200}), m.addClient(heavyUser, heavyClient)
					m.run(10 * time.Second)
					m.run(10 * time.Second)
					require.Zero(t, m.gates[m.resource].refusedCount.Load())
					require.Greater(t, float64(len(heavy.latencies))*float64(heavy.cost), 0.9*10*m.capacity, "spare capacity is used")
					// Without the gate it would wait 0.8 s or more. What is left is the standing queue at the bottleneck.
					require.Less(t, getP99(light.latencies), 200*time.Millisecond)
				})
			})
		}
	}
}

// The capacity of apply varies with the storage engine's background work, and the log adds a delay to the feedback.
func TestApplyQueueStaysShortWhileCapacityVaries(t *testing.T) {
	m, random := newMemberModel(Apply), rand.New(rand.NewPCG(3, 4))
	light, heavy := m.addClient("light", clientModel{rate: 200}), m.addClient("heavy", clientModel{concurrency: 10_000})
	m.run(5 * time.Second)
	var latencies []time.Duration
	var servedCount, capacityCount float64
	for range 100 {
		operationRate := modelCapacity * (0.5 + random.Float64())
		m.capacity = operationRate * operationBytes
		m.run(500 * time.Millisecond)
		latencies, servedCount, capacityCount = append(latencies, light.latencies...), servedCount+float64(len(heavy.latencies)), capacityCount+operationRate/2
	}
	require.Greater(t, servedCount, 0.8*capacityCount)
	require.Less(t, getP99(latencies), 300*time.Millisecond)
}

func TestWritesResumeAtFullRateAfterStallOfApply(t *testing.T) {
	for offset := range 5 {
		checkRecoveryFromStall(t, 3*time.Second+time.Duration(offset)*probeInterval)
	}
}

func checkRecoveryFromStall(t *testing.T, stallTime time.Duration) {
	m := newMemberModel(Apply)
	client := m.addClient("", clientModel{rate: modelCapacity / 4})
	m.run(2 * time.Second)
	m.capacity = 0
	m.run(stallTime)
	require.Greater(t, m.gates[Apply].waitingCount.Load(), int64(client.rate), "the writes of the last seconds are not proposed")
	m.capacity = modelCapacity * operationBytes
	m.run(1500 * time.Millisecond)
	m.run(time.Second)
	require.Zero(t, m.gates[Apply].refusedCount.Load())
	require.Less(t, getP99(client.latencies), m.transitTime+20*time.Millisecond)
}

func TestClientsShareEquallyByCostWhateverTheirConnections(t *testing.T) {
	m := newMemberModel(Serving)
	single := m.addClient("single", clientModel{concurrency: 20, cost: 50 * operationBytes})
	var many []*clientModel
	for index := range 8 {
		many = append(many, m.addClient("many", clientModel{concurrency: 100 * (1 + index)}))
	}
	m.run(5 * time.Second)
	m.run(10 * time.Second)
	require.InEpsilon(t, 10*modelCapacity/2, 50*len(single.latencies), 0.1)
	for _, connection := range many {
		require.InEpsilon(t, 10*modelCapacity/2/len(many), len(connection.latencies), 0.1)
	}
}

func TestFloodIsRefusedWithoutRefusalsForOthers(t *testing.T) {
	m := newMemberModel(Serving)
	flood := m.addClient("same", clientModel{rate: 8 * modelCapacity})
	light, bulk := m.addClient("same", clientModel{rate: 100}), m.addClient("bulk", clientModel{concurrency: 3000})
	m.run(20 * time.Second)
	require.NotEmpty(t, flood.refusalTimes)
	require.Empty(t, light.refusalTimes)
	require.Empty(t, bulk.refusalTimes)
}

func TestWritesOfOtherMembersLeaveGuaranteedShare(t *testing.T) {
	m := newMemberModel(Apply)
	m.transitTime = 0
	light := m.addClient("", clientModel{rate: modelCapacity / 20})
	// Other members keep the log 300 ms ahead of apply.
	var progress ApplyProgress
	for step := range uint64(1000) {
		m.run(probeInterval - modelStep)
		m.now, m.stepCount = m.now.Add(modelStep), 0
		progress = ApplyProgress{CommittedPosition: step + 15, AppliedPosition: step, Cost: progress.Cost + int64(m.capacity*probeInterval.Seconds()), MemberCount: 7}
		m.regulator.observe(m.now, sample{apply: progress})
		require.LessOrEqual(t, light.inFlightCount, 15)
	}
	require.Less(t, m.gates[Apply].window.size.Load(), int64(maxInstallment), "the writes have not passed through the window")
}

func TestUsualWritesAreNotHeldBackWhenApplyIsLateForAnotherCause(t *testing.T) {
	m := newMemberModel(Apply)
	client := m.addClient("", clientModel{rate: modelCapacity / 4})
	m.run(15 * time.Second)
	m.externalDelay = 150 * time.Millisecond
	m.run(10 * time.Second)
	require.True(t, m.gates[Apply].window.isLimited())
	require.Less(t, getP99(client.latencies), m.transitTime+m.externalDelay+25*time.Millisecond)
}

func TestChargeDelaysOnlyItsConnection(t *testing.T) {
	m := newMemberModel(Serving)
	m.now = time.Now()
	m.gates[Serving].setRate(m.now, m.capacity)
	scanner, light := m.addClient("", clientModel{}), m.addClient("", clientModel{})
	m.Charge(scanner.caller, int64(m.capacity/20))
	m.sendCall(scanner)
	m.sendCall(light)
	m.run(80 * time.Millisecond)
	require.GreaterOrEqual(t, scanner.latencies[0], 50*time.Millisecond)
	require.Less(t, light.latencies[0], 5*time.Millisecond)
}

func TestSetupStartsSlowlyAndUsesOnlySpareCapacity(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		now := time.Now()
		c := newController(newTestConfig(1), now)
		admittedCount, baseRate := 0, setupShare*c.regulator.processorCount/watchCreationTime.Seconds()
		for index := range int(5 * baseRate) {
			c.advance(newWaiter(t.Context(), Caller{Connection: index % 100}, Demand{WatchCreations: WatchCreationCost}, func(err error) {
				require.NoError(t, err)
				admittedCount++
			}, now))
		}
		require.InEpsilon(t, baseRate*burstPeriod.Seconds(), admittedCount, 0.01)
		for range 2 * time.Second / probeInterval {
			now = now.Add(probeInterval)
			c.dispatch(now)
			if isBusy {
				c.regulator.observe(now, sample{linkDelay: maxLinkDelay})
			} else {
				c.regulator.observe(now, sample{})
			}
		}
		if isBusy {
			require.InEpsilon(t, 2*baseRate, admittedCount, 0.1)
		} else {
			require.Equal(t, int(5*baseRate), admittedCount)
		}
	}
}

func TestWriteWaitsLessForCongestedLinksThanForStalledStore(t *testing.T) {
	for congestionStart, expectedWait := range map[time.Duration]time.Duration{0: maxCongestedWait, time.Second: time.Second + maxCongestedWait, time.Minute: maxBurstWait} {
		start, config := time.Now(), newTestConfig(1)
		now := start
		config.GetIntakeLevel = func() (int64, int64) { return 1 << 30, 1 << 20 }
		config.AreLinksCongested = func() bool { return now.Sub(start) >= congestionStart }
		c := newController(config, now)
		var result error
		c.advance(newWaiter(t.Context(), Caller{}, Demand{LogSpace: 1000}, func(err error) { result = err }, now))
		for result == nil && now.Sub(start) < time.Minute {
			now = now.Add(modelStep)
			c.dispatch(now)
		}
		require.ErrorIs(t, result, ErrOverloaded)
		require.InDelta(t, expectedWait, now.Sub(start), float64(2*sweepInterval))
	}
}

func TestBulkWriterFillsEveryBatchButNoMore(t *testing.T) {
	const batchBytes, valueBytes, positionSteps = 1 << 20, 300_000, 20
	var intakeBytes, loggedBytes int64
	now, config := time.Now(), newTestConfig(1)
	config.GetIntakeLevel = func() (int64, int64) { return intakeBytes, batchBytes }
	c := newController(config, now)
	write := func(user string, byteCount int64, isDone *bool) {
		c.advance(newWaiter(t.Context(), Caller{Client: Client{User: user}}, Demand{LogSpace: byteCount}, func(err error) {
			require.NoError(t, err)
			intakeBytes, *isDone = intakeBytes+byteCount, true
		}, now))
	}
	for range 400 {
		write("bulk", valueBytes, new(bool))
	}
	for step := 1; step <= 50*positionSteps; step++ {
		var isDone bool
		write("light", 1000, &isDone)
		now = now.Add(modelStep)
		c.dispatch(now)
		require.True(t, isDone)
		require.Less(t, intakeBytes, int64(batchBytes+2*valueBytes))
		if step%positionSteps == 0 {
			loggedBytes, intakeBytes = loggedBytes+intakeBytes, 0
		}
	}
	require.GreaterOrEqual(t, loggedBytes, int64(50*batchBytes))
}

func TestQueueIsBoundedAndForgetsClients(t *testing.T) {
	now := time.Now()
	c := newController(newTestConfig(1), now)
	g, resumedCount := &c.gates[StoreSlots], 0
	const clientCount, callCount = 100_000, maxWaitingCount + 50_000
	for index := range callCount {
		host := netip.AddrFrom4([4]byte{10, byte(index % clientCount >> 16), byte(index % clientCount >> 8), byte(index % clientCount)})
		c.advance(newWaiter(t.Context(), Caller{Client: Client{Host: host}}, Demand{StoreSlots: 1}, func(error) { resumedCount++ }, now))
	}
	require.LessOrEqual(t, g.waitingCount.Load(), int64(maxWaitingCount))
	now = now.Add(maxBurstWait + time.Millisecond)
	require.False(t, c.dispatch(now))
	require.Equal(t, callCount, resumedCount)
	g.maintain(now.Add(sheddingPeriod))
	require.Nil(t, g.queue.root.children)
}

func TestEveryCallIsResumedOnceAndSlotsAreKept(t *testing.T) {
	const slotCount = 3
	random, now := rand.New(rand.NewPCG(1, 2)), time.Now()
	c := newController(newTestConfig(slotCount), now)
	c.gates[Serving].setRate(now, 100*operationBytes)
	resumeCounts, heldCount := make([]int, 20_000), 0
	for index := range resumeCounts {
		ctx, cancel := context.WithCancel(t.Context())
		caller := Caller{Client: Client{User: fmt.Sprint(random.IntN(5))}, Connection: random.IntN(3)}
		c.advance(newWaiter(ctx, caller, Demand{Serving: 1 + random.Int64N(3*maxInstallment)>>random.IntN(12), StoreSlots: 1}, func(err error) {
			if resumeCounts[index]++; err == nil {
				heldCount++
				require.LessOrEqual(t, heldCount, slotCount)
			}
		}, now))
		if random.IntN(10) == 0 {
			cancel()
		}
		t.Cleanup(cancel)
		for ; heldCount > 0 && random.IntN(3) == 0; heldCount-- {
			c.ReleaseSlot(StoreSlots)
		}
		now = now.Add(time.Duration(random.Int64N(int64(40 * time.Millisecond))))
		c.dispatch(now)
	}
	require.False(t, c.dispatch(now.Add(time.Minute)))
	require.Equal(t, slices.Repeat([]int{1}, len(resumeCounts)), resumeCounts)
	require.EqualValues(t, heldCount, c.GetStatistics()[StoreSlots].InFlightCount)
}

func TestArrivalsResumeWaitersWithoutDispatcher(t *testing.T) {
	c := newController(newTestConfig(1), time.Now())
	require.True(t, c.TryAdmit(&Demand{StoreSlots: 1}))
	var isAdmitted bool
	c.Enqueue(t.Context(), Caller{}, Demand{StoreSlots: 1}, func(err error) { isAdmitted = err == nil })
	c.ReleaseSlot(StoreSlots)
	time.Sleep(dispatchInterval)
	c.Enqueue(t.Context(), Caller{}, Demand{StoreSlots: 1}, func(error) {})
	require.True(t, isAdmitted)
}

func TestStopResumesWaiters(t *testing.T) {
	c, err := New(newTestConfig(1))
	require.NoError(t, err)
	require.True(t, c.TryAdmit(&Demand{StoreSlots: 1}))
	results := make(chan error, 1)
	c.Enqueue(t.Context(), Caller{}, Demand{StoreSlots: 1}, func(err error) { results <- err })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c.Run(ctx)
	require.ErrorIs(t, <-results, ErrStopped)
	require.ErrorIs(t, c.Wait(t.Context(), Caller{}, Demand{StoreSlots: 1}), ErrStopped)
}

func TestApplyDelayIsAgeOfOldestUnappliedCommit(t *testing.T) {
	var monitor ApplyMonitor
	start := time.Now()
	for second, step := range []struct {
		committed, applied uint64
		delay              time.Duration
	}{{5, 5, 0}, {7, 6, 0}, {9, 6, time.Second}, {11, 8, time.Second}, {11, 8, 2 * time.Second}, {11, 11, 0}, {11, 11, 0}} {
		require.Equal(t, step.delay, monitor.MeasureDelay(start.Add(time.Duration(second)*time.Second), step.committed, step.applied), second)
	}
}

func TestDelayProbeSamplesUntilCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	probe, err := newDelayProbe()
	require.NoError(t, err)
	sampleCount := 0
	probe.run(ctx, func(delay time.Duration) {
		require.GreaterOrEqual(t, delay, time.Duration(0))
		if sampleCount++; sampleCount == 3 {
			cancel()
		}
	})
	require.Equal(t, 3, sampleCount)
}

func BenchmarkUncontendedAdmission(b *testing.B) {
	c := newController(newTestConfig(1), time.Now())
	for b.Loop() {
		c.TryAdmit(&Demand{Serving: operationBytes, Apply: operationBytes, StoreSlots: 1})
		c.ReleaseSlot(StoreSlots)
	}
}
