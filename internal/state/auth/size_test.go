package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/keyrange"
)

func TestEstimatedBytesFollowChangesAndSurviveDecoding(t *testing.T) {
	s := NewState()
	for _, operation := range []Operation{
		{Kind: UserAdd, User: "alice"},
		{Kind: UserChangePassword, User: "alice", Secret: []byte("hash")},
		{Kind: RoleAdd, Role: "team"},
		{Kind: RoleGrantPermission, Role: "team", Permission: Permission{Range: keyrange.Range{Key: []byte("a")}}},
		{Kind: RoleGrantPermission, Role: "team", Permission: Permission{Range: keyrange.Range{Key: []byte("b")}}},
		{Kind: RoleRevokePermission, Role: "team", Permission: Permission{Range: keyrange.Range{Key: []byte("a")}}},
		{Kind: UserGrantRole, User: "alice", Role: "team"},
		{Kind: UserDelete, User: "alice"},
		{Kind: RoleDelete, Role: "team"},
	} {
		next, err := s.Apply(&operation)
		require.NoError(t, err)
		require.NotEqual(t, s.EstimateBytes(), next.EstimateBytes())
		var encoded codec.Writer
		next.Encode(&encoded)
		require.Equal(t, next.EstimateBytes(), DecodeState(codec.NewReader(encoded)).EstimateBytes())
		s = next
	}
	require.Zero(t, s.EstimateBytes())
}
