package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// countingReader counts the metadata records that its scans visit.
type countingReader struct {
	mvcc.Reader
	visitedCount int
}

func (r *countingReader) ScanMetadata(start, end []byte, visit func(key, value []byte) bool) error {
	return r.Reader.ScanMetadata(start, end, func(key, value []byte) bool {
		r.visitedCount++
		return visit(key, value)
	})
}

func ignoreCost(int64) error { return nil }

func TestLeaseAuthorizationSkipsWritableRanges(t *testing.T) {
	const keyCount, rangeCount = 5000, 3
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%05d", index) }
	h, random, identity := newHarness(t), rand.New(rand.NewPCG(1, 0)), auth.Identity{User: "service"}
	commands := []command.Command{newGrantCommand(1), newGrantCommand(2), newPutCommand("other", "", 2)}
	for index := range keyCount {
		commands = append(commands, newPutCommand(string(formatKey(index)), "", 1))
	}
	h.requireApplied(commands...)
	view := testassert.RequireOK(h.Store().NewView())(t)
	defer view.Close()
	outcomes := map[error]int{}
	for range 200 {
		// The ranges adjoin, overlap, or leave out one key.
		role, start := &authpb.Role{Name: []byte("role")}, random.IntN(8)/7
		for index := range rangeCount {
			end := (index+1)*keyCount/rangeCount - random.IntN(8)/7
			role.KeyPermission = append(role.KeyPermission, &authpb.Permission{PermType: authpb.Permission_WRITE, Key: formatKey(start), RangeEnd: formatKey(end)})
			start = end + random.IntN(3) - 1
		}
		if random.IntN(2) == 0 {
			role.KeyPermission[rangeCount-1].RangeEnd = []byte{0}
		}
		permissions := auth.Import(true, 1, []*authpb.User{{Name: []byte(identity.User), Roles: []string{"role"}}}, []*authpb.Role{role})
		expected := authorizeAttachedKeys(permissions, identity, view, getAttachmentRange(1), permissions.CheckWrite)
		reader := &countingReader{Reader: view}
		require.Equal(t, expected, authorizeLeaseWrite(permissions, identity, reader, 1, ignoreCost))
		require.LessOrEqual(t, reader.visitedCount, rangeCount*(maxSkippedAttachments+1)+1)
		outcomes[expected]++
	}
	require.Len(t, outcomes, 2)
}

func TestLeaseAuthorizationSkipsDeferredDeletion(t *testing.T) {
	const keyCount = 5000
	h, identity := newHarness(t), auth.Identity{User: "service"}
	h.updateSettings(func(settings *command.Settings) {
		settings.FeatureVersion, settings.DeferredDeletionKeys = command.FeatureDeferredDeletion, 64
	})
	commands := []command.Command{newGrantCommand(1), newPutCommand("c", "", 1)}
	for index := range keyCount {
		commands = append(commands, newPutCommand(fmt.Sprintf("b%05d", index), "", 1))
	}
	h.requireApplied(commands...)
	h.requireApplied(command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: []byte("b"), RangeEnd: []byte("c")}})
	isPermitted := func(key, end string) bool {
		view := testassert.RequireOK(h.Store().NewView())(t)
		defer view.Close()
		require.True(t, h.Store().HasPendingDeletions())
		role := &authpb.Role{Name: []byte("role"), KeyPermission: []*authpb.Permission{{PermType: authpb.Permission_WRITE, Key: []byte(key), RangeEnd: []byte(end)}}}
		permissions := auth.Import(true, 1, []*authpb.User{{Name: []byte(identity.User), Roles: []string{"role"}}}, []*authpb.Role{role})
		reader := &countingReader{Reader: view}
		err := authorizeLeaseWrite(permissions, identity, reader, 1, ignoreCost)
		require.Equal(t, authorizeAttachedKeys(permissions, identity, view, getAttachmentRange(1), permissions.CheckWrite), err)
		require.LessOrEqual(t, reader.visitedCount, 2*(maxSkippedAttachments+1))
		return err == nil
	}
	require.True(t, isPermitted("c", ""))
	require.True(t, isPermitted("b", "d"))
	require.False(t, isPermitted("b", "c"))
	h.requireApplied(newPutCommand("b04000", "", 1))
	require.False(t, isPermitted("c", ""))
	require.True(t, isPermitted("b04000", "d"))
}

func TestCostlyPermissionChecksAreMetered(t *testing.T) {
	const roleCount = 1000
	h := newHarnessAtVersion(t, 1)
	operations := []auth.Operation{{Kind: auth.UserAdd, User: "root"}, {Kind: auth.UserGrantRole, User: "root", Role: "root"}, {Kind: auth.UserAdd, User: "service"}}
	for index := range roleCount {
		name, keys := fmt.Sprint(index), keyrange.Range{Key: fmt.Appendf(nil, "%05d", index), End: fmt.Appendf(nil, "%05d", index+1)}
		operations = append(operations, auth.Operation{Kind: auth.RoleAdd, Role: name}, auth.Operation{Kind: auth.UserGrantRole, User: "service", Role: name},
			auth.Operation{Kind: auth.RoleGrantPermission, Role: name, Permission: auth.Permission{Type: authpb.Permission_READWRITE, Range: keys}})
	}
	var commands []command.Command
	for _, operation := range append(operations, auth.Operation{Kind: auth.Enable, Secret: []byte("key")}) {
		commands = append(commands, command.Command{Auth: &operation})
	}
	h.requireApplied(commands...)
	deleteUpTo := func(end string) error {
		return h.applyCommand(command.Command{Identity: auth.Identity{User: "service"}, DeleteRange: &pb.DeleteRangeRequest{Key: []byte("00000"), RangeEnd: []byte(end)}}).Err
	}
	require.NoError(t, deleteUpTo("01000"))

	settings := command.DefaultSettings()
	h.requireApplied(command.Command{Settings: &settings})
	require.NoError(t, deleteUpTo("00010"))
	require.ErrorContains(t, deleteUpTo("01000"), "max-command-keys")
}
