package state

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

var meteredSeedCount = flag.Uint64("metered-seeds", 12, "number of seeds in TestMeteredApplyDependsOnlyOnTheLog")

const meteredKeyCount = 600

// meteredGenerator draws commands that reach every limit of newMeteredSettings on a small data set.
type meteredGenerator struct{ *commandtest.Generator }

// newMeteredSettings returns limits below their floors, which only initial settings can have.
func (g meteredGenerator) newMeteredSettings() command.Settings {
	settings := command.DefaultSettings()
	settings.HistoryRetention, settings.HistoryBytes = time.Second, g.Int64N(1<<20)
	settings.DeferredDeletionKeys = 2 << g.IntN(7)
	settings.WorkLimits = command.WorkLimits{CommandKeys: 2048 << g.IntN(3), CommandBytes: 256 << 10, EntryKeys: 1024 << g.IntN(5), EntryBytes: 128 << 10}
	return settings
}

func formatMeteredKey(index int) []byte { return fmt.Appendf(nil, "%04d", index) }

func (g meteredGenerator) drawKeys() (key, end []byte) {
	first := g.IntN(meteredKeyCount)
	if g.IntN(4) != 0 {
		end = formatMeteredKey(first + meteredKeyCount>>g.IntN(8))
	}
	return formatMeteredKey(first), end
}

func (g meteredGenerator) drawLease() int64 { return 1 + g.Int64N(3) }

func (g meteredGenerator) drawPut(index int, lease int64) *pb.PutRequest {
	request := &pb.PutRequest{Key: formatMeteredKey(index), Lease: lease, PrevKv: g.IntN(4) == 0}
	if g.IntN(20) == 0 {
		request.Value = make([]byte, 32<<10>>g.IntN(8))
	}
	return request
}

func (g meteredGenerator) drawTxn(depth int) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for range g.IntN(2) * g.IntN(12) {
		compare := &pb.Compare{Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: g.Revision + 1}}
		if g.IntN(8) == 0 {
			compare = &pb.Compare{Target: pb.Compare_VALUE, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Value{Value: []byte("z")}}
		}
		if compare.Key, compare.RangeEnd = g.drawKeys(); g.IntN(2) == 0 {
			compare.Key, compare.RangeEnd = []byte("0"), []byte("1")
		}
		request.Compare = append(request.Compare, compare)
	}
	for range g.IntN(6) {
		var operation any
		switch key, end := g.drawKeys(); g.IntN(6 + depth) {
		case 0:
			operation = &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: g.IntN(2) == 0}
		case 1:
			operation = &pb.PutRequest{Key: key, IgnoreValue: true, IgnoreLease: g.IntN(2) == 0}
		case 2, 3:
			operation = g.drawPut(g.IntN(meteredKeyCount), g.drawLease()*g.Int64N(2))
		case 4, 5:
			read := g.DrawRange()
			read.Key, read.RangeEnd, operation = key, end, read
		default:
			operation = g.drawTxn(depth - 1)
		}
		request.Success = append(request.Success, commandtest.NewOperations(operation)...)
	}
	return request
}

func (g meteredGenerator) drawCommand() (c command.Command) {
	c.Identity.User = []string{"root", "root", "lower", "upper"}[g.IntN(4)]
	if g.IntN(2) == 0 {
		c.RequestID = []string{fmt.Sprint(g.Uint64()), commandtest.FormatUUIDv7(g.LogTime-g.Int64N(600_000)>>g.IntN(16), g.Uint64N(1<<48))}[g.IntN(2)]
	}
	switch choice := g.IntN(40); {
	case choice < 10:
		c.Txn = &pb.TxnRequest{}
		first, stride, lease := g.IntN(meteredKeyCount), 1+g.IntN(3), g.drawLease()*min(g.Int64N(4), 1)
		for index := range g.IntN(command.MaxTxnOperations) >> g.IntN(3) {
			c.Txn.Success = append(c.Txn.Success, commandtest.NewOperations(g.drawPut(first+index*stride, lease))...)
		}
	case choice < 20:
		c.Txn = g.drawTxn(1)
	case choice < 22:
		c.DeleteRange = &pb.DeleteRangeRequest{PrevKv: g.IntN(2) == 0}
		c.DeleteRange.Key, c.DeleteRange.RangeEnd = g.drawKeys()
	case choice < 25:
		c.Put = g.drawPut(g.IntN(meteredKeyCount), g.drawLease())
	case choice < 31:
		c.LeaseGrant = &pb.LeaseGrantRequest{ID: g.drawLease(), TTL: 60}
	case choice < 33:
		c.LeaseRevoke = &pb.LeaseRevokeRequest{ID: g.drawLease()}
	case choice < 35:
		c.LeaseRenew = &pb.LeaseKeepAliveRequest{ID: g.drawLease()}
	case choice < 36:
		c.LeaseExpire = &command.LeaseExpire{Position: g.Position, LogTime: g.LogTime, IDs: []int64{g.drawLease(), g.drawLease()}}
	case choice < 37:
		c.Compact = &pb.CompactionRequest{Revision: max(g.Revision-g.Int64N(20), 1)}
	case choice < 38:
		c.Withdrawal = &command.Withdrawal{Key: formatMeteredKey(g.IntN(meteredKeyCount)), CreateRevision: g.Revision - g.Int64N(3), Version: 1}
	default:
		c.DeletionStep = &command.DeletionStep{}
	}
	return c
}

// listAuthSetup enables authentication with users "lower" and "upper", who may each write half of the keys.
func listAuthSetup() (commands []command.Command) {
	operations := []auth.Operation{{Kind: auth.UserAdd, User: "root"}, {Kind: auth.UserGrantRole, User: "root", Role: "root"}}
	for index, name := range []string{"lower", "upper"} {
		keys := keyrange.Range{Key: formatMeteredKey(index * meteredKeyCount / 2), End: formatMeteredKey((1 + 9*index) * meteredKeyCount / 2)}
		operations = append(operations, auth.Operation{Kind: auth.UserAdd, User: name}, auth.Operation{Kind: auth.RoleAdd, Role: name},
			auth.Operation{Kind: auth.UserGrantRole, User: name, Role: name},
			auth.Operation{Kind: auth.RoleGrantPermission, Role: name, Permission: auth.Permission{Type: authpb.Permission_READWRITE, Range: keys}})
	}
	for _, operation := range append(operations, auth.Operation{Kind: auth.Enable, Secret: []byte("key")}) {
		commands = append(commands, command.Command{Auth: &operation})
	}
	return commands
}

// newSettingsHarness has the small buckets and buffers of simulation if isDeterministic is set, and otherwise those of production.
func newSettingsHarness(t testing.TB, settings command.Settings, isDeterministic bool) *harness {
	machine, err := Open(Options{
		ClusterID: 1, Directory: "state", FS: vfs.NewMem(), Deterministic: isDeterministic, CacheSize: 8 << 20, InitialSettings: settings,
		bucketLimits: bucketLimits{resident: 400, full: 16, entryLoad: 40},
	})
	require.NoError(t, err)
	h := &harness{Machine: machine, t: t, now: startTime}
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

// meteredEntry is an entry with what the proposer had after it.
type meteredEntry struct {
	Entry
	hash uint64
	work work
}

// generateMeteredLog also proposes deferred commands again, with a proof if they need one, and retries others.
func generateMeteredLog(h *harness, g meteredGenerator) (entries []meteredEntry) {
	var commands, history []command.Command
	if g.IntN(2) == 0 {
		commands = listAuthSetup()
	}
	for range 200 {
		h.now += g.Int64N(4000) >> g.IntN(12)
		g.Position, g.LogTime, g.Revision = h.Position(), max(h.LogTime(), startTime), h.Revision()
		for range g.IntN(10) {
			if history = append(history, g.drawCommand()); g.IntN(8) == 0 {
				commands = append(commands, history[max(len(history)-1-g.IntN(40), 0)])
			}
			commands = append(commands, history[len(history)-1])
		}
		batch := Batch{Incarnation: 1, Sequence: h.Position(), ExpiresAt: math.MaxInt64, Commands: commands, NeedsResults: true}
		results := h.applyBatches(batch)[0].Results
		entries = append(entries, meteredEntry{Entry{Position: h.Position(), Timestamp: h.now, Batches: []Batch{batch}}, h.Hash(), h.applier.meter.entry})
		commands = nil
		for index, c := range batch.Commands {
			if errors.Is(results[index].Err, ErrProofRequired) {
				var err error
				c.CompareProof, err = h.ProveCompares(h.t.Context(), c.Txn, nil)
				require.NoError(h.t, err)
			}
			if results[index].NeedsProposal() && len(commands) < 4 {
				commands = append(commands, c)
			}
		}
	}
	return entries
}

// The members differ in who proposed, the entries in one call of Apply, restarts, caches and the buckets of the count tree.
func TestMeteredApplyDependsOnlyOnTheLog(t *testing.T) {
	for seed := range *meteredSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := meteredGenerator{commandtest.NewGenerator(seed)}
			settings := g.newMeteredSettings()
			origin := newSettingsHarness(t, settings, seed%2 == 0)
			log := generateMeteredLog(origin, g)
			for _, isDeterministic := range []bool{false, true} {
				follower := newSettingsHarness(t, settings, isDeterministic)
				for rest := log; len(rest) > 0; {
					var entries []Entry
					for _, logged := range rest[:min(1+g.IntN(30)>>g.IntN(4), len(rest))] {
						logged.Batches = slices.Clone(logged.Batches)
						logged.Batches[0].NeedsResults = g.IntN(4) == 0
						entries = append(entries, logged.Entry)
					}
					follower.applier.responses.indexLimit = g.IntN(200)
					follower.SetEventLimit(1 << g.IntN(24))
					applied, err := follower.Apply(entries)
					require.NoError(t, err)
					for index, hash := range applied.Hashes {
						require.Equal(t, rest[index].hash, hash, "position %d of a call from position %d", rest[index].Position, rest[0].Position)
					}
					require.Equal(t, rest[len(entries)-1].work, follower.applier.meter.entry, "work at position %d", follower.Position())
					if rest = rest[len(entries):]; g.IntN(5) == 0 {
						follower.restart()
					}
				}
				require.Equal(t, origin.dumpState(), follower.dumpState())
			}
		})
	}
}
