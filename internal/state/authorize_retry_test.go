package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestRetriedPutGetsItsResponseAfterAnotherUserHasAttachedAKey(t *testing.T) {
	isRetryAnswered := func(featureVersion uint64) bool {
		h := newAuthHarness(t)
		h.updateSettings(func(settings *command.Settings) { settings.FeatureVersion = featureVersion })
		put := withUser("alice", newPutCommand("own", "", 2))
		put.RequestID = "applied"
		first := h.applyCommand(put)
		require.NoError(t, first.Err)
		h.requireApplied(withUser("root", newPutCommand("secret", "", 2)))
		revision, retry, unused := h.Revision(), h.applyCommand(put), put
		unused.RequestID = "unused"
		require.ErrorIs(t, h.applyCommand(unused).Err, rpctypes.ErrGRPCPermissionDenied)
		revocation := withUser("alice", newRevokeCommand(2))
		revocation.RequestID = put.RequestID
		require.ErrorIs(t, h.applyCommand(revocation).Err, rpctypes.ErrGRPCPermissionDenied)
		h.requireApplied(withUser("root", command.Command{Auth: &auth.Operation{Kind: auth.UserRevokeRole, User: "alice", Role: "team"}}))
		require.ErrorIs(t, h.applyCommand(put).Err, rpctypes.ErrGRPCPermissionDenied)
		require.Equal(t, revision, h.Revision())
		return proto.Equal(first.Response, retry.Response)
	}
	assert.True(t, isRetryAnswered(command.FeatureStrictApply))
	assert.False(t, isRetryAnswered(command.FeatureBoundedApply), "the frozen rule")
}
