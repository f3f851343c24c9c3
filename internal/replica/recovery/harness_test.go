package recovery_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	dataDirectory = "data"
	logRetention  = 4 * time.Second
	restoreDelay  = 200 * time.Millisecond
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of each test")
	seedCount = flag.Uint64("seeds", 3, "the number of consecutive seeds for each test")
	isTracing = flag.Bool("trace-members", false, "print the members' log messages")
)

var identity = cluster.Identity{ClusterID: 1, SegmentSize: 8, InitialSettings: command.DefaultSettings()}

// fixture runs replicas on simulated time.
type fixture struct {
	*simscheduler.Simulation
	t          testing.TB
	ctx        context.Context
	bucket     *simstore.Bucket
	members    []*testMember
	writeCount int64
	// initialSettings and origin are those of the identity.
	initialSettings command.Settings
	origin          cluster.Origin
	// checkpointInterval and logRetention apply to members that start afterwards.
	checkpointInterval, logRetention time.Duration
	chunkSize                        int64
}

type testMember struct {
	name       string
	fs         *vfs.MemFS
	isDiskFull atomic.Bool
	// uploadRate is 0 for the default.
	uploadRate int64
	// hasRoomForOneDatabase fails a download while the member has a state.
	hasRoomForOneDatabase bool
	// downloadBlockingName, if set, names the entry of the data directory that leaves a download no space.
	downloadBlockingName string
	// fillingName, if set, names the entry of the data directory that leaves the state no space.
	fillingName string
	client      *simstore.Client
	process     *simscheduler.Process
	log         messageLog
	// opened is the last generation, which may not serve.
	opened *replica.Replica
	// replica is nil unless the member serves.
	replica *replica.Replica
	stop    func()
	// stopError is set if the process has ended because of a contradiction. Unless
	// mayStop is set, that fails the test.
	stopError *datadir.StopError
	mayStop   bool
}

// messageLog collects log output, which Pebble's goroutines write too.
type messageLog struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (l *messageLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(line)
}

func (l *messageLog) countMessages(message string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return strings.Count(l.text.String(), message)
}

// runFixture runs test once for each seed.
func runFixture(t *testing.T, memberCount int, test func(f *fixture)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { runSeed(t, seed, memberCount, test) })
	}
}

func runSeed(t *testing.T, seed uint64, memberCount int, test func(f *fixture)) {
	t.Parallel()
	runSimulation(t, seed, memberCount, test)
}

func runSimulation(t testing.TB, seed uint64, memberCount int, test func(f *fixture)) {
	simulation := simscheduler.New(seed)
	defer simulation.Close()
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		f := &fixture{Simulation: simulation, t: t, ctx: ctx, bucket: simstore.NewBucket(simulation), checkpointInterval: 2 * time.Second, logRetention: logRetention, chunkSize: 256}
		f.initialSettings = identity.InitialSettings
		f.setClusterID(identity.ClusterID)
		for range memberCount {
			f.addMember()
		}
		test(f)
		for _, member := range f.members {
			member.stop()
		}
	}))
}

func (f *fixture) setClusterID(clusterID uint64) {
	f.bucket.Set(cluster.IdentityKey, fmt.Appendf(nil, `{"cluster_id":"%d"}`, clusterID))
}

func (f *fixture) newLogger(member *testMember) *slog.Logger {
	if !*isTracing {
		return slog.New(slog.NewTextHandler(&member.log, nil))
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, f.Now().Round(time.Millisecond))
		}
		return attribute
	}
	output := io.MultiWriter(&member.log, f.t.Output())
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{ReplaceAttr: replaceTime})).With("member", member.name)
}

func (f *fixture) addMember() *testMember {
	member := &testMember{name: fmt.Sprint("member-", len(f.members)), fs: vfs.NewCrashableMem()}
	f.members = append(f.members, member)
	f.startMember(member)
	return member
}

func (f *fixture) startMember(member *testMember) {
	member.process, member.stopError = f.NewProcess(member.name), nil
	member.client = f.bucket.NewClient(member.process)
	config := replica.Config{
		Scheduler: member.process, Store: member.client, Clock: member.client, Directory: dataDirectory, Logger: f.newLogger(member),
		Identity: identity, MemberID: registry.DeriveMemberID(member.name), Deterministic: true,
		Checkpoints: checkpoint.Policy{Interval: f.checkpointInterval, ChunkSize: f.chunkSize, UploadRate: member.uploadRate}, LogRetention: f.logRetention,
		FS: errorfs.Wrap(member.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isFilled := member.fillingName != "" && member.hasFile(member.fillingName) && strings.Contains(operation.Path, "state/")
			if (isFilled || member.isDiskFull.Load()) && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
				return syscall.ENOSPC
			}
			if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "incoming") &&
				(member.hasRoomForOneDatabase && member.hasFile("state") || member.downloadBlockingName != "" && member.hasFile(member.downloadBlockingName)) {
				return syscall.ENOSPC
			}
			return nil
		})),
	}
	config.Identity.InitialSettings, config.Identity.Origin = f.initialSettings, f.origin
	config.Registry = registry.New(registry.Config{
		Scheduler: member.process, Store: member.client, Clock: member.client, Logger: config.Logger,
		ClusterID: identity.ClusterID, Member: registry.Member{ID: config.MemberID, Name: member.name}, LogRetention: f.logRetention,
	})
	ctx, cancel := member.process.WithCancel(f.ctx)
	stopped := f.NewLatch()
	member.stop = func() {
		cancel()
		require.NoError(f.t, stopped.Wait(f.ctx))
	}
	member.process.Go(func() { _ = config.Registry.Run(ctx) })
	member.process.Go(func() {
		err := member.runGeneration(ctx, config)
		for errors.Is(err, replica.ErrRestoreRequired) {
			if err = member.process.Sleep(ctx, restoreDelay); err == nil {
				err = member.runGeneration(ctx, config)
			}
		}
		if !member.mayStop || !errors.As(err, &member.stopError) {
			require.ErrorIs(f.t, err, context.Canceled)
		}
		cancel()
		stopped.Open()
	})
}

func (m *testMember) hasFile(name string) bool {
	_, err := m.fs.Stat(m.fs.PathJoin(dataDirectory, name))
	return err == nil
}

func (m *testMember) runGeneration(ctx context.Context, config replica.Config) error {
	opened, err := replica.Open(ctx, config)
	if err != nil {
		return err
	}
	m.opened = opened
	m.process.Go(func() {
		if opened.WaitReady(ctx) == nil {
			m.replica = opened
		}
	})
	err = opened.Run(ctx)
	m.replica = nil
	return errors.Join(err, opened.Close())
}

func (f *fixture) sleepFor(duration time.Duration) { require.NoError(f.t, f.Sleep(f.ctx, duration)) }

// writeUntil writes new keys through member until condition holds.
func (f *fixture) writeUntil(member *testMember, description string, condition func() bool) {
	for deadline := f.Now() + 5*time.Minute; !condition(); f.sleepFor(100 * time.Millisecond) {
		require.Less(f.t, f.Now(), deadline, "timed out waiting until %s", description)
		if member.replica == nil {
			continue
		}
		// A write with an unknown outcome is repeated with the same key.
		if _, err := member.replica.Propose(f.ctx, newPut(fmt.Sprint("key-", f.writeCount))); err == nil {
			f.writeCount++
		}
	}
}

func (f *fixture) writeFor(member *testMember, duration time.Duration) {
	endTime := f.Now() + duration
	f.writeUntil(member, "the duration has passed", func() bool { return f.Now() >= endTime })
}

func (f *fixture) countRetired() int { return len(f.bucket.ListKeys("retired/")) }

func (f *fixture) writeUntilTruncated(member *testMember) {
	expectedCount := f.countRetired() + 3
	f.writeUntil(member, "the log is truncated", func() bool { return f.countRetired() >= expectedCount })
}

// requireWrites checks that member serves exactly the keys written so far.
func (f *fixture) requireWrites(member *testMember) {
	f.writeUntil(member, "the member serves", func() bool { return member.replica != nil })
	f.writeFor(member, time.Second)
	require.NoError(f.t, member.replica.Barrier(f.ctx))
	require.Equal(f.t, f.writeCount, member.replica.State().Store().Stats().KeyCount)
}

func newPut(key string) command.Command {
	return command.Command{Put: &pb.PutRequest{Key: []byte(key), Value: []byte("value")}}
}
