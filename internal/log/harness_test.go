package log

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const testClusterID = 7

// testCluster runs Logs on simulated time and checks what they deliver.
type testCluster struct {
	t          testing.TB
	simulation *simscheduler.Simulation
	bucket     *simstore.Bucket
	network    *simnetwork.Network
	tuning     Tuning
	members    []*testMember
	// acknowledgedPosition is the highest position at which a write was acknowledged.
	acknowledgedPosition uint64
	// retiredSegmentCount segments refuse new pins.
	retiredSegmentCount uint64
	// paddingBytes incompressible bytes follow the ID in each record.
	paddingBytes int
	adjustConfig func(*Config)
	// wrapStore, if set, decorates the object store below each member's logstore.Store.
	wrapStore func(Config, objectstore.Store) objectstore.Store
	// openLogStore, if set, replaces logstore.New.
	openLogStore func(context.Context, retry.Store, cluster.Identity) *logstore.Store
	// namesPredecessors selects the entry format of the members that start next.
	namesPredecessors bool
	// confirmsAtOrigin makes those members behave as from feature version 5.
	confirmsAtOrigin bool
	// witnesses are the checkpoints and member records in the bucket.
	witnesses []integrity.Witness
	// isBucketDamaged permits a delivered entry to differ from the stored object.
	isBucketDamaged bool
}

type testRead struct {
	epoch            uint64
	startedAt        time.Duration
	requiredPosition uint64
}

type heldBatch struct {
	logformat.Batch
	position uint64
}

type testMember struct {
	*Log
	cluster          *testCluster
	process          *simscheduler.Process
	store            *simstore.Client
	runErr           error
	isKilled         bool
	damagedPositions []uint64
	// identityCheckCount is the part of the GETs that read cluster.json.
	identityCheckCount int

	position       uint64
	pinnedSegments map[uint64]bool
	writeStartedAt map[uint64]time.Duration
	coverage       Coverage
	// heldBatches are delivered, and not covered.
	heldBatches    []heldBatch
	lastWriteID    uint64
	reads          []testRead
	writeLatencies []time.Duration
	readLatencies  []time.Duration
}

func newTestCluster(t testing.TB, seed uint64) *testCluster {
	simulation := simscheduler.New(seed)
	t.Cleanup(simulation.Close)
	bucket := simstore.NewBucket(simulation)
	bucket.Set(cluster.IdentityKey, encodeIdentity(testClusterID))
	return &testCluster{t: t, simulation: simulation, bucket: bucket, network: simnetwork.New(simulation), namesPredecessors: true, confirmsAtOrigin: true}
}

type identityCheckCounter struct {
	objectstore.Store
	count *int
}

func (s identityCheckCounter) Get(ctx context.Context, key string) ([]byte, error) {
	if key == cluster.IdentityKey {
		*s.count++
	}
	return s.Store.Get(ctx, key)
}

// countBudgetedGets returns the GETs since resetMeasurements without the identity checks, which no budget paces.
func (c *testCluster) countBudgetedGets() int {
	return c.bucket.RequestCounts[simstore.OperationGet] - c.checkIdentityCheckCount()
}

func (c *testCluster) countIdentityChecks() (count int) {
	for _, member := range c.members {
		count += member.identityCheckCount
	}
	return count
}

// checkIdentityCheckCount returns the identity checks since resetMeasurements, and requires at most 2.5 for each claim: two planned ones, and hedges.
func (c *testCluster) checkIdentityCheckCount() int {
	count := c.countIdentityChecks()
	require.LessOrEqual(c.t, count, c.bucket.RequestCounts[simstore.OperationCreate]*5/2+len(c.members), "GETs of cluster.json")
	return count
}

func encodeIdentity(clusterID uint64) []byte {
	return fmt.Appendf(nil, `{"cluster_id":"%d"}`, clusterID)
}

func newRetryStore(config Config, store objectstore.Store) retry.Store {
	return retry.Store{Scheduler: config.Scheduler, Store: store, Clock: config.Clock, Logger: config.Logger, Timeout: checkTimeout}
}

func newLogStore(config Config, store objectstore.Store) *logstore.Store {
	return logstore.Open(context.Background(), newRetryStore(config, store),
		cluster.Identity{ClusterID: config.ClusterID, SegmentSize: config.SegmentSize}, mirror.Options{Role: mirror.RoleMember})
}

// retireSegments retires the first count segments, and removes none of their objects.
func (c *testCluster) retireSegments(count uint64) {
	c.retiredSegmentCount = count
	for segment := range count {
		c.bucket.Set(logstore.FormatRetirementKey(segment), nil)
	}
}

func (c *testCluster) run(main func(ctx context.Context)) {
	require.NoError(c.t, c.simulation.Run(main))
}

func (c *testCluster) sleep(ctx context.Context, duration time.Duration) {
	require.NoError(c.t, c.simulation.Sleep(ctx, duration))
}

func (c *testCluster) startMembers(ctx context.Context, count int) {
	for range count {
		index := len(c.members)
		process := c.simulation.NewProcess(fmt.Sprint("member-", index))
		member := &testMember{
			cluster: c, process: process, store: c.bucket.NewClient(process),
			pinnedSegments: map[uint64]bool{}, writeStartedAt: map[uint64]time.Duration{},
		}
		endpoint := c.network.Attach(process, uint64(index+1))
		config := Config{
			Scheduler: process, Clock: member.store, Pins: member, Transport: endpoint, Logger: slog.New(slog.DiscardHandler),
			ClusterID: testClusterID, SegmentSize: 1024, MemberID: uint64(index + 1), Zone: fmt.Sprint(index % 3),
			Tuning: c.tuning, Apply: member.apply, OnCoverage: member.observeCoverage,
			ListWitnesses: func(context.Context) ([]integrity.Witness, error) { return c.witnesses, nil },
			OnDamage: func(position uint64, _ *objectstore.ContradictionError) {
				member.damagedPositions = append(member.damagedPositions, position)
			},
		}
		if c.adjustConfig != nil {
			c.adjustConfig(&config)
		}
		var store objectstore.Store = identityCheckCounter{member.store, &member.identityCheckCount}
		if c.wrapStore != nil {
			store = c.wrapStore(config, store)
		}
		if config.Store = newLogStore(config, store); c.openLogStore != nil {
			config.Store = c.openLogStore(ctx, newRetryStore(config, store), cluster.Identity{ClusterID: config.ClusterID, SegmentSize: config.SegmentSize})
		}
		member.Log = New(config)
		if c.namesPredecessors {
			member.EnablePredecessors()
		}
		if c.confirmsAtOrigin {
			member.EnableOriginConfirmation()
		}
		endpoint.Receive = member.Receive
		process.Go(func() { member.runErr = member.Run(ctx) })
		c.members = append(c.members, member)
	}
	var peers []Peer
	for _, member := range c.members {
		peers = append(peers, Peer{ID: member.config.MemberID, Zone: member.config.Zone})
	}
	for _, member := range c.members {
		member.SetPeers(peers)
	}
}

func (c *testCluster) resetMeasurements() {
	for _, member := range c.members {
		member.writeLatencies, member.readLatencies, member.identityCheckCount = nil, nil, 0
	}
	c.bucket.RequestCounts = simstore.RequestCounts{}
}

// cutPeerLinks separates the first count members from every other member.
func (c *testCluster) cutPeerLinks(count int) {
	for first := range uint64(count) {
		for second := range uint64(len(c.members)) {
			c.network.CutLink(first+1, second+1)
			c.network.CutLink(second+1, first+1)
		}
	}
}

// runLoad starts writes and reads on each member, at rates per second and member.
func (c *testCluster) runLoad(ctx context.Context, duration time.Duration, writeRate, readRate float64) {
	end := c.simulation.Now() + duration
	for _, member := range c.members {
		member.process.Go(func() {
			for c.simulation.Now() < end {
				if c.simulation.DrawChance(writeRate / (writeRate + readRate)) {
					member.startWrite()
				} else {
					member.startRead()
				}
				_ = member.process.Sleep(ctx, time.Duration(c.simulation.Random.ExpFloat64()/(writeRate+readRate)*float64(time.Second)))
			}
		})
	}
	c.sleep(ctx, duration)
}

func (m *testMember) Acquire(ctx context.Context, segment uint64) (bool, error) {
	m.pinnedSegments[segment] = true
	err := m.process.Sleep(ctx, 100*time.Millisecond)
	for err == nil && m.store.Outage != simstore.OutageNone {
		err = m.process.Sleep(ctx, 100*time.Millisecond)
	}
	return err == nil && segment >= m.cluster.retiredSegmentCount, err
}

func (m *testMember) ConfirmRetirement(ctx context.Context, segment, _ uint64) (bool, error) {
	err := m.process.Sleep(ctx, 50*time.Millisecond)
	return segment < m.cluster.retiredSegmentCount, err
}

func (m *testMember) Release(segment uint64) {
	require.True(m.cluster.t, m.pinnedSegments[segment], "segment %d is released but not pinned", segment)
	delete(m.pinnedSegments, segment)
}

func (m *testMember) startWrite() {
	m.lastWriteID++
	m.writeStartedAt[m.lastWriteID] = m.process.Now()
	record := binary.BigEndian.AppendUint64(nil, m.lastWriteID)
	for range m.cluster.paddingBytes / 8 {
		record = binary.BigEndian.AppendUint64(record, m.process.Uint64())
	}
	_, err := m.Append(record)
	require.NoError(m.cluster.t, err)
}

func (m *testMember) startRead() {
	m.reads = append(m.reads, testRead{epoch: m.RequestBarrier(), startedAt: m.process.Now(), requiredPosition: m.cluster.acknowledgedPosition})
}

func (m *testMember) apply(_ context.Context, delivery Delivery) error {
	for _, entry := range delivery.Entries {
		if m.position++; entry.Position != m.position {
			return fmt.Errorf("position %d is delivered, expected %d", entry.Position, m.position)
		}
		if object, _ := m.cluster.bucket.Lookup(logformat.FormatKey(entry.Position)); !slices.Equal(object, logformat.EncodeEntry(entry, testClusterID)) && !m.cluster.isBucketDamaged {
			return fmt.Errorf("the entry delivered for position %d differs from the stored object", entry.Position)
		}
		for _, batch := range entry.Batches {
			if batch.IsOwn {
				m.heldBatches = append(m.heldBatches, heldBatch{batch, entry.Position})
			}
		}
		m.observeCoverage(m.coverage)
	}
	for ; len(m.reads) > 0 && m.reads[0].epoch <= delivery.BarrierEpoch; m.reads = m.reads[1:] {
		if m.position < m.reads[0].requiredPosition {
			return fmt.Errorf("a read is served at position %d, but %d was acknowledged before it", m.position, m.reads[0].requiredPosition)
		}
		m.readLatencies = append(m.readLatencies, m.process.Now()-m.reads[0].startedAt)
	}
	return nil
}

func (m *testMember) observeCoverage(coverage Coverage) {
	m.coverage = coverage
	m.heldBatches = slices.DeleteFunc(m.heldBatches, func(batch heldBatch) bool {
		if m.confirmsAtOrigin.Load() && len(batch.Payload) > 0 && batch.ID.Sequence > coverage.Sequence {
			return false
		}
		m.acknowledge(batch)
		return true
	})
}

func (m *testMember) acknowledge(batch heldBatch) {
	records, err := batch.DecodeRecords()
	require.NoError(m.cluster.t, err)
	for _, record := range records {
		id := binary.BigEndian.Uint64(record)
		if startedAt, isPending := m.writeStartedAt[id]; isPending {
			delete(m.writeStartedAt, id)
			m.writeLatencies = append(m.writeLatencies, m.process.Now()-startedAt)
			m.cluster.acknowledgedPosition = max(m.cluster.acknowledgedPosition, batch.position)
		}
	}
}

// requireAllCompleted checks that the members run and have nothing outstanding.
func requireAllCompleted(t testing.TB, members []*testMember) {
	for index, member := range members {
		require.NoError(t, member.runErr, "member %d", index)
		require.Empty(t, member.writeStartedAt, "writes of member %d", index)
		require.Empty(t, member.reads, "reads of member %d", index)
		if !member.cluster.isBucketDamaged {
			require.Empty(t, member.damagedPositions, "damage reported by member %d", index)
		}
	}
}
