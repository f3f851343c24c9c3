package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestWatchDeliversNoWriteBetweenRevocationAndGrant(t *testing.T) {
	changePermission := func(kind auth.OperationKind, key, end string) *auth.Operation {
		return &auth.Operation{Kind: kind, Role: "alice", Permission: auth.Permission{Range: keyrange.Range{Key: []byte(key), End: []byte(end)}}}
	}
	changeRole := func(kind auth.OperationKind, user string) *auth.Operation {
		return &auth.Operation{Kind: kind, User: user, Role: "alice"}
	}
	revocation, widerGrant := changePermission(auth.RoleRevokePermission, "alice/", "alice0"), changePermission(auth.RoleGrantPermission, "a", "b")
	for name, test := range map[string]struct {
		before, after *auth.Operation
		expected      error
	}{
		"role":         {changeRole(auth.UserRevokeRole, "alice"), changeRole(auth.UserGrantRole, "alice"), errAccessReduced},
		"permission":   {revocation, widerGrant, errAccessReduced},
		"grant first":  {widerGrant, revocation, nil},
		"another user": {changeRole(auth.UserRevokeRole, "root"), changeRole(auth.UserGrantRole, "root"), nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.enableAuth(t)
			f.applyAsRoot(command.Command{Auth: changeRole(auth.UserGrantRole, "root")})
			stream := f.openWatch(withMetadata(t, "token", f.issueToken(t, "alice")))
			commands := []command.Command{{Auth: test.before}, newPutCommand("alice/key", "secret"), {Auth: test.after}}
			for index := range commands {
				commands[index].Identity = commandtest.Root
			}
			require.NoError(t, testassert.RequireOK(f.backend.applyCommands(commands...))(t).Err)
			assert.ErrorIs(t, getError(stream.Recv()), test.expected)
		})
	}
}

func TestWatchSurvivesGrantAfterUnrelatedRevocation(t *testing.T) {
	heldPermission := auth.Permission{Range: keyrange.Range{Key: []byte("alice/"), End: []byte("alice0")}}
	for name, grant := range map[string]*auth.Operation{
		"further role":    {Kind: auth.UserGrantRole, User: "alice", Role: "further"},
		"held permission": {Kind: auth.RoleGrantPermission, Role: "alice", Permission: heldPermission},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.enableAuth(t)
			f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.RoleAdd, Role: "further"}})
			f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.UserAdd, User: "unrelated", NoPassword: true}})
			stream := f.openWatch(withMetadata(t, "token", f.issueToken(t, "alice")))
			f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.UserDelete, User: "unrelated"}})
			f.applyAsRoot(command.Command{Auth: grant})
			f.applyAsRoot(newPutCommand("alice/key", "value"))
			require.Len(t, testassert.RequireOK(stream.Recv())(t).Events, 1)
		})
	}
}

func TestWatchSurvivesRevocationAndGrantWithoutWrite(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	stream := f.openWatch(withMetadata(t, "token", f.issueToken(t, "alice")))
	f.applyAsRoot(newPutCommand("other", "value"))
	for _, kind := range []auth.OperationKind{auth.UserRevokeRole, auth.UserGrantRole} {
		f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: kind, User: "alice", Role: "alice"}})
	}
	f.applyAsRoot(newPutCommand("alice/key", "value"))
	require.Len(t, testassert.RequireOK(stream.Recv())(t).Events, 1)
}
