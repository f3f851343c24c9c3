// Package commandtest builds requests and random commands for tests.
package commandtest

import (
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
)

// NewPut returns a Put request.
func NewPut(key, value string, lease int64) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}
}

// NewDelete returns a DeleteRange request.
func NewDelete(key, end string) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
}

// NewRange returns a Range request.
func NewRange(key, end string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
}

// NewModCompare returns a comparison that holds if key was last modified at revision.
func NewModCompare(key string, revision int64) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

// NewOperations wraps Range, Put, DeleteRange and Txn requests. Anything else becomes an empty operation.
func NewOperations(requests ...any) []*pb.RequestOp {
	var operations []*pb.RequestOp
	for _, request := range requests {
		operation := &pb.RequestOp{}
		switch r := request.(type) {
		case *pb.RangeRequest:
			operation.Request = &pb.RequestOp_RequestRange{RequestRange: r}
		case *pb.PutRequest:
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: r}
		case *pb.DeleteRangeRequest:
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}
		case *pb.TxnRequest:
			operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: r}
		}
		operations = append(operations, operation)
	}
	return operations
}

// NewTxn returns an unconditional transaction.
func NewTxn(requests ...any) *pb.TxnRequest {
	return &pb.TxnRequest{Success: NewOperations(requests...)}
}

// NewSettings returns the default settings at featureVersion.
func NewSettings(featureVersion uint64) command.Settings {
	settings := command.DefaultSettings()
	settings.FeatureVersion = featureVersion
	return settings
}

// Generator draws commands over few keys, leases and users, so that they interact.
type Generator struct {
	*rand.Rand
	// FeatureVersion is that of the Settings commands. It starts as the newest one.
	FeatureVersion uint64
	// Position, LogTime and Revision are those of the state that the commands are for.
	Position uint64
	LogTime  int64
	Revision int64
	// Candidates, if set, are that state's keys with a lease. A withdrawal needs one to have an effect.
	Candidates []*mvccpb.KeyValue
	// HasClocks adds clock readings, and a raise to command.FeatureAgeClock.
	HasClocks bool
}

// NewGenerator returns a seeded Generator.
func NewGenerator(seed uint64) *Generator {
	return &Generator{Rand: rand.New(rand.NewPCG(seed, 0)), FeatureVersion: command.FeatureVersion, Revision: 1}
}

func (g *Generator) drawKey() []byte { return []byte{'a' + byte(g.IntN(8))} }

func (g *Generator) drawEnd() []byte { return [][]byte{nil, nil, {0}, g.drawKey()}[g.IntN(4)] }

func (g *Generator) drawLease() int64 { return g.Int64N(5) - 1 }

func (g *Generator) drawUser() string { return []string{"root", "root", "alice", "bob"}[g.IntN(4)] }

// drawRevision mostly returns 0.
func (g *Generator) drawRevision() int64 {
	if g.IntN(5) != 0 {
		return 0
	}
	return max(g.Revision+1-g.Int64N(20), 1)
}

func (g *Generator) drawPut() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.drawKey(), PrevKv: g.IntN(2) == 0, IgnoreValue: g.IntN(10) == 0, IgnoreLease: g.IntN(10) == 0}
	if !request.IgnoreValue {
		request.Value = g.drawKey()
	}
	if !request.IgnoreLease && g.IntN(3) == 0 {
		request.Lease = g.drawLease()
	}
	return request
}

func (g *Generator) drawDelete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.drawKey(), RangeEnd: g.drawEnd(), PrevKv: g.IntN(2) == 0}
}

// DrawRange returns a valid request with random options.
func (g *Generator) DrawRange() *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: g.drawKey(), RangeEnd: g.drawEnd(), Limit: g.Int64N(5) - 1, Revision: g.drawRevision(),
		SortOrder: pb.RangeRequest_SortOrder(g.IntN(3)), SortTarget: pb.RangeRequest_SortTarget(g.IntN(5) * g.IntN(2)),
		KeysOnly: g.IntN(4) == 0, CountOnly: g.IntN(8) == 0,
		MinModRevision: g.drawRevision(), MaxModRevision: g.drawRevision(),
		MinCreateRevision: g.drawRevision(), MaxCreateRevision: g.drawRevision(),
	}
}

func (g *Generator) drawTxn(depth int) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for range g.IntN(3) {
		compare := []*pb.Compare{
			{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: g.Int64N(3)}},
			{Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: g.drawRevision()}},
			NewModCompare("", g.drawRevision()),
			{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: g.drawKey()}},
			{Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: g.drawLease()}},
		}[g.IntN(5)]
		compare.Key, compare.RangeEnd, compare.Result = g.drawKey(), g.drawEnd(), pb.Compare_CompareResult(g.IntN(4))
		request.Compare = append(request.Compare, compare)
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range g.IntN(4) {
			choices := []any{g.drawPut(), g.drawPut(), g.drawDelete(), g.DrawRange()}
			if depth > 0 {
				choices = append(choices, g.drawTxn(depth-1))
			}
			*branch = append(*branch, NewOperations(choices[g.IntN(len(choices))])...)
		}
	}
	return request
}

func (g *Generator) drawWithdrawal() *command.Withdrawal {
	if len(g.Candidates) == 0 || g.IntN(5) == 0 {
		return &command.Withdrawal{Key: g.drawKey(), CreateRevision: max(g.Revision-g.Int64N(5), 1), Version: 1 + g.Int64N(3)}
	}
	candidate := g.Candidates[g.IntN(len(g.Candidates))]
	return &command.Withdrawal{Key: candidate.Key, CreateRevision: candidate.CreateRevision, Version: 1 + g.Int64N(candidate.Version)}
}

// DrawCommand returns a command of any kind. A transaction may write one key twice.
func (g *Generator) DrawCommand() command.Command {
	c := command.Command{Identity: auth.Identity{User: g.drawUser()}}
	switch g.IntN(6) {
	case 0:
		c.RequestID = fmt.Sprint("request-", g.IntN(200))
	case 1:
		timestamp := max(g.LogTime-g.Int64N(11*time.Minute.Milliseconds()), 0)
		c.RequestID = FormatUUIDv7(timestamp/10_000*10_000, g.Uint64N(4))
	}
	switch choice := g.IntN(44); {
	case choice < 10:
		c.Put = g.drawPut()
	case choice < 18:
		c.Txn = g.drawTxn(2)
	case choice < 20:
		c.DeleteRange = g.drawDelete()
	case choice < 21:
		c.Compact = &pb.CompactionRequest{Revision: g.drawRevision()}
	case choice < 23:
		c.LeaseGrant = &pb.LeaseGrantRequest{ID: g.drawLease(), TTL: g.Int64N(20)}
	case choice < 24:
		c.LeaseRevoke = &pb.LeaseRevokeRequest{ID: g.drawLease()}
	case choice < 25:
		c.LeaseRenew = &pb.LeaseKeepAliveRequest{ID: g.drawLease()}
	case choice < 26:
		c.LeaseExpire = &command.LeaseExpire{Position: g.Position, LogTime: g.LogTime, IDs: []int64{g.drawLease(), g.drawLease()}}
	case choice < 27:
		c.LeaseTick = &command.LeaseTick{Sequence: g.Uint64N(4), ElapsedMillis: g.Uint32()}
	case choice < 29:
		c.Alarm = &pb.AlarmRequest{Action: pb.AlarmRequest_AlarmAction(min(g.IntN(10), 2)), Alarm: pb.AlarmType(g.IntN(3))}
	case choice < 30:
		c.Settings = &command.Settings{
			FeatureVersion: g.FeatureVersion, AutoCompaction: g.IntN(4) != 0, HistoryRetention: time.Minute,
			HistoryBytes: g.Int64N(2000), QuotaBytes: 1 + g.Int64N(100_000),
		}
		if g.IntN(4) != 0 && g.FeatureVersion >= command.FeatureDeferredDeletion {
			c.Settings.DeferredDeletionKeys = 1 + g.Uint32N(3)
		}
	case choice < 31 && g.IntN(3) == 0:
		c.TimeCorrection = &command.TimeCorrection{Offset: g.Int64N(time.Hour.Milliseconds()), AheadSince: g.LogTime}
	case choice < 31 && g.IntN(2) == 0:
		c.DeletionStep = &command.DeletionStep{}
	case choice < 31:
		c.Checkpoint = &catalog.Operation{Kind: catalog.Start, ID: g.Uint64N(4), AuthorID: 1, Token: g.Uint64()}
	case choice >= 40:
		c.Withdrawal = g.drawWithdrawal()
	default:
		c.Auth = &auth.Operation{
			Kind: auth.Enable + auth.OperationKind(g.IntN(int(auth.RoleRevokePermission))),
			User: g.drawUser(), Role: g.drawUser(), Secret: g.drawKey(),
			Permission: auth.Permission{Type: authpb.Permission_Type(g.IntN(3)), Range: keyrange.Range{Key: g.drawKey(), End: g.drawEnd()}},
		}
	}
	if g.HasClocks {
		g.addClocks(&c)
	}
	return c
}

// FormatUUIDv7 returns the UUIDv7 with a timestamp and a 48-bit suffix.
func FormatUUIDv7(unixMillis int64, suffix uint64) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", unixMillis>>16, unixMillis&0xffff, suffix)
}
