package mirror

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	headURL, tailURL, spareURL = "s3://head", "s3://tail", "s3://spare"
	testSegmentSize            = 4
)

// fixture is a cluster's prefix and three log stores, on simulated time.
type fixture struct {
	*simscheduler.Simulation
	t        *testing.T
	ctx      context.Context
	identity cluster.Identity
	main     *simstore.Bucket
	buckets  map[string]*simstore.Bucket
	members  []*process
	// The log is truncated through retiredPosition, and has two checkpoints at checkpointedPosition.
	retiredPosition, checkpointedPosition uint64
}

type process struct {
	*Store
	clients       map[string]*simstore.Client
	mainClient    *simstore.Client
	contradiction *objectstore.ContradictionError
}

func runFixture(t *testing.T, test func(*fixture)) {
	simulation := simscheduler.New(1)
	t.Cleanup(simulation.Close)
	f := &fixture{Simulation: simulation, t: t, main: simstore.NewBucket(simulation), buckets: map[string]*simstore.Bucket{}}
	f.identity = cluster.Identity{ClusterID: 7, SegmentSize: testSegmentSize, Log: cluster.LogLayout{
		StoreURL: "s3://main", HeadURL: headURL, TailURL: tailURL,
		InitialChain: cluster.Chain{Head: cluster.LogBucket{URL: headURL, ID: 1}, Tail: cluster.LogBucket{URL: tailURL, ID: 1}},
	}}
	for _, url := range []string{headURL, tailURL, spareURL} {
		f.buckets[url] = simstore.NewBucket(simulation)
		f.buckets[url].DrawLatency = func() time.Duration { return 5 * time.Millisecond }
		f.buckets[url].Set(cluster.IdentityKey, cluster.LogMarker{ClusterID: 7, StoreURL: "s3://main", BucketID: 1}.Encode())
	}
	f.storeLayout(f.identity.Log)
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		f.ctx = ctx
		test(f)
	}))
}

func (f *fixture) storeLayout(layout cluster.LogLayout) {
	body, err := json.Marshal(layout)
	require.NoError(f.t, err)
	f.main.Set(cluster.IdentityKey, fmt.Appendf(nil, `{"cluster_id":"7","log":%s}`, body))
}

func (f *fixture) startProcess(role Role) *process { return f.startProcessOn(f, role) }

func (f *fixture) startProcessOn(tasks scheduler.Scheduler, role Role) *process {
	p := &process{clients: map[string]*simstore.Client{}, mainClient: f.main.NewClient(tasks)}
	for url, bucket := range f.buckets {
		p.clients[url] = bucket.NewClient(tasks)
	}
	p.Store = Start(f.ctx, Config{
		Options: Options{
			Role: role, CountMembers: func() int { return len(f.members) },
			HasTwoCheckpointsFrom: func(_ context.Context, position uint64) (bool, error) { return position <= f.checkpointedPosition, nil },
			OpenBucket:            func(_ context.Context, url string) (Bucket, error) { return p.clients[url], nil },
		},
		Main:      retry.Store{Scheduler: tasks, Store: p.mainClient, Clock: p.mainClient, Logger: slog.New(slog.DiscardHandler)},
		IsRetired: func(_ context.Context, position uint64) (bool, error) { return position <= f.retiredPosition, nil },
		Identity:  f.identity, OnContradiction: func(contradiction *objectstore.ContradictionError) { p.contradiction = contradiction },
	})
	if role == RoleMember {
		f.members = append(f.members, p)
		p.Advance(0)
	}
	return p
}

// startMembers returns once each has checked the buckets.
func (f *fixture) startMembers(count int) []*process {
	for range count {
		f.startProcess(RoleMember)
	}
	f.sleep(3 * time.Second)
	return f.members
}

func (f *fixture) sleep(duration time.Duration) { require.NoError(f.t, f.Sleep(f.ctx, duration)) }

func (f *fixture) emptyBucket(url string) {
	for _, key := range f.buckets[url].ListKeys("") {
		f.buckets[url].Remove(key)
	}
}

// setSurvivor writes the register of the initial chain, as another process would.
func (f *fixture) setSurvivor(url string) {
	f.main.Set(registerPrefix+"00000000000000000000", fmt.Appendf(nil, `{"format_version":1,"survivor":{"url":%q,"id":"1"}}`, url))
}

// createEntries stores the positions from first through last, each with its key as its body.
func (f *fixture) createEntries(p *process, first, last uint64) {
	for position := first; position <= last; position++ {
		key := logformat.FormatKey(position)
		require.NoError(f.t, p.Create(f.ctx, key, []byte(key)))
	}
}

func (f *fixture) listPositions(store objectstore.Store, afterPosition uint64, limit int) (positions []uint64) {
	objects, err := store.ListAfter(f.ctx, logformat.KeyPrefix, logformat.FormatKey(afterPosition), limit)
	require.NoError(f.t, err)
	for _, object := range objects {
		position, _ := logformat.ParseKey(object.Key)
		positions = append(positions, position)
	}
	return positions
}

func listRange(first, last uint64) (positions []uint64) {
	for position := first; position <= last; position++ {
		positions = append(positions, position)
	}
	return positions
}
