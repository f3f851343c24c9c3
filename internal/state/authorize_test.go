package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

var alice = auth.Identity{User: "alice"}

func withUser(user string, c command.Command) command.Command {
	c.Identity.User = user
	return c
}

// newAuthHarness lets alice read and write "own", and only write "inbox".
// Lease 1 holds "secret", and lease 2 holds nothing.
func newAuthHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.requireApplied(newGrantCommand(1), newGrantCommand(2), newPutCommand("secret", "", 1))
	newPermission := func(access authpb.Permission_Type, key string) auth.Permission {
		return auth.Permission{Type: access, Range: keyrange.Range{Key: []byte(key)}}
	}
	for _, operation := range []*auth.Operation{
		{Kind: auth.UserAdd, User: "root"},
		{Kind: auth.UserGrantRole, User: "root", Role: "root"},
		{Kind: auth.UserAdd, User: "alice"},
		{Kind: auth.RoleAdd, Role: "team"},
		{Kind: auth.UserGrantRole, User: "alice", Role: "team"},
		{Kind: auth.RoleGrantPermission, Role: "team", Permission: newPermission(authpb.Permission_READWRITE, "own")},
		{Kind: auth.RoleGrantPermission, Role: "team", Permission: newPermission(authpb.Permission_WRITE, "inbox")},
		{Kind: auth.Enable, Secret: []byte("key")},
	} {
		h.requireApplied(command.Command{Auth: operation})
	}
	h.restart()
	return h
}

func TestWritesNeedPermission(t *testing.T) {
	h := newAuthHarness(t)
	for name, c := range map[string]command.Command{
		"put":                     newPutCommand("secret", "", 0),
		"put with previous value": {Put: &pb.PutRequest{Key: []byte("inbox"), PrevKv: true}},
		"put on another's lease":  newPutCommand("own", "", 1),
		"delete":                  {DeleteRange: newDelete("own", "z")},
		"compare":                 {Txn: &pb.TxnRequest{Compare: []*pb.Compare{commandtest.NewModCompare("inbox", 0)}}},
		"nested branch not taken": {Txn: newTxn(&pb.TxnRequest{Failure: commandtest.NewOperations(newRange("secret", ""))})},
		"nested put":              {Txn: newTxn(newTxn(newPut("own", "", 1)))},
		"revoke":                  newRevokeCommand(1),
		"renew":                   {LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}},
		"compact":                 {Compact: &pb.CompactionRequest{Revision: 1}},
		"alarm":                   {Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}},
		"disable":                 {Auth: &auth.Operation{Kind: auth.Disable}},
	} {
		assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, h.applyCommand(withUser("alice", c)).Err, name)
		assert.Equal(t, rpctypes.ErrGRPCUserEmpty, h.applyCommand(c).Err, name)
	}
	assert.Equal(t, []string{"secret="}, h.listKeys())
	h.requireApplied(h.newExpireCommand(1))
	assert.Empty(t, h.listKeys())
}

func TestReadsNeedPermission(t *testing.T) {
	h := newAuthHarness(t)
	_, err := h.Range(alice, newRange("own", ""), 0)
	assert.NoError(t, err)
	_, err = h.LeaseTimeToLive(h.t.Context(), alice, &pb.LeaseTimeToLiveRequest{ID: 1}, 0)
	assert.NoError(t, err)

	_, rangeErr := h.Range(alice, newRange("inbox", ""), 0)
	_, txnErr := h.Txn(alice, newTxn(newRange("secret", "")), 0)
	_, keysErr := h.LeaseTimeToLive(h.t.Context(), alice, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}, 0)
	_, listErr := h.LeaseLeases(h.t.Context(), alice, 0)
	streamErr := h.RangeStream(alice, newRange("own", "z"), nil)
	for i, err := range []error{rangeErr, txnErr, keysErr, listErr, streamErr} {
		assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, err, "read %d", i)
	}
}

func TestLeasePermissionFollowsItsKeys(t *testing.T) {
	h := newAuthHarness(t)
	h.requireApplied(withUser("alice", newPutCommand("own", "", 2)), withUser("root", newPutCommand("secret", "", 2)))
	assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, h.applyCommand(withUser("alice", newRevokeCommand(2))).Err)
	h.requireApplied(withUser("root", newPutCommand("secret", "", 0)), withUser("alice", newRevokeCommand(2)))
}

func TestStoredResponseNeedsTheSameUserAndPermission(t *testing.T) {
	h := newAuthHarness(t)
	c := command.Command{RequestID: "id", Put: &pb.PutRequest{Key: []byte("own"), PrevKv: true}}
	h.requireApplied(withUser("alice", c))
	assert.Equal(t, ErrRequestIDReused, h.applyCommand(withUser("root", c)).Err)
	revocation := command.Command{Auth: &auth.Operation{Kind: auth.UserRevokeRole, User: "alice", Role: "team"}}
	results := h.applyCommands(withUser("root", revocation), withUser("alice", c))
	assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, results[1].Err)
}
