package recordedlogs_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

// script records a log entry by entry.
type script struct {
	*replayer
	recording
	defaults  command.Settings
	timestamp int64
}

// recordLimits reaches the limits of apply that random logs miss.
func recordLimits(t *testing.T, version uint64) recording {
	s := &script{defaults: command.Settings{FeatureVersion: version, QuotaBytes: 1 << 30}, timestamp: 1_800_000_000_000}
	s.InitialSettings = command.Encode(command.Command{Settings: &command.Settings{FeatureVersion: 1, QuotaBytes: 1}})
	s.replayer = newReplayer(t, s.InitialSettings)
	s.appendEntry(command.Command{Settings: &s.defaults})
	for _, appendScenario := range []func(){s.correctDate, s.fillQuota, s.repeatRequests, s.runUnderDebt, s.buildDeletionBacklog} {
		appendScenario()
		s.timestamp += time.Hour.Milliseconds()
		s.appendEntry(command.Command{Settings: &s.defaults}, command.Command{Compact: &pb.CompactionRequest{Revision: s.machine.Revision()}})
	}
	return s.recording
}

func (s *script) appendEntry(commands ...command.Command) {
	batch := recordedBatch{Incarnation: 1, Sequence: s.machine.Position() + 1, ExpiresAt: s.machine.GetLogTime(s.timestamp) + 1000}
	for _, c := range commands {
		batch.Commands = append(batch.Commands, command.Encode(c))
	}
	entry := recordedEntry{Timestamp: s.timestamp, Batches: []recordedBatch{batch}}
	entry.StateHash, entry.ResultChecksum = s.applyEntry(entry)
	s.Entries = append(s.Entries, entry)
}

func (s *script) appendCommands(count int, build func(index int) command.Command) {
	commands := make([]command.Command, count)
	for index := range commands {
		commands[index] = build(index)
	}
	s.appendEntry(commands...)
}

// changeSettings omits the settings that the log's version lacks.
func (s *script) changeSettings(quotaBytes int64, deferredDeletionKeys uint32, limits command.WorkLimits) {
	settings := s.defaults
	if settings.QuotaBytes = quotaBytes; settings.FeatureVersion >= 2 {
		settings.DeferredDeletionKeys = deferredDeletionKeys
	}
	if settings.FeatureVersion >= 3 {
		settings.WorkLimits = limits
	}
	s.appendEntry(command.Command{Settings: &settings})
}

func (s *script) putKeys(prefix string, count int, leaseID int64) {
	s.appendEntry(command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: leaseID, TTL: 60}})
	s.appendCommands(count, func(index int) command.Command {
		return command.Command{Put: commandtest.NewPut(fmt.Sprintf("%s/%04d", prefix, index), "", leaseID)}
	})
}

func newPrefixDeletion(prefix string) command.Command {
	return command.Command{DeleteRange: commandtest.NewDelete(prefix, prefix+"\xff")}
}

// correctDate moves the date back by more than the window of request IDs.
func (s *script) correctDate() {
	if s.appendEntry(); s.defaults.FeatureVersion < 3 {
		return
	}
	offset := 30 * time.Minute.Milliseconds()
	s.timestamp -= offset
	s.appendEntry(command.Command{TimeCorrection: &command.TimeCorrection{Offset: offset, AheadSince: s.timestamp}})
	s.appendEntry(command.Command{RequestID: commandtest.FormatUUIDv7(s.timestamp, 0), Put: commandtest.NewPut("key", "", 0)})
	s.timestamp += offset / 2
	s.appendEntry(command.Command{RequestID: commandtest.FormatUUIDv7(s.timestamp, 0), Put: commandtest.NewPut("key", "", 0)})
}

// fillQuota does so with one anonymous connection's history, with request IDs and with leases.
func (s *script) fillQuota() {
	s.changeSettings(400_000, 0, command.WorkLimits{})
	s.appendCommands(2500, func(index int) command.Command {
		c := command.Command{Put: commandtest.NewPut(fmt.Sprintf("%d/group/key", index%40), strings.Repeat("v", 1<<(index%10)), 0)}
		if s.defaults.FeatureVersion >= 3 {
			c.ClientAddress = netip.MustParseAddrPort("127.0.0.1:1")
		}
		return c
	})
	s.appendEntry(command.Command{Compact: &pb.CompactionRequest{Revision: s.machine.Revision()}})
	s.changeSettings(40_000, 0, command.WorkLimits{})
	s.appendCommands(500, func(index int) command.Command {
		return command.Command{RequestID: fmt.Sprint("id-", index), DeleteRange: commandtest.NewDelete("missing", "")}
	})
	s.appendCommands(500, func(int) command.Command { return command.Command{LeaseGrant: &pb.LeaseGrantRequest{TTL: 60}} })
}

// repeatRequests retries a response that is stored as an outline, and a request that exceeds a lowered limit.
// It then compares more bytes than a command may.
func (s *script) repeatRequests() {
	s.appendCommands(100, func(index int) command.Command {
		return command.Command{RequestID: commandtest.FormatUUIDv7(s.timestamp-int64(index)*5000, 0), Put: commandtest.NewPut("key", "", 0)}
	})
	s.putKeys("leased", 2, 1)
	s.appendCommands(3, func(index int) command.Command {
		return command.Command{Put: commandtest.NewPut(fmt.Sprint("large/", index), strings.Repeat("v", 1<<20), 0)}
	})
	keysOnly, read := &pb.RangeRequest{Key: []byte("leased/"), RangeEnd: []byte("leased0"), KeysOnly: true}, commandtest.NewRange("key", "")
	requests := []command.Command{
		{RequestID: "outline", Txn: commandtest.NewTxn(commandtest.NewPut("key", "", 0), keysOnly, commandtest.NewRange("large/", "large0"))},
		{RequestID: "long", Txn: commandtest.NewTxn(commandtest.NewPut("key", "", 0), read, read, read, read)},
	}
	s.appendEntry(requests...)
	s.changeSettings(s.defaults.QuotaBytes, 0, command.WorkLimits{TxnOperations: 4})
	s.appendEntry(requests...)
	s.appendEntry(command.Command{Settings: &s.defaults})
	comparison := commandtest.NewTxn(commandtest.NewPut("key", "", 0))
	comparison.Compare = slices.Repeat([]*pb.Compare{{Key: []byte("large/0"), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Value{Value: []byte("a")}}}, 20)
	s.appendEntry(command.Command{Txn: comparison})
}

// runUnderDebt follows a costly deletion with the commands that may pass its debt, and then exhausts an entry.
func (s *script) runUnderDebt() {
	s.changeSettings(s.defaults.QuotaBytes, 0, command.GetMinWorkLimits())
	s.putKeys("expired", 2000, 2)
	s.putKeys("revoked", 100, 3)
	s.putKeys("bulk", 9000, 0)
	for _, c := range []command.Command{
		newPrefixDeletion("bulk/000"),
		{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 3}},
		{LeaseExpire: &command.LeaseExpire{Position: s.machine.Position(), LogTime: s.timestamp, IDs: []int64{2}}},
	} {
		s.putKeys("costly", 1500, 0)
		s.timestamp += time.Minute.Milliseconds()
		s.appendEntry(newPrefixDeletion("costly/"))
		s.appendEntry(c)
	}
	s.timestamp += time.Minute.Milliseconds()
	s.appendEntry(newPrefixDeletion("bulk/"))
	s.putKeys("costly", 3000, 0)
	s.timestamp += time.Minute.Milliseconds()
	s.appendEntry(newPrefixDeletion("costly/"), newPrefixDeletion("leased/"))
}

// buildDeletionBacklog also authorizes writes to a lease whose keys are partly deleted.
func (s *script) buildDeletionBacklog() {
	s.changeSettings(s.defaults.QuotaBytes, 8, command.WorkLimits{})
	s.putKeys("pending", 3000, 4)
	s.appendCommands(300, func(index int) command.Command { return newPrefixDeletion(fmt.Sprintf("pending/%03d", index)) })
	s.timestamp += time.Minute.Milliseconds()
	s.putKeys("a", 1, 5)
	s.appendEntry(listAuthSetup()...)
	alice := auth.Identity{User: "alice"}
	s.appendEntry(command.Command{Identity: alice, LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 4}})
	put := command.Command{Identity: alice, RequestID: "leased", Put: commandtest.NewPut("b", "", 5)}
	s.appendEntry(put, command.Command{Identity: auth.Identity{User: "root"}, Put: commandtest.NewPut("x", "", 5)}, put)
}
