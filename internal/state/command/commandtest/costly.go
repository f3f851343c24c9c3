package commandtest

import (
	"bytes"
	"fmt"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	largeValueCount = 40
	largeValueBytes = 1 << 20
	// Large keys are as long as the default limit allows.
	keysPerLargeKey = 200
	largeKeyBytes   = 8<<10 - len("wide/00000")
	// largeLeaseID holds half of the small keys, and smallLeaseCount leases hold few.
	largeLeaseID    = 1
	smallLeaseCount = 2000
	userCount       = 2000
	// tenantRoleCount roles each permit one part of the first half of the small keys.
	tenantRoleCount = 100
)

// CostlyGenerator draws legal requests of every kind that ask for as much work as
// they can, on a data set of many keys, large keys, large values, leases and users.
type CostlyGenerator struct {
	Generator
	keyCount int
	// hasAuth enables authentication. Commands then come from root, or from a tenant with many permissions.
	hasAuth bool
}

// Root is the identity that may send every command.
var Root = auth.Identity{User: auth.RootName}

// NewCostlyGenerator returns a seeded generator for keyCount small keys.
func NewCostlyGenerator(seed uint64, keyCount int) *CostlyGenerator {
	return &CostlyGenerator{Generator: *NewGenerator(seed), keyCount: keyCount, hasAuth: seed%2 == 1}
}

func formatSmallKey(index int) []byte { return fmt.Appendf(nil, "small/%09d", index) }

func formatLargeValueKey(index int) []byte { return fmt.Appendf(nil, "value/%03d", index) }

// ListSetup returns the commands that create the data set, or restore what was deleted. Some may fail harmlessly.
func (g *CostlyGenerator) ListSetup() (commands []command.Command) {
	for id := range int64(smallLeaseCount) {
		commands = append(commands, command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: largeLeaseID + id, TTL: 600}})
	}
	for index := range userCount {
		commands = append(commands, command.Command{Auth: &auth.Operation{Kind: auth.UserAdd, User: fmt.Sprint("user-", index), Secret: []byte("hash")}})
	}
	for index := range g.keyCount {
		lease := [...]int64{largeLeaseID, 0, largeLeaseID, int64(largeLeaseID + index/4%smallLeaseCount)}[index%4]
		commands = append(commands, command.Command{Put: &pb.PutRequest{Key: formatSmallKey(index), Value: []byte("v"), Lease: lease}})
	}
	value := make([]byte, largeValueBytes)
	for index := range largeValueCount {
		commands = append(commands, command.Command{Put: &pb.PutRequest{Key: formatLargeValueKey(index), Value: value}})
	}
	for index := range g.keyCount / keysPerLargeKey {
		key := append(fmt.Appendf(nil, "wide/%05d", index), bytes.Repeat([]byte{'k'}, largeKeyBytes)...)
		commands = append(commands, command.Command{Put: &pb.PutRequest{Key: key, Lease: largeLeaseID + 1}})
	}
	for _, operation := range g.listAuthSetup() {
		commands = append(commands, command.Command{Auth: &operation})
	}
	for index := range commands {
		commands[index].Identity = Root
	}
	return commands
}

func (g *CostlyGenerator) listAuthSetup() []auth.Operation {
	if !g.hasAuth {
		return nil
	}
	operations := []auth.Operation{
		{Kind: auth.UserAdd, User: Root.User}, {Kind: auth.UserGrantRole, User: Root.User, Role: auth.RootName}, {Kind: auth.UserAdd, User: "tenant"},
	}
	for index := range tenantRoleCount {
		role, step := fmt.Sprint("part-", index), g.keyCount/2/tenantRoleCount
		keys := keyrange.Range{Key: formatSmallKey(index * step), End: formatSmallKey((index + 1) * step)}
		operations = append(operations, auth.Operation{Kind: auth.RoleAdd, Role: role}, auth.Operation{Kind: auth.UserGrantRole, User: "tenant", Role: role},
			auth.Operation{Kind: auth.RoleGrantPermission, Role: role, Permission: auth.Permission{Type: authpb.Permission_READWRITE, Range: keys}})
	}
	return append(operations, auth.Operation{Kind: auth.Enable, Secret: []byte("key")})
}

// drawLockTxn returns the transaction of a Lock or Campaign call whose name is the prefix of all small keys.
func (g *CostlyGenerator) drawLockTxn(lease int64) *pb.TxnRequest {
	key, owner := formatSmallKey(g.IntN(g.keyCount)), NewRange("small/", "small0")
	owner.SortTarget, owner.SortOrder, owner.Limit = pb.RangeRequest_CREATE, pb.RangeRequest_ASCEND, 1
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}},
		Success: NewOperations(&pb.PutRequest{Key: key, Lease: lease}, owner), Failure: NewOperations(&pb.RangeRequest{Key: key}, owner),
	}
}

// drawSize returns a number from 1 to limit whose logarithm is about uniform, and often limit itself.
func (g *CostlyGenerator) drawSize(limit int) int {
	return max(limit>>(g.IntN(2)*g.IntN(12)), 1)
}

func (g *CostlyGenerator) drawKeys() keyrange.Range {
	switch g.IntN(8) {
	case 0:
		return keyrange.Range{Key: []byte{0}, End: []byte{0}}
	case 1:
		return keyrange.Range{Key: []byte("value/"), End: []byte("value0")}
	case 2:
		return keyrange.Range{Key: []byte("wide/"), End: []byte("wide0")}
	case 3:
		return keyrange.Range{Key: formatLargeValueKey(g.IntN(largeValueCount))}
	}
	size := g.drawSize(g.keyCount)
	first := g.IntN(g.keyCount - size + 1)
	return keyrange.Range{Key: formatSmallKey(first), End: formatSmallKey(first + size)}
}

// DrawRange returns a valid request with random options.
func (g *CostlyGenerator) DrawRange() *pb.RangeRequest {
	request, keys := g.Generator.DrawRange(), g.drawKeys()
	request.Key, request.RangeEnd = keys.Key, keys.End
	if g.IntN(8) == 0 {
		request.Revision = 1 + g.Int64N(g.Revision)
	}
	return request
}

// DrawCompare mostly returns a comparison that holds, and so examines its whole range.
func (g *CostlyGenerator) DrawCompare() *pb.Compare {
	compare := []*pb.Compare{
		{Target: pb.Compare_VERSION, Result: pb.Compare_NOT_EQUAL, TargetUnion: &pb.Compare_Version{Version: -1}},
		{Target: pb.Compare_CREATE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: -1}},
		{Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: g.Revision + 1}},
		{Target: pb.Compare_LEASE, Result: pb.Compare_NOT_EQUAL, TargetUnion: &pb.Compare_Lease{Lease: -1}},
		{Target: pb.Compare_VALUE, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Value{Value: []byte("z")}},
	}[g.IntN(5)]
	keys := g.drawKeys()
	compare.Key, compare.RangeEnd = keys.Key, keys.End
	return compare
}

// drawOperations returns a function that draws operations of one kind, which never write a key twice.
func (g *CostlyGenerator) drawOperations(totalCount int) func() any {
	index, prevKV := 0, g.IntN(2) == 0
	keysPerDeletion := g.drawSize(max(g.keyCount/totalCount, 1))
	switch g.IntN(6) {
	case 0:
		return func() any {
			if index++; index > largeValueCount {
				return g.DrawRange()
			}
			return &pb.PutRequest{Key: formatLargeValueKey(index - 1), IgnoreValue: true, IgnoreLease: prevKV, PrevKv: prevKV}
		}
	case 1:
		return func() any {
			index++
			return &pb.PutRequest{Key: formatSmallKey(index), Lease: largeLeaseID, PrevKv: prevKV}
		}
	case 2:
		return func() any {
			index += keysPerDeletion
			return &pb.DeleteRangeRequest{Key: formatSmallKey(index - keysPerDeletion), RangeEnd: formatSmallKey(index), PrevKv: prevKV}
		}
	case 3:
		// An unbounded deletion may cover the keys that the transaction has put.
		return func() any {
			if index++; index == totalCount {
				return &pb.DeleteRangeRequest{Key: formatSmallKey(0), RangeEnd: []byte{0}, PrevKv: prevKV}
			}
			return &pb.PutRequest{Key: formatSmallKey(index)}
		}
	}
	return func() any { return g.DrawRange() }
}

func (g *CostlyGenerator) drawTxn() *pb.TxnRequest {
	depth := 1 + g.IntN(2)*g.IntN(3)
	width := g.drawSize([...]int{command.MaxTxnOperations, 64, 24}[depth-1])
	totalCount := 1
	for range depth {
		totalCount *= width
	}
	drawOperation, hasCompares := g.drawOperations(totalCount), g.IntN(2) == 0
	var build func(depth int) *pb.TxnRequest
	build = func(depth int) *pb.TxnRequest {
		request := &pb.TxnRequest{}
		for range width {
			if hasCompares && (depth > 1 || width*width > totalCount) {
				request.Compare = append(request.Compare, g.DrawCompare())
			}
			if depth > 1 {
				request.Success = append(request.Success, NewOperations(build(depth-1))...)
			} else {
				request.Success = append(request.Success, NewOperations(drawOperation())...)
			}
		}
		return request
	}
	request := build(depth)
	request.Failure = NewOperations(NewPut("failed", "", 0))
	return request
}

// DrawCommand returns a valid command.
func (g *CostlyGenerator) DrawCommand() (c command.Command) {
	if g.IntN(2) == 0 {
		c.RequestID = FormatUUIDv7(g.LogTime-g.Int64N(500_000), g.Uint64N(1<<48))
	}
	lease := largeLeaseID + int64(g.IntN(3)*g.IntN(2))
	if c.Identity = Root; g.IntN(4) == 0 {
		c.Identity.User = "tenant"
	}
	switch choice := g.IntN(44); {
	case choice < 24:
		c.Txn = g.drawTxn()
	case choice < 27:
		c.Put = &pb.PutRequest{Key: formatLargeValueKey(g.IntN(largeValueCount)), IgnoreValue: true, PrevKv: true}
	case choice < 30:
		keys := g.drawKeys()
		c.DeleteRange = &pb.DeleteRangeRequest{Key: keys.Key, RangeEnd: keys.End, PrevKv: g.IntN(2) == 0}
	case choice < 31:
		c.Compact = &pb.CompactionRequest{Revision: 1 + g.Int64N(g.Revision)}
	case choice < 32:
		c.LeaseRevoke = &pb.LeaseRevokeRequest{ID: lease}
	case choice < 33:
		c.LeaseRenew = &pb.LeaseKeepAliveRequest{ID: lease}
	case choice < 34:
		c.LeaseExpire = &command.LeaseExpire{Position: g.Position, LogTime: g.LogTime}
		for id := range int64(g.drawSize(smallLeaseCount)) {
			c.LeaseExpire.IDs = append(c.LeaseExpire.IDs, lease+id)
		}
	case choice < 35:
		c.LeaseTick = &command.LeaseTick{Sequence: g.Uint64N(8), ElapsedMillis: 1000}
	case choice < 36:
		c.Alarm = &pb.AlarmRequest{}
	case choice < 38:
		c.Txn = g.drawLockTxn(lease)
	case choice < 39:
		c.Withdrawal = &command.Withdrawal{Key: formatSmallKey(g.IntN(g.keyCount)), CreateRevision: g.Revision, Version: 1}
	case choice < 40:
		c.LeaseGrant = &pb.LeaseGrantRequest{ID: lease, TTL: 600}
	default:
		kinds := [...]auth.OperationKind{auth.RoleAdd, auth.RoleGrantPermission, auth.UserGrantRole, auth.RoleDelete, auth.UserDelete}
		c.Auth = &auth.Operation{
			Kind: kinds[g.IntN(len(kinds))], User: fmt.Sprint("user-", g.IntN(userCount)), Role: "role",
			Permission: auth.Permission{Type: authpb.Permission_READWRITE, Range: g.drawKeys()},
		}
	}
	return c
}
