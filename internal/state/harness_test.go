package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

const startTime = 1_800_000_000_000

var (
	anonymous auth.Identity

	newPut    = commandtest.NewPut
	newDelete = commandtest.NewDelete
	newRange  = commandtest.NewRange
	newTxn    = commandtest.NewTxn
)

// harness is a Machine in memory, with a log that has one batch per entry.
type harness struct {
	*Machine
	t testing.TB
	// now is the true time. The store's date and the host's are storeError and hostError ahead of it.
	now                   int64
	storeError, hostError time.Duration
	// tickTime is now at the last tick of the age clock.
	tickTime int64
	// applied is the result of the last entry.
	applied Applied
	// keepsDeferred leaves deferred responses unread.
	keepsDeferred bool
}

// newHarness runs the newest feature version.
func newHarness(t testing.TB) *harness { return newHarnessAtVersion(t, command.FeatureVersion) }

func newHarnessAtVersion(t testing.TB, featureVersion uint64) *harness {
	machine, err := Open(Options{ClusterID: 1, InitialSettings: commandtest.NewSettings(featureVersion), Directory: "state", FS: vfs.NewMem(), Deterministic: true})
	require.NoError(t, err)
	h := &harness{Machine: machine, t: t, now: startTime}
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

func (h *harness) restart() {
	require.NoError(h.t, h.Flush())
	require.NoError(h.t, h.Close())
	var err error
	h.Machine, err = Open(h.options)
	require.NoError(h.t, err)
}

func (h *harness) applyBatches(batches ...Batch) []Outcome {
	h.t.Helper()
	var err error
	h.applied, err = h.Apply([]Entry{{Position: h.Position() + 1, Timestamp: h.getStoreDate(), Batches: batches}})
	require.NoError(h.t, err)
	for _, outcome := range h.applied.Outcomes {
		for index, result := range outcome.Results {
			if !h.keepsDeferred {
				outcome.Results[index] = h.readResult(result)
			}
		}
	}
	return h.applied.Outcomes
}

// readResult reads the response of result if it is deferred.
func (h *harness) readResult(result Result) Result {
	if result.Deferred == nil {
		return result
	}
	defer result.Deferred.Release()
	response, err := h.ReadResponse(h.t.Context(), result.Deferred, 0)
	return Result{Response: response, Err: err}
}

func (h *harness) getStoreDate() int64 { return h.now + h.storeError.Milliseconds() }

// advanceTime applies an entry that changes no data after duration.
func (h *harness) advanceTime(duration time.Duration) {
	if h.now += duration.Milliseconds(); h.AcceptsClockReadings() {
		h.applyCommand(command.Command{LeaseExpire: &command.LeaseExpire{}})
	} else {
		h.applyBatches()
	}
}

// newTick returns a reading with the time since the previous call.
func (h *harness) newTick() *command.ClockReading {
	elapsedMillis := max(h.now-cmp.Or(h.tickTime, h.now), 0)
	h.tickTime = h.now
	return &command.ClockReading{
		Position: h.Position(), StoreDate: h.getStoreDate(), HostDate: h.now + h.hostError.Milliseconds(), IsTick: true, ElapsedMillis: elapsedMillis,
	}
}

func (h *harness) applyCommands(commands ...command.Command) []Result {
	h.t.Helper()
	if len(commands) > 0 && commands[0].Clocks == nil && h.AcceptsClockReadings() {
		commands = slices.Clone(commands)
		commands[0].Clocks = h.newTick()
	}
	return h.applyBatches(Batch{Incarnation: 1, Sequence: h.Position(), ExpiresAt: math.MaxInt64, Commands: commands, NeedsResults: true})[0].Results
}

func (h *harness) applyCommand(c command.Command) Result { return h.applyCommands(c)[0] }

// requireApplied applies commands in one entry and requires each to succeed.
func (h *harness) requireApplied(commands ...command.Command) {
	h.t.Helper()
	for i, result := range h.applyCommands(commands...) {
		require.NoError(h.t, result.Err, "command %d", i)
	}
}

func (h *harness) applyTxn(request *pb.TxnRequest) *pb.TxnResponse {
	h.t.Helper()
	result := h.applyCommand(command.Command{Txn: request})
	require.NoError(h.t, result.Err)
	return result.Response.(*pb.TxnResponse)
}

// listKeys returns "key=value" for every key.
func (h *harness) listKeys() []string {
	h.t.Helper()
	response, err := h.Range(auth.Identity{User: "root"}, newRange("\x00", "\x00"), 0)
	require.NoError(h.t, err)
	return formatKeyValues(response.Kvs)
}

func formatKeyValues(keyValues []*mvccpb.KeyValue) []string {
	var formatted []string
	for _, keyValue := range keyValues {
		formatted = append(formatted, fmt.Sprintf("%s=%s", keyValue.Key, keyValue.Value))
	}
	return formatted
}

// listEvents returns "TYPE key@revision" for each event of the last entry.
func (h *harness) listEvents() []string {
	var formatted []string
	for _, event := range h.applied.Events {
		formatted = append(formatted, fmt.Sprintf("%v %s@%d", event.Type, event.Kv.Key, event.Kv.ModRevision))
	}
	return formatted
}

func newPutCommand(key, value string, lease int64) command.Command {
	return command.Command{Put: newPut(key, value, lease)}
}

func newGrantCommand(id int64) command.Command {
	return command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: 60}}
}

func newRevokeCommand(id int64) command.Command {
	return command.Command{LeaseRevoke: &pb.LeaseRevokeRequest{ID: id}}
}

func (h *harness) updateSettings(update func(*command.Settings)) {
	settings := h.Settings()
	update(&settings)
	h.requireApplied(command.Command{Settings: &settings})
}
