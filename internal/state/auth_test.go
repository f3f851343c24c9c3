package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func encodeAuth(permissions *auth.State) (encoded codec.Writer) {
	permissions.Encode(&encoded)
	return encoded
}

func (h *harness) hasWholeAuthRecord() bool {
	view := testassert.RequireOK(h.Store().NewView())(h.t)
	defer view.Close()
	_, found, err := view.GetMetadata([]byte{prefixAuth})
	require.NoError(h.t, err)
	return found
}

func TestAuthStateIsConvertedByFirstChangeAtNewFeatureVersion(t *testing.T) {
	running, restarting, unconverted := newHarnessAtVersion(t, 1), newHarnessAtVersion(t, 1), newHarnessAtVersion(t, 1)
	applyOperations := func(operations ...auth.Operation) {
		for _, operation := range operations {
			for _, h := range []*harness{running, restarting, unconverted} {
				h.requireApplied(command.Command{Auth: &operation})
			}
			restarting.restart()
			require.Equal(t, running.Hash(), restarting.Hash())
			require.Equal(t, encodeAuth(unconverted.Auth()), encodeAuth(restarting.Auth()))
		}
	}
	addAccount := func(index int) {
		name := fmt.Sprint("name-", index)
		applyOperations(auth.Operation{Kind: auth.UserAdd, User: name, Secret: []byte(name)}, auth.Operation{Kind: auth.RoleAdd, Role: name},
			auth.Operation{Kind: auth.UserGrantRole, User: name, Role: name}, auth.Operation{Kind: auth.UserGrantRole, User: name, Role: auth.RootName},
			auth.Operation{Kind: auth.RoleGrantPermission, Role: name, Permission: auth.Permission{Range: keyrange.Range{Key: []byte(name)}}})
	}
	addAccount(3)
	addAccount(2)
	applyOperations(auth.Operation{Kind: auth.RoleDelete, Role: "name-3"})
	require.True(t, running.hasWholeAuthRecord())

	for _, h := range []*harness{running, restarting} {
		h.updateSettings(func(settings *command.Settings) { settings.FeatureVersion = command.FeatureBoundedApply })
	}
	addAccount(1)
	applyOperations(auth.Operation{Kind: auth.RoleDelete, Role: "name-2"}, auth.Operation{Kind: auth.UserDelete, User: "name-3"})
	require.False(t, running.hasWholeAuthRecord())

	export := testassert.RequireOK(running.Export(anonymous))(t)
	defer export.Close()
	require.Equal(t, encodeAuth(unconverted.Auth()), encodeAuth(export.GetSummary().Auth))
}
