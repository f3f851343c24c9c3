package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// encodeImportedRole returns an auth state with one role, which may read from each of keys to the end.
func encodeImportedRole(revision uint64, keys ...string) (w codec.Writer) {
	w.WriteUint(revision)
	w.WriteBytes(nil)
	w.WriteCount(1)
	w.WriteString("role")
	codec.WriteList(&w, keys, func(w *codec.Writer, key string) {
		w.WriteInt(int64(authpb.Permission_READ))
		w.WriteString(key)
		w.WriteString("\x00")
	})
	w.WriteCount(0)
	return w
}

func TestFeatureVersion4RevokesPermissionsWithEmptyKey(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.applier.auth = auth.DecodeState(codec.NewReader(encodeImportedRole(5, "", "key")))
	h.requireApplied(command.Command{Auth: &auth.Operation{Kind: auth.RoleAdd, Role: "other"}}, command.Command{Auth: &auth.Operation{Kind: auth.RoleDelete, Role: "other"}})
	h.updateSettings(func(s *command.Settings) { s.FeatureVersion = command.FeatureStrictApply })
	for range 2 {
		var encoded codec.Writer
		h.Auth().Encode(&encoded)
		require.Equal(t, encodeImportedRole(8, "key"), encoded)
		h.restart()
	}
}

func TestCreateRevokesPermissionsWithEmptyKey(t *testing.T) {
	h := newHarnessAtVersion(t, 1)
	h.applier.auth = auth.DecodeState(codec.NewReader(encodeImportedRole(5, "", "key")))
	h.requireApplied(command.Command{Auth: &auth.Operation{Kind: auth.RoleAdd, Role: "other"}}, command.Command{Auth: &auth.Operation{Kind: auth.RoleDelete, Role: "other"}})
	export := testassert.RequireOK(h.Export(anonymous))(t)
	defer export.Close()

	options := Options{ClusterID: 2, InitialSettings: command.DefaultSettings(), Directory: t.TempDir()}
	require.NoError(t, Create(options, Seed{Position: 8, LogTime: h.now, Revision: 10, CheckpointID: 1}, export))
	restored := testassert.RequireOK(Open(options))(t)
	defer restored.Close()
	var encoded codec.Writer
	restored.Auth().Encode(&encoded)
	require.Equal(t, encodeImportedRole(8, "key"), encoded)
}

func TestOpenRequiresInitialSettings(t *testing.T) {
	_, err := Open(Options{ClusterID: 1, Directory: t.TempDir()})
	require.ErrorContains(t, err, "no InitialSettings")
}
