package admission

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// applyCapacity is in writes of 1 KiB per second.
	applyCapacity    = 50_000
	positionInterval = 22 * time.Millisecond
)

// clusterModel is members that share one log and its apply, in simulated time.
type clusterModel struct {
	members     []*Controller
	writers     []*writerModel
	loaders     []*loaderModel
	connections connectionAllocator
	random      *rand.Rand
	now         time.Time
	// measurementNoise is the range of a random error in each member's measure of a commit.
	measurementNoise time.Duration
	// storeDelay is added to the latency of each PUT.
	storeDelay time.Duration
	// maxEntryWrites, unless 0, bounds the calls in one entry.
	maxEntryWrites int
	// appliers has one element for each member.
	appliers                  []*applierModel
	open                      []*modelWrite
	entries                   []*modelEntry
	committedCount, stepCount int
	reportCount               int
}

// applierModel is one member's apply.
type applierModel struct {
	capacity  int
	appliedAt time.Time
	progress  ApplyProgress
}

// connectionAllocator keeps the random seed of the classifier from changing a test's result.
type connectionAllocator struct {
	lastID    int
	usedSlots map[*Controller]*[meterSlotCount]bool
}

// allocate returns a connection that shares its slot in c with no other.
func (a *connectionAllocator) allocate(c *Controller) any {
	if a.usedSlots == nil {
		a.usedSlots = map[*Controller]*[meterSlotCount]bool{}
	}
	if a.usedSlots[c] == nil {
		a.usedSlots[c] = new([meterSlotCount]bool)
	}
	for {
		a.lastID++
		if isUsed := &a.usedSlots[c][c.classifier.getConnectionSlot(a.lastID)]; !*isUsed {
			*isUsed = true
			return a.lastID
		}
	}
}

type modelEntry struct {
	writes                  []*modelWrite
	proposedAt, committedAt time.Time
}

type modelWrite struct {
	writer *writerModel
	sentAt time.Time
}

// writerModel is one connection. Each of its calls has putCount puts.
type writerModel struct {
	clientModel
	member   *Controller
	putCount int
}

func newClusterModel(memberCount int) *clusterModel {
	m := &clusterModel{now: modelStartTime, random: rand.New(rand.NewPCG(5, 6))}
	for index := range memberCount {
		config := newTestConfig(1)
		config.Broadcast = func(payload []byte) {
			m.reportCount++
			for peerIndex, peer := range m.members {
				if peerIndex != index {
					peer.cluster.receiveReport(m.now, uint64(index), payload)
				}
			}
		}
		m.members = append(m.members, newController(config, m.now))
		m.appliers = append(m.appliers, &applierModel{capacity: applyCapacity, progress: ApplyProgress{MemberCount: memberCount}})
	}
	return m
}

func (m *clusterModel) addWriter(user string, memberIndex, putCount int, client clientModel) *writerModel {
	client.caller = Caller{Client: Client{User: user}, Connection: m.connections.allocate(m.members[memberIndex])}
	w := &writerModel{client, m.members[memberIndex], putCount}
	m.writers = append(m.writers, w)
	return w
}

// run discards the writers' earlier results.
func (m *clusterModel) run(duration time.Duration) {
	for _, w := range m.writers {
		w.latencies, w.refusalTimes = nil, nil
	}
	for range duration / modelStep {
		for _, w := range m.writers {
			for w.dueCount += w.rate * modelStep.Seconds(); w.dueCount >= 1; w.dueCount-- {
				m.sendWrite(w)
			}
			for range w.concurrency - w.inFlightCount {
				m.sendWrite(w)
			}
		}
		for _, loader := range m.loaders {
			loader.sendWrites(m)
		}
		m.now, m.stepCount = m.now.Add(modelStep), m.stepCount+1
		m.advanceLog()
		for index, member := range m.members {
			if member.dispatch(m.now); m.stepCount%int(probeInterval/modelStep) == 0 {
				member.regulator.observe(m.now, sample{apply: m.appliers[index].progress})
			}
		}
	}
}

func (w *writerModel) getApplyCost() int64 { return GetCost(w.putCount, w.putCount<<10) }

func (m *clusterModel) sendWrite(w *writerModel) {
	write, demand := &modelWrite{w, m.now}, Demand{HeavyWrites: GetWriteCost(w.putCount, w.putCount<<10), Apply: w.getApplyCost()}
	w.inFlightCount++
	w.member.Classify(w.caller, &demand)
	w.member.advance(newWaiter(context.Background(), w.caller, demand, func(err error) {
		if err != nil {
			w.inFlightCount, w.refusalTimes = w.inFlightCount-1, append(w.refusalTimes, m.now.Sub(write.sentAt))
			return
		}
		w.member.StartWrite(w.getApplyCost())
		m.open = append(m.open, write)
	}, m.now))
}

func (m *clusterModel) advanceLog() {
	if m.stepCount%int(positionInterval/modelStep) == 0 {
		latency := 20*time.Millisecond + time.Duration(m.random.ExpFloat64()*float64(10*time.Millisecond)) + m.storeDelay
		count := min(len(m.open), cmp.Or(m.maxEntryWrites, math.MaxInt))
		m.entries, m.open = append(m.entries, &modelEntry{m.open[:count], m.now, m.now.Add(latency)}), m.open[count:]
	}
	for ; m.committedCount < len(m.entries) && !m.entries[m.committedCount].committedAt.After(m.now); m.committedCount++ {
		m.entries[m.committedCount].committedAt = m.now
	}
	for hasApplied := true; hasApplied; {
		hasApplied = false
		for index, member := range m.members {
			hasApplied = m.applyNextEntry(member, m.appliers[index]) || hasApplied
		}
	}
}

func (m *clusterModel) applyNextEntry(member *Controller, a *applierModel) (hasApplied bool) {
	if a.progress.CommittedPosition = uint64(m.committedCount); a.progress.AppliedPosition == a.progress.CommittedPosition {
		return false
	}
	entry, putCount := m.entries[a.progress.AppliedPosition], 0
	for _, write := range entry.writes {
		putCount += write.writer.putCount
	}
	end := slices.MaxFunc([]time.Time{a.appliedAt, entry.committedAt}, time.Time.Compare).Add(time.Duration(putCount) * time.Second / time.Duration(a.capacity))
	if end.After(m.now) {
		return false
	}
	a.appliedAt, a.progress.AppliedPosition = end, a.progress.AppliedPosition+1
	hasProposed := false
	for _, write := range entry.writes {
		w := write.writer
		if a.progress.Cost += w.getApplyCost(); w.member == member {
			member.FinishWrite(w.getApplyCost())
			w.inFlightCount, w.latencies, hasProposed = w.inFlightCount-1, append(w.latencies, m.now.Sub(write.sentAt)), true
		}
	}
	if hasProposed {
		member.RecordCommit(m.now.Sub(entry.proposedAt) + time.Duration((m.random.Float64()-0.5)*float64(m.measurementNoise)))
	}
	return true
}

func countPuts(writers ...*writerModel) (count float64) {
	for _, w := range writers {
		count += float64(len(w.latencies) * w.putCount)
	}
	return count
}

func TestHeavyWriterLeavesLightOneItsLatency(t *testing.T) {
	for name, heavy := range map[string]struct{ user, member, connectionCount, concurrency, putCount int }{
		"transactions":     {1, 0, 1, 1000, 128},
		"small puts":       {1, 0, 1, 10_000, 1},
		"same client":      {0, 0, 4, 100, 128},
		"another member":   {1, 1, 1, 200, 128},
		"many connections": {1, 0, 2000, 4, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newClusterModel(3)
			light := m.addWriter("0", 0, 1, clientModel{rate: 200})
			m.run(20 * time.Second)
			undisturbed := getP99(light.latencies)
			require.Zero(t, m.reportCount)
			var connections []*writerModel
			for range heavy.connectionCount {
				connections = append(connections, m.addWriter(fmt.Sprint(heavy.user), heavy.member, heavy.putCount, clientModel{concurrency: heavy.concurrency}))
			}
			m.run(20 * time.Second)
			require.Less(t, getP99(light.latencies), undisturbed*5/4)
			require.Greater(t, countPuts(connections...), 0.15*20*applyCapacity)
			for _, w := range m.writers {
				require.Empty(t, w.refusalTimes)
			}
		})
	}
}

func TestHeavyWriterAloneGetsAllCapacityUntilLightOneArrives(t *testing.T) {
	m := newClusterModel(3)
	var connections []*writerModel
	for index := range m.members {
		connections = append(connections, m.addWriter("bulk", index, 128, clientModel{concurrency: 64}))
	}
	m.run(10 * time.Second)
	// All its calls share one entry, so apply is idle during each commit.
	require.Greater(t, countPuts(connections...), 0.85*10*applyCapacity)
	require.True(t, math.IsInf(m.members[0].regulator.heavyWrites.rate, 1))
	light := m.addWriter("light", 0, 1, clientModel{rate: 200})
	m.run(3 * time.Second)
	m.run(10 * time.Second)
	require.Less(t, getP99(light.latencies), 110*time.Millisecond)
}

func TestClientGainsNothingFromSpreadingOverMembers(t *testing.T) {
	for _, lightRate := range []float64{200, 0} {
		m := newClusterModel(5)
		m.addWriter("light", 0, 1, clientModel{rate: lightRate})
		alone, beside := m.addWriter("alone", 4, 32, clientModel{concurrency: 200}), m.addWriter("beside", 0, 32, clientModel{concurrency: 200})
		var spread []*writerModel
		for index := range 4 {
			spread = append(spread, m.addWriter("spread", index, 32, clientModel{concurrency: 200}))
		}
		m.run(10 * time.Second)
		m.run(20 * time.Second)
		require.InEpsilon(t, countPuts(alone), countPuts(spread...), 0.2, lightRate)
		require.InEpsilon(t, countPuts(beside), countPuts(spread...), 0.2, lightRate)
	}
}

// Such a loader's connections are idle at times, and each of its transactions fits in the burst of a light connection.
func TestLoaderWithManyConnectionsIsNotItsOwnLightClient(t *testing.T) {
	m := newClusterModel(3)
	for index := range 30 {
		loader := m.addWriter("bulk", index%3, 100, clientModel{rate: 1 + 7*float64(index/3%2), dueCount: float64(index) / 30})
		m.addWriter("bulk", index%3, 1, clientModel{rate: 4}).caller = loader.caller
	}
	m.run(5 * time.Second)
	for range 100 {
		m.run(adjustInterval)
		require.True(t, math.IsInf(m.members[0].regulator.heavyWrites.rate, 1))
	}
}

func TestLoaderHostsThatChooseMembersByChanceAreNotLimited(t *testing.T) {
	m := newClusterModel(7)
	for host := range 4 {
		for index := range m.members {
			m.addWriter(fmt.Sprint(host), index, 200, clientModel{rate: 1 + 4*m.random.Float64(), dueCount: m.random.Float64()})
		}
	}
	m.run(2 * time.Second)
	for range 100 {
		m.run(adjustInterval)
		require.True(t, math.IsInf(m.members[0].regulator.heavyWrites.rate, 1))
	}
}

func TestCallsThatCostSecondsOfTheRatePass(t *testing.T) {
	for resource, cost := range map[Resource]int64{HeavyWrites: 1 << 30, Serving: minWriteRate} {
		now := time.Now()
		c, passedCount, inFlightCount := newController(newTestConfig(1), now), 0, 0
		c.gates[resource].setRate(now, minWriteRate)
		for range 60 * time.Second / probeInterval {
			for range 30 - inFlightCount {
				var demand Demand
				demand[resource], inFlightCount = cost, inFlightCount+1
				c.Classify(Caller{}, &demand)
				w := newWaiter(t.Context(), Caller{}, demand, func(err error) {
					if inFlightCount--; err == nil {
						passedCount++
					}
				}, now)
				w.maxWait = 8 * time.Second
				c.advance(w)
			}
			now = now.Add(probeInterval)
			c.dispatch(now)
		}
		require.Greater(t, passedCount, 50, resource)
	}
}

// With few commits each, the members' measures differ by chance.
func TestNoiseOfManyMembersIsNoPressure(t *testing.T) {
	var putCounts []float64
	for _, noise := range []time.Duration{0, 50 * time.Millisecond} {
		m := newClusterModel(7)
		m.measurementNoise = noise
		var connections []*writerModel
		for index := range m.members {
			m.addWriter("light", index, 1, clientModel{rate: 20})
		}
		m.run(5 * time.Second)
		for index := range m.members {
			connections = append(connections, m.addWriter("bulk", index, 32, clientModel{concurrency: 100}))
		}
		m.run(60 * time.Second)
		putCounts = append(putCounts, countPuts(connections...))
	}
	require.Greater(t, putCounts[0], 0.15*60*applyCapacity)
	require.Greater(t, putCounts[1], 0.7*putCounts[0])
}

// A fleet behind a proxy is one heavy connection, whose demand does not yield.
func TestSteadyHeavyWriterIsNotPunishedForSlowStore(t *testing.T) {
	m := newClusterModel(1)
	m.addWriter("light", 0, 1, clientModel{rate: 200})
	proxy := m.addWriter("proxy", 0, 1, clientModel{rate: applyCapacity / 8})
	m.run(15 * time.Second)
	m.storeDelay = 25 * time.Millisecond
	m.run(20 * time.Second)
	require.Empty(t, proxy.refusalTimes)
	require.Less(t, getP99(proxy.latencies), 500*time.Millisecond)
}

// All services of a fleet may have one user, or come through one address.
func TestFleetUnderOneUserIsNotLimitedAsOneClient(t *testing.T) {
	const connectionCount = 200
	m := newClusterModel(1)
	m.addWriter("light", 0, 1, clientModel{rate: 200})
	m.run(5 * time.Second)
	for index := range connectionCount {
		m.addWriter("fleet", 0, 1, clientModel{rate: 0.6 * applyCapacity / connectionCount, dueCount: float64(index) / connectionCount})
	}
	m.run(5 * time.Second)
	m.run(10 * time.Second)
	require.Zero(t, m.members[0].gates[HeavyWrites].refusedCount.Load())
	require.Less(t, getP99(m.writers[1].latencies), 150*time.Millisecond)
}

func TestBaselineFollowsLatencyOfStore(t *testing.T) {
	m := newClusterModel(1)
	light := m.addWriter("light", 0, 1, clientModel{rate: 200})
	m.run(20 * time.Second)
	undisturbed := getP99(light.latencies)
	bulk := m.addWriter("bulk", 0, 128, clientModel{concurrency: 64})
	m.run(10 * time.Second)
	m.run(10 * time.Second)
	before := countPuts(bulk)
	m.storeDelay = 60 * time.Millisecond
	m.run(20 * time.Second)
	m.run(10 * time.Second)
	require.Greater(t, countPuts(bulk), 0.8*before)
	m.storeDelay = 0
	m.run(60 * time.Second)
	m.run(20 * time.Second)
	require.Less(t, getP99(light.latencies), undisturbed*5/4)
}

func TestHeavyReaderLeavesProcessorsToLightOne(t *testing.T) {
	for _, lightRate := range []float64{200, 0} {
		m := newMemberModel(Serving)
		m.isClassified, m.capacity = true, 20_000*operationBytes*m.regulator.processorCount
		light, heavy := m.addClient("same", clientModel{rate: lightRate}), m.addClient("same", clientModel{concurrency: 2000, cost: int64(m.capacity / 10_000)})
		m.run(5 * time.Second)
		require.Empty(t, heavy.refusalTimes)
		if utilization := m.busyTime.Seconds() / 5; lightRate == 0 {
			require.Greater(t, utilization, 0.9)
		} else {
			require.Greater(t, utilization, minBusyUtilization)
			require.Less(t, getP99(light.latencies), 60*time.Millisecond)
			require.Less(t, slices.Sorted(slices.Values(light.latencies))[len(light.latencies)/2], 5*time.Millisecond)
		}
	}
}

func TestManyLightClientsAreNotHeavyAndTakeNoMemory(t *testing.T) {
	const clientCount = 100_000
	c, connections, index := newController(newTestConfig(1), time.Now()), make([]int, clientCount), 0
	require.Zero(t, testing.AllocsPerRun(10*clientCount, func() {
		index++
		c.classifier.now.Store(int64(index) * int64(time.Second/clientCount))
		host := netip.AddrFrom4([4]byte{10, byte(index % clientCount >> 16), byte(index % clientCount >> 8), byte(index % clientCount)})
		demand := Demand{HeavyReads: GetCost(1, 1000), HeavyWrites: GetWriteCost(1, 1000)}
		if c.Classify(Caller{Client: Client{Host: host}, Connection: &connections[index%clientCount]}, &demand); demand != (Demand{}) {
			t.Fatalf("call %d is heavy", index)
		}
	}))
	for index := range clientCount {
		c.Classify(Caller{Client: Client{User: fmt.Sprint(index)}}, &Demand{HeavyWrites: GetWriteCost(1, 1<<20)})
	}
	require.Len(t, c.cluster.ownClients, maxReportedClients)
	require.Empty(t, c.cluster.getView(time.Now().Add(2*clientLifetime), &writerWaits{}).ownClients)
}

func TestScansTakeTurnsByClient(t *testing.T) {
	c, err := New(newTestConfig(1))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go c.Run(ctx)
	require.NoError(t, c.StartScan(ctx, Caller{}, 1))
	turns := make(chan string)
	for index, user := range append(slices.Repeat([]string{"heavy"}, 100), "light") {
		go func() {
			if c.StartScan(ctx, Caller{Client: Client{User: user}}, 1) == nil {
				turns <- user
			}
		}()
		require.Eventually(t, func() bool { return c.gates[Scans].waitingCount.Load() > int64(index) }, time.Minute, time.Millisecond)
	}
	var order []string
	for range 2 {
		c.FinishScan()
		order = append(order, <-turns)
	}
	require.Contains(t, order, "light")
}

func TestAdmittedReadWaitsForDebtsOfItsConnectionOnly(t *testing.T) {
	c := newController(newTestConfig(1), time.Now())
	var connections connectionAllocator
	heavy, light := Caller{Connection: connections.allocate(c)}, Caller{Connection: connections.allocate(c)}
	c.gates[HeavyReads].setRate(time.Now(), 0)
	c.Charge(heavy, 1<<30)
	c.WaitForDebts(t.Context(), func() Caller { return light })
	isDone := make(chan struct{})
	go func() {
		c.WaitForDebts(t.Context(), func() Caller { return heavy })
		close(isDone)
	}()
	require.Eventually(t, func() bool { return c.gates[HeavyReads].waitingCount.Load() == 2 }, time.Minute, time.Millisecond)
	c.gates[HeavyReads].setRate(time.Now(), math.Inf(1))
	c.dispatch(time.Now())
	<-isDone
}

func FuzzWriterReport(f *testing.F) {
	f.Add((&writerReport{true, 1.5, true, 1e7, 5e6, []uint64{1, 1 << 63}}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		now := time.Now()
		c := newController(newTestConfig(1), now)
		c.cluster.receiveReport(now, 1, payload)
		c.cluster.addClient(Client{})
		c.regulator.heavyWrites.adjustRate(now.Add(adjustInterval), 0, true)
		require.GreaterOrEqual(t, c.regulator.heavyWrites.rate, float64(minWriteRate/2))
	})
}

func BenchmarkClassify(b *testing.B) {
	c, caller := newController(newTestConfig(1), time.Now()), Caller{Client: Client{Host: netip.IPv6Loopback()}, Connection: new(int)}
	for b.Loop() {
		c.Classify(caller, &Demand{HeavyReads: 1})
	}
}
