package lock

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// fixture is a Service that can only read. Package api tests whole calls.
type fixture struct {
	*Service
	t      *testing.T
	server *readServer
}

type readServer struct {
	Server
	machine          *state.Machine
	reservationCount int
}

func (s *readServer) ReadRange(ctx context.Context, request *pb.RangeRequest, read RangeReader) (*pb.RangeResponse, error) {
	s.reservationCount++
	return read(s.machine, ctx, auth.Identity{}, request, 0)
}

func (*readServer) NewHeader(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: revision}
}

func newFixture(t *testing.T) fixture {
	machine := testassert.RequireOK(state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: "state", FS: vfs.NewMem(), CacheSize: 64 << 20}))(t)
	// The timeout only turns a hang into a failure.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	server := &readServer{machine: machine}
	config := Config{Server: server, State: machine, Hub: watch.NewHub(machine.Store(), watch.Options{}), Tasks: new(sync.WaitGroup), DrainCtx: ctx}
	t.Cleanup(func() {
		cancel()
		config.Tasks.Wait()
		config.Hub.Close()
		require.NoError(t, machine.Close())
	})
	return fixture{NewService(config), t, server}
}

func (f fixture) putKey(key string) {
	position := f.config.State.Position() + 1
	batch := state.Batch{Sequence: position, Commands: []command.Command{{Put: commandtest.NewPut(key, "", 0)}}}
	f.config.Hub.Publish(testassert.RequireOK(f.config.State.Apply([]state.Entry{{Position: position, Batches: []state.Batch{batch}}}))(f.t).Events)
}

func TestCandidateQueueKnowsOldestOrSaysSo(t *testing.T) {
	const maxBytes = 4 * candidateOverhead
	random, queue, model := rand.New(rand.NewPCG(1, 0)), newCandidateQueue(maxBytes), map[string]candidate{}
	for revision := range int64(5000) {
		key := fmt.Sprint(random.IntN(12))
		if _, found := model[key]; found {
			delete(model, key)
			queue.removeKey(key)
		} else {
			model[key] = candidate{1 + revision/3, key}
			queue.addCandidate(model[key])
		}
		if _, isKnown := queue.getOldest(); !isKnown {
			queue = newCandidateQueue(maxBytes)
			for _, key := range slices.Sorted(maps.Keys(model)) {
				queue.addCandidate(model[key])
			}
		}
		var expected candidate
		for _, other := range model {
			if expected == (candidate{}) || other.isOlderThan(expected) {
				expected = other
			}
		}
		oldest, _ := queue.getOldest()
		require.Equal(t, expected, oldest)
		require.LessOrEqual(t, queue.usedBytes, maxBytes)
	}
}

func TestScanWakesWaiterWhoseKeyIsGone(t *testing.T) {
	f := newFixture(t)
	f.putKey("lock/1")
	tracker := f.acquireTracker(getCandidateRange([]byte("lock")))
	defer f.releaseTracker(tracker)
	withoutWaiter, revision, err := f.scanCandidates(t.Context(), tracker.keys)
	require.NoError(t, err)
	f.putKey("lock/2")
	ctx := f.config.DrainCtx
	waiting := make(chan error, 1)
	go func() { waiting <- tracker.waitForTurn(ctx, candidate{revision + 1, "lock/2"}) }()
	testassert.WaitUntil(t, "the tracker has settled", func() bool {
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		return tracker.waiters.Len() == 1
	})
	tracker.replaceQueue(withoutWaiter, revision+2)
	require.NoError(t, <-waiting)
}

func TestTrackersOfNestedNamesShareTheirMemory(t *testing.T) {
	f, prefix := newFixture(t), strings.Repeat("a/", 4000)
	for index := range 500 {
		f.putKey(fmt.Sprint(prefix, index))
	}
	var trackers []*candidateTracker
	keyBytes := 0
	for depth := range 20 {
		tracker := f.acquireTracker(getCandidateRange([]byte(prefix[:2*depth+1])))
		require.Equal(t, prefix+"0", testassert.RequireOK(tracker.findOwner(t.Context(), 0))(t).key)
		trackers, keyBytes = append(trackers, tracker), keyBytes+tracker.countCandidates()*len(prefix)
	}
	require.Less(t, keyBytes, 40<<20)
	for _, tracker := range trackers {
		tracker.stop()
	}
	testassert.WaitUntil(t, "the tracker has settled", func() bool { return f.candidates.queueBytes.Load() == 0 })
}

// A tracker that lags names a deleted leader, so the call reads twice. Its client's share may fit only one read.
func TestLeaderCallNeedsOneReservation(t *testing.T) {
	f := newFixture(t)
	f.putKey("election/present")
	tracker := &candidateTracker{keys: getCandidateRange([]byte("election")), revision: 1, successions: []succession{{1, candidate{1, "election/deleted"}}}}
	require.Equal(t, "election/present", string(testassert.RequireOK(f.readLeader(t.Context(), tracker, 0))(t).Kv.Key))
	require.Equal(t, 1, f.server.reservationCount)
}

func TestLastListOfLockAttemptsNamesThePut(t *testing.T) {
	first, second := commandtest.FormatUUIDv7(1, 1), commandtest.FormatUUIDv7(1, 2)
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(AttemptsKey, first, AttemptsKey, second))
	require.Equal(t, second, testassert.RequireOK(parseAttempts(ctx, ""))(t).PutID)
}
