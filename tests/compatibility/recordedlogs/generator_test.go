package recordedlogs_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// bulkGroupSize is the number of keys that one transaction writes below "m/".
const bulkGroupSize = 128

// generator draws one log. Each log has its own mix, because a uniform one reaches no limit.
type generator struct {
	*commandtest.Generator
	machine *state.Machine

	initialVersion, finalVersion uint64
	quotaBytes                   int64
	deferredDeletionKeys         uint32
	maxValueBytes                int
	bulkGroupCount               int
	bulkLeaseID                  int64
	maxStepMillis                int64
	hasAuth, hasAlarms           bool
	hasDateJumps, hasPrefixQuota bool
	hasManyRecords               bool

	timestamp int64
	sequence  uint64
	// requests are the earlier commands with a request ID.
	requests []command.Command
	// queued commands go into the next entry.
	queued []command.Command
}

func chooseOne[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func newGenerator(finalVersion, seed uint64) *generator {
	g := &generator{Generator: commandtest.NewGenerator(finalVersion<<32 | seed), finalVersion: finalVersion, timestamp: 1_800_000_000_000}
	g.initialVersion = chooseOne(g, finalVersion, 1+g.Uint64N(finalVersion))
	g.maxValueBytes, g.bulkGroupCount = chooseOne(g, 100, 2000, 20_000, 1_400_000), chooseOne(g, 0, 0, 2, 40)
	g.quotaBytes = chooseOne(g, 1<<30, int64(g.maxValueBytes)*40+20_000, int64(g.maxValueBytes)*10+200_000)
	g.deferredDeletionKeys, g.bulkLeaseID = chooseOne[uint32](g, 0, 2, 40), chooseOne[int64](g, 0, 100)
	g.maxStepMillis = chooseOne[int64](g, 3, 300, 20_000)
	g.hasAuth, g.hasAlarms, g.hasDateJumps = g.IntN(2) == 0, g.IntN(3) == 0, g.IntN(2) == 0
	g.hasPrefixQuota, g.hasManyRecords = g.IntN(2) == 0, g.IntN(3) == 0
	if g.hasAuth {
		g.queued = listAuthSetup()
	}
	return g
}

// listAuthSetup gives alice and bob a part of the keys each.
func listAuthSetup() (commands []command.Command) {
	for _, user := range []struct{ name, key, end string }{{"root", "a", "b"}, {"alice", "a", "e"}, {"bob", "b", "c"}} {
		permission := auth.Permission{Type: authpb.Permission_READWRITE, Range: keyrange.Range{Key: []byte(user.key), End: []byte(user.end)}}
		for _, kind := range []auth.OperationKind{auth.UserAdd, auth.RoleAdd, auth.UserGrantRole, auth.RoleGrantPermission, auth.Enable} {
			operation := &auth.Operation{Kind: kind, User: user.name, Role: user.name, Secret: []byte("secret"), Permission: permission}
			commands = append(commands, command.Command{Identity: auth.Identity{User: "root"}, Auth: operation})
		}
	}
	return commands
}

func (g *generator) drawSettings(version uint64) *command.Settings {
	settings := &command.Settings{
		FeatureVersion: version, AutoCompaction: g.IntN(5) != 0, HistoryRetention: chooseOne(g, time.Second, time.Minute, time.Hour),
		HistoryBytes: chooseOne(g, 2000, g.quotaBytes/8, g.quotaBytes), QuotaBytes: g.quotaBytes,
	}
	if version >= 2 {
		settings.DeferredDeletionKeys = g.deferredDeletionKeys
	}
	if version >= 3 {
		settings.WorkLimits = chooseOne(g, command.WorkLimits{}, command.GetMinWorkLimits())
		if g.hasPrefixQuota {
			settings.PrefixQuotas = settings.PrefixQuotas.Update(map[string]int64{"a": int64(g.maxValueBytes) * 4, "m/00": 30_000})
		}
	}
	if version >= 5 {
		settings.ClusterName, settings.OperatorRole = chooseOne(g, "", "dispatch"), chooseOne(g, "", "alice")
	}
	return settings
}

func (g *generator) drawEntry(t *testing.T) recordedEntry {
	g.Position, g.LogTime, g.Revision = g.machine.Position(), g.machine.Date(), g.machine.Revision()
	version := g.machine.Settings().FeatureVersion
	g.advanceDate(version)
	if scheduled := g.initialVersion + g.Position*(g.finalVersion-g.initialVersion+1)/entryCount; scheduled > version {
		g.queued = append(g.queued, command.Command{Settings: g.drawSettings(scheduled)})
	}
	if group := int(g.Position) % (entryCount / 3); group < g.bulkGroupCount {
		g.queueBulkGroup(group)
	}
	entry := recordedEntry{Timestamp: g.timestamp, PendingCount: min(g.Uint64N(3), g.Position)}
	for range 1 + g.IntN(2) {
		commands := g.queued
		g.queued = nil
		for range g.IntN(chooseOne(g, 2, 6, 12)) {
			if drawn := g.drawCommand(t, version); g.isAllowed(drawn, version) {
				commands = append(commands, drawn)
			}
		}
		g.sequence += min(g.Uint64N(50), 1) // A few batches are duplicates.
		batch := recordedBatch{Incarnation: 1 + g.sequence%3, Sequence: g.sequence, ExpiresAt: g.machine.GetLogTime(g.timestamp) - 1000 + g.Int64N(60)*1000}
		for _, drawn := range commands {
			batch.Commands = append(batch.Commands, command.Encode(drawn))
		}
		entry.Batches = append(entry.Batches, batch)
	}
	return entry
}

func (g *generator) advanceDate(version uint64) {
	g.timestamp += g.Int64N(g.maxStepMillis)
	if g.hasDateJumps && g.IntN(25) == 0 {
		g.timestamp += chooseOne[int64](g, -1, 1) * chooseOne(g, time.Minute, 20*time.Minute, 3*time.Hour).Milliseconds()
	}
	if version >= 3 && g.machine.Date() > g.timestamp && g.IntN(5) == 0 {
		g.queued = append(g.queued, command.Command{TimeCorrection: &command.TimeCorrection{Offset: g.machine.LogTime() - g.timestamp, AheadSince: g.timestamp}})
	}
}

func formatBulkKey(index int) string { return fmt.Sprintf("m/%04d", index) }

func (g *generator) queueBulkGroup(group int) {
	var puts []any
	for index := range bulkGroupSize {
		puts = append(puts, commandtest.NewPut(formatBulkKey(group*bulkGroupSize+index), "", g.bulkLeaseID))
	}
	root := auth.Identity{User: "root"}
	g.queued = append(g.queued,
		command.Command{Identity: root, LeaseGrant: &pb.LeaseGrantRequest{ID: g.bulkLeaseID, TTL: 60}},
		command.Command{Identity: root, Txn: commandtest.NewTxn(puts...)})
}

// isAllowed excludes what no member proposes at version, and most of what would undo the log's mix.
func (g *generator) isAllowed(c command.Command, version uint64) bool {
	switch {
	case c.DeletionStep != nil:
		return version >= 2
	case c.Withdrawal != nil:
		return version >= 3
	case c.TimeCorrection != nil:
		return version >= 3 && g.hasDateJumps
	case c.Alarm != nil:
		return c.Alarm.Action != pb.AlarmRequest_ACTIVATE || g.hasAlarms && c.Alarm.Alarm == pb.AlarmType_NOSPACE
	}
	return true
}

func (g *generator) drawCommand(t *testing.T, version uint64) command.Command {
	if len(g.requests) > 0 && g.IntN(6) == 0 {
		return g.requests[len(g.requests)-1-g.IntN(min(len(g.requests), chooseOne(g, 10, 1000)))]
	}
	c := g.DrawCommand()
	g.protectBulkKeys(c.DeleteRange, c.Txn)
	if g.IntN(2) == 0 {
		drawn := c
		c = g.drawCostlyCommand(t, version)
		c.Identity, c.RequestID = drawn.Identity, drawn.RequestID
	}
	if g.hasManyRecords || g.IntN(4) == 0 {
		c.RequestID = chooseOne(g, fmt.Sprint("id-", len(g.requests)), commandtest.FormatUUIDv7(g.timestamp, uint64(len(g.requests))))
	}
	if c.Settings != nil {
		c.Settings, c.ExpectedSettings = g.drawSettings(version), chooseOne(g, command.Settings{}, g.machine.Settings())
	}
	if version >= 3 {
		c.ClientAddress = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(g.IntN(2))}), uint16(g.IntN(2)))
	}
	if version >= 4 {
		g.addAnnotations(&c)
	}
	if version >= 5 && g.IntN(3) == 0 {
		c.Clocks = g.drawClockReading()
	}
	if c.RequestID != "" && c.Kind().IsFromClient() {
		g.requests = append(g.requests, c)
	}
	return c
}

// protectBulkKeys bounds the unbounded deletions, which would keep the keys below "m/" from accumulating.
func (g *generator) protectBulkKeys(deletion *pb.DeleteRangeRequest, txn *pb.TxnRequest) {
	if g.bulkGroupCount > 0 && string(deletion.GetRangeEnd()) == "\x00" {
		deletion.RangeEnd = []byte("m")
	}
	for _, branch := range [][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for _, operation := range branch {
			g.protectBulkKeys(operation.GetRequestDeleteRange(), operation.GetRequestTxn())
		}
	}
}

func (g *generator) addAnnotations(c *command.Command) {
	if c.Auth != nil {
		c.Annotations.HostDate = g.timestamp + chooseOne[int64](g, -120_000, 0, 120_000)
	}
	switch g.IntN(40) {
	case 0:
		c.DelayMillis = g.Int64N(60) * 1000
	case 1:
		c.Annotations.ProxiedCaller = 1
	case 2:
		c.Identity.Conditions = auth.Conditions{RequiresAuth: true, TokenKeyID: g.Uint32N(2)}
	case 3:
		if c.RequestID != "" && c.Put != nil {
			c.Annotations.Refusal = "the member refused it"
		}
	}
}

func (g *generator) drawClockReading() *command.ClockReading {
	return &command.ClockReading{
		Position:  g.Position - min(g.Uint64N(2), g.Position),
		StoreDate: g.timestamp, HostDate: g.timestamp + chooseOne[int64](g, -120_000, 0, 0, 4000, 120_000),
		IsTick: g.IntN(2) == 0, ElapsedMillis: g.Int64N(2 * g.maxStepMillis),
	}
}

// drawCostlyCommand returns a command that works toward a limit of apply.
func (g *generator) drawCostlyCommand(t *testing.T, version uint64) command.Command {
	key, value := string(rune('a'+g.IntN(8))), strings.Repeat("v", g.maxValueBytes/(1+g.IntN(3)))
	bulkIndex := g.IntN(g.bulkGroupCount*bulkGroupSize + 1)
	switch choice := g.IntN(100); {
	case choice < 5 && version >= 5:
		leaseID := 1 + g.Int64N(3)
		return command.Command{Put: commandtest.NewPut(fmt.Sprintf("%s/%x", key, leaseID), "", leaseID)}
	case choice < 30:
		return command.Command{Put: &pb.PutRequest{Key: []byte(key), Value: []byte(value), PrevKv: g.IntN(2) == 0, Lease: max(g.Int64N(8)-4, 0)}}
	case choice < 45:
		read := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte(chooseOne(g, "c", "m", "z")), KeysOnly: g.IntN(3) == 0}
		return command.Command{Txn: commandtest.NewTxn(commandtest.NewPut(key, "", 0), read, commandtest.NewRange("a", chooseOne(g, "b", "m")))}
	case choice < 50:
		half := value[:len(value)/2]
		return command.Command{Txn: commandtest.NewTxn(commandtest.NewPut("a1", half, 0), commandtest.NewPut("a2", half, 0))}
	case choice < 62:
		deletion := commandtest.NewDelete(formatBulkKey(bulkIndex), formatBulkKey(bulkIndex+chooseOne(g, 4, 20, 100)))
		deletion.PrevKv = g.IntN(4) == 0
		return command.Command{DeleteRange: deletion}
	case choice < 70:
		return g.drawRangeComparison(t, version)
	case choice < 82:
		return command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: max(g.Int64N(8)-4, 0), TTL: 30}}
	case choice < 85:
		return command.Command{DeletionStep: &command.DeletionStep{}}
	case choice < 88:
		return command.Command{Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_AlarmAction(1 + min(g.IntN(3), 1)), Alarm: pb.AlarmType_NOSPACE}}
	case choice < 90:
		return command.Command{Put: commandtest.NewPut(strings.Repeat(key, chooseOne(g, 2000, 9000)), "", 0)}
	case choice < 92:
		return command.Command{Auth: &auth.Operation{Kind: auth.UserAdd, User: strings.Repeat(key, chooseOne(g, 1, 9000)), Secret: []byte("secret")}}
	case choice < 93:
		return chooseOne(g,
			command.Command{LeaseRevoke: &pb.LeaseRevokeRequest{ID: g.bulkLeaseID}},
			command.Command{LeaseExpire: &command.LeaseExpire{Position: g.Position, LogTime: g.machine.LogTime(), IDs: []int64{g.bulkLeaseID, 1}}})
	case choice < 96:
		return command.Command{Compact: &pb.CompactionRequest{Revision: max(g.Revision-g.Int64N(20), 1)}}
	}
	return command.Command{LeaseTick: &command.LeaseTick{Sequence: g.Uint64N(1 + g.Position/40), ElapsedMillis: g.Uint32N(10) * 1000}}
}

// drawRangeComparison returns a transaction that compares every bulk key. With a proof, it may
// queue that transaction, and return a deletion of the proof's counterexample to precede it.
func (g *generator) drawRangeComparison(t *testing.T, version uint64) command.Command {
	compare := commandtest.NewModCompare("m", max(g.Revision-g.Int64N(30), 1))
	compare.RangeEnd, compare.Result = []byte("n"), pb.Compare_LESS
	c := command.Command{Identity: auth.Identity{User: "root"}, Txn: commandtest.NewTxn(commandtest.NewPut("b", "", 0))}
	c.Txn.Compare = []*pb.Compare{compare}
	if version < 3 || g.IntN(3) == 0 {
		return c
	}
	c.CompareProof = testassert.RequireOK(g.machine.ProveCompares(t.Context(), c.Txn, nil))(t)
	if counterexample := c.CompareProof.Counterexamples[0]; counterexample != nil && g.IntN(2) == 0 {
		g.queued = append(g.queued, c)
		return command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: counterexample}}
	}
	return c
}
