package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
)

func TestFailedLoginsDoEqualWorkForAllNames(t *testing.T) {
	require.ErrorIs(t, bcrypt.CompareHashAndPassword(newDecoyHash(bcrypt.MinCost), nil), bcrypt.ErrMismatchedHashAndPassword)
	s := Import(true, 1, []*authpb.User{
		{Name: []byte("cheap"), Password: newDecoyHash(bcrypt.MinCost)}, {Name: []byte("default"), Password: newDecoyHash(bcrypt.DefaultCost)},
		{Name: []byte("invalid"), Password: []byte("text")}, {Name: []byte("none"), Options: &authpb.UserAddOptions{NoPassword: true}},
	}, nil)
	requireCost := func(expectedCost int) {
		t.Helper()
		for _, name := range []string{"cheap", "default", "costly", "invalid", "none", "unknown"} {
			roundCount := 0
			_, err := s.checkPasswordWith(name, func(hash []byte) error {
				cost, err := bcrypt.Cost(hash)
				require.NoError(t, err)
				roundCount += 1 << cost
				return bcrypt.ErrMismatchedHashAndPassword
			})
			require.ErrorIs(t, err, rpctypes.ErrGRPCAuthFailed)
			require.Equal(t, 1<<expectedCost, roundCount, name)
		}
	}
	requireCost(bcrypt.DefaultCost)
	s, err := s.Apply(&Operation{Kind: UserAdd, User: "costly", Secret: newDecoyHash(12)})
	require.NoError(t, err)
	requireCost(12)
	s, err = s.Apply(&Operation{Kind: UserDelete, User: "costly"})
	require.NoError(t, err)
	requireCost(bcrypt.DefaultCost)
}
