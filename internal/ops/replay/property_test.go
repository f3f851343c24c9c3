package replay_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const entryCount = 40

var seedCount = flag.Uint64("seeds", 6, "the number of random histories")

// randomHistory is a log of random commands, and what reads returned while it was applied.
type randomHistory struct {
	*fixture
	generator *commandtest.Generator
	// commands is indexed by the port of each one's ClientAddress.
	commands []command.Command
	// reads is indexed by revision, and entryEnds holds the time and the revision after each entry.
	reads     map[int64]map[string]*mvccpb.KeyValue
	entryEnds []replay.Point
	// deferredRevisions are those of deferred deletions.
	deferredRevisions []int64
}

func (h *randomHistory) drawCommand() (c command.Command) {
	g := h.generator
	switch choice := g.IntN(20); {
	case choice < 6:
		c.Put = commandtest.NewPut(string(rune('a'+g.IntN(8))), "", g.Int64N(4)*g.Int64N(2))
	case choice < 7:
		c.LeaseGrant = &pb.LeaseGrantRequest{ID: 1 + g.Int64N(3), TTL: 60}
	case choice < 8 && g.IntN(2) == 0:
		c.LeaseExpire = &command.LeaseExpire{Position: g.Position, LogTime: g.LogTime, IDs: []int64{1, 2, 3}}
	case choice < 8:
		c.Compact = &pb.CompactionRequest{Revision: g.Revision + g.Int64N(6)} // It may name a revision of its own entry.
	default:
		// The omitted kinds would make most later commands fail.
		for c = g.DrawCommand(); c.Settings != nil || c.Alarm != nil || c.TimeCorrection != nil; {
			c = g.DrawCommand()
		}
	}
	if c.Put != nil && !c.Put.IgnoreValue {
		c.Put.Value = fmt.Append(nil, len(h.commands))
	}
	c.ClientAddress = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(len(h.commands)))
	h.commands = append(h.commands, c)
	return c
}

func newRandomHistory(t *testing.T, seed uint64) *randomHistory {
	settings := command.DefaultSettings()
	settings.DeferredDeletionKeys, settings.HistoryBytes, settings.HistoryRetention = 2, 500, 5*time.Second
	settings.FeatureVersion = []uint64{command.FeatureVersion, command.FeatureVersion, command.FeatureDeferredDeletion}[seed%3]
	h := &randomHistory{fixture: newFixture(t, settings), generator: commandtest.NewGenerator(seed), reads: map[int64]map[string]*mvccpb.KeyValue{1: {}}}
	g := h.generator
	var earlierBatches []logformat.Batch
	for index, checkpointIndex := 0, g.IntN(entryCount); index < entryCount || len(h.deferredRevisions) == 0; index++ {
		g.Position, g.LogTime, g.Revision = h.reference.Position(), h.reference.LogTime(), h.reference.Revision()
		// The first is a barrier token. A repeated batch is a duplicate or has expired.
		batches := []logformat.Batch{{}}
		for range g.IntN(4) {
			commands := make([]command.Command, 1+g.IntN(12))
			for index := range commands {
				commands[index] = h.drawCommand()
			}
			earlierBatches = append(earlierBatches, h.newBatch(commands...))
			batches = append(batches, earlierBatches[len(earlierBatches)-1], earlierBatches[g.IntN(len(earlierBatches))])
		}
		for _, event := range h.appendEntry(batches...).Events {
			if event.RangeEnd != nil {
				h.deferredRevisions = append(h.deferredRevisions, event.Kv.ModRevision)
			}
		}
		for revision := g.Revision + 1; revision <= h.reference.Revision(); revision++ {
			h.reads[revision] = readKeys(t, h.reference, revision)
		}
		h.entryEnds = append(h.entryEnds, replay.Point{Revision: h.reference.Revision(), Time: h.now})
		if index == checkpointIndex {
			h.uploadCheckpoint()
		}
	}
	require.Positive(t, h.reference.Store().Stats().CompactedRevision)
	return h
}

func runRandomHistories(t *testing.T, test func(t *testing.T, h *randomHistory)) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			test(t, newRandomHistory(t, seed))
		})
	}
}

// requireContents checks what a restore of point would load, and passes it to use, if set.
func requireContents(t *testing.T, source *replay.Source, point replay.Point, expected map[string]*mvccpb.KeyValue, use func(state.Contents)) {
	replayed := testassert.RequireOK(source.Open(t.Context(), t.TempDir(), point))(t)
	defer func() { require.NoError(t, replayed.Close()) }()
	contents := testassert.RequireOK(replayed.ExportContents())(t)
	defer contents.Close()
	actual := map[string]string{}
	require.NoError(t, contents.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
		actual[string(keyValue.Key)] = formatKey(keyValue)
		if keyValue.Lease != 0 {
			assert.Contains(t, contents.GetSummary().LeaseTTLs, keyValue.Lease, "%v", point)
		}
		return nil
	}))
	require.Equal(t, formatKeys(expected), actual, "%v", point)
	if use != nil {
		use(contents)
	}
}

func TestRestoreAtRevisionEqualsReadAtRevision(t *testing.T) {
	runRandomHistories(t, func(t *testing.T, h *randomHistory) {
		g := h.generator
		revisions := []int64{1, h.reference.Revision()}
		for range 8 {
			revisions = append(revisions, 1+g.Int64N(h.reference.Revision()))
		}
		// A revision that another follows in the same command is the hardest to stop at.
		for _, origins := range listOrigins(h.reference) {
			indexes := testassert.RequireOK(origins.ListCommands())(t)
			for offset := 1; offset < len(indexes); offset++ {
				if indexes[offset] == indexes[offset-1] {
					revisions = append(revisions, origins.BaseRevision+int64(offset))
				}
			}
		}
		for _, revision := range revisions {
			requireContents(t, h.Source, replay.Point{Revision: revision}, h.reads[revision], nil)
		}
		end := h.entryEnds[g.IntN(entryCount)]
		requireContents(t, h.Source, replay.Point{Time: end.Time.Add(time.Duration(g.IntN(1000)) * time.Millisecond)}, h.reads[end.Revision], nil)
		requireContents(t, h.Source, replay.Point{}, h.reads[h.reference.Revision()], nil)

		revision, target := h.deferredRevisions[g.IntN(len(h.deferredRevisions))], h.server.Open(t, "s3://tailrace/target")
		require.NoError(t, cluster.CheckVacant(t.Context(), target))
		requireContents(t, h.Source, replay.Point{Revision: revision}, h.reads[revision], func(contents state.Contents) {
			identity := testassert.RequireOK(cluster.NewIdentity(segmentSize))(t)
			testassert.RequireOK(migrate.Load(t.Context(), migrate.Options{Store: target, Identity: identity, Directory: t.TempDir(), Logger: logger}, contents))(t)
		})
		requireContents(t, testassert.RequireOK(replay.OpenSource(t.Context(), target, target, mirror.Options{}, logger))(t), replay.Point{}, h.reads[revision], nil)
	})
}

func listOrigins(machine *state.Machine) []state.Origins {
	origins, _ := machine.ListOrigins(0, 0, math.MaxInt)
	return origins
}

func TestHistoryExplainsEveryRevision(t *testing.T) {
	runRandomHistories(t, func(t *testing.T, h *randomHistory) {
		start, keys := h.entryEnds[h.generator.IntN(entryCount/2)], keyrange.Range{Key: []byte("b"), End: []byte("g")}
		changes := map[int64][]history.Change{}
		require.NoError(t, history.ListFromBucket(t.Context(), h.Source, t.TempDir(), history.Query{
			Filter: replay.Filter{Keys: keys, Since: start.Time}, IncludesValues: true,
			Visit: func(change history.Change) error {
				changes[change.Revision] = append(changes[change.Revision], change)
				return nil
			},
		}))
		require.Greater(t, slices.Min(slices.Collect(maps.Keys(changes))), start.Revision)
		selectValues := func(revision int64) map[string]string {
			values := map[string]string{}
			for key, keyValue := range h.reads[revision] {
				if keys.Contains(keyValue.Key) {
					values[key] = fmt.Sprintf("%s %d %d", keyValue.Value, keyValue.Lease, keyValue.ModRevision)
				}
			}
			return values
		}
		values := selectValues(start.Revision)
		for revision := start.Revision + 1; revision <= h.reference.Revision(); revision++ {
			for _, change := range changes[revision] {
				origin := h.commands[change.Address.Port()]
				require.Equal(t, origin.Kind().String(), change.Command)
				require.Equal(t, origin.Identity.User, change.User)
				require.Equal(t, h.entryEnds[change.Position-1].Time.UTC(), change.Time)
				if origin.Put != nil && !origin.Put.IgnoreValue {
					require.Equal(t, origin.Put.Value, change.Value)
				}
				if change.Operation == "put" {
					values[string(change.Key)] = fmt.Sprintf("%s %d %d", change.Value, change.Lease, revision)
				} else {
					require.Contains(t, values, string(change.Key))
					delete(values, string(change.Key))
				}
			}
			require.Equal(t, selectValues(revision), values, "revision %d", revision)
		}
	})
}
