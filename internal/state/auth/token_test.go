package auth

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
)

func TestFailedLoginDoesNotShowWhetherUserExists(t *testing.T) {
	s := applyAll(t, newEnabledState(t), &pb.AuthUserAddRequest{Name: "unset", Password: "x"}, &pb.AuthUserChangePasswordRequest{Name: "unset"})
	for _, name := range []string{"alice", "unknown", "root", "unset"} {
		_, err := s.CheckPassword(name, "incorrect")
		require.Equal(t, rpctypes.ErrGRPCAuthFailed, err, name)
	}
	// bcrypt reports a mismatch only after it has computed the whole hash.
	require.ErrorIs(t, bcrypt.CompareHashAndPassword(newDecoyHash(bcrypt.DefaultCost), nil), bcrypt.ErrMismatchedHashAndPassword)
	cost, err := bcrypt.Cost(newDecoyHash(bcrypt.DefaultCost))
	require.NoError(t, err)
	require.Equal(t, bcrypt.DefaultCost, cost)
}

func TestPasswordTagMatchesOnlyItsKeyAndPassword(t *testing.T) {
	s, tagKey := newEnabledState(t), []byte("tag key")
	identity, err := s.CheckPassword("alice", "first password")
	require.NoError(t, err)
	issued := NewClaims(identity, time.UnixMilli(1))
	require.False(t, issued.MatchesPassword(tagKey, ""))
	issued.TagPassword(tagKey, "first password")

	claims, err := s.ReadClaims(s.IssueToken(issued))
	require.NoError(t, err)
	require.True(t, claims.MatchesPassword(tagKey, "first password"))
	require.False(t, claims.MatchesPassword(tagKey, "first passwore"))
	require.False(t, claims.MatchesPassword(s.tokenKey, "first password"))
}

func TestCostlyPasswordHashIsRefused(t *testing.T) {
	hash := strings.Replace(string(newDecoyHash(bcrypt.DefaultCost)), "$10$", "$31$", 1)
	_, err := NewOperation(&pb.AuthUserAddRequest{Name: "alice", HashedPassword: base64.StdEncoding.EncodeToString([]byte(hash))}, bcrypt.DefaultCost)
	require.ErrorContains(t, err, "cost 31")
}
