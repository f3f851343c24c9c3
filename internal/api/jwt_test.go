package api

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestOutsideTokenMustFollowItsUsersCredentials(t *testing.T) {
	invalid := rpctypes.ErrGRPCInvalidAuthToken
	for name, test := range map[string]struct {
		operations []*auth.Operation
		// undatedErr is expected for a token that does not show when it was issued.
		undatedErr error
	}{
		"password change": {[]*auth.Operation{{Kind: auth.UserChangePassword, User: "alice"}}, invalid},
		"new user":        {[]*auth.Operation{{Kind: auth.UserDelete, User: "alice"}, {Kind: auth.UserAdd, User: "alice"}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := startAccessFixture(t, command.FeatureStrictApply)
			leases := pb.NewLeaseClient(f.dial())
			checkClaims := func(claims jwt.MapClaims, expected error) {
				_, err := leases.LeaseGrant(withMetadata(t, "token", f.signJWT(claims)), &pb.LeaseGrantRequest{TTL: 60})
				assert.ErrorIs(t, err, expected, claims)
			}
			checkClaims(jwt.MapClaims{}, nil)
			oldRevision, oldTime := f.backend.machine.Auth().Revision(), time.Now().Add(-3*time.Second).Unix()
			for _, operation := range test.operations {
				f.applyAsRoot(command.Command{Auth: operation})
			}

			checkClaims(jwt.MapClaims{"revision": oldRevision}, invalid)
			checkClaims(jwt.MapClaims{"revision": f.backend.machine.Auth().Revision(), "iat": time.Now().Unix()}, nil)
			for _, constant := range []any{nil, 1, -1, 1e9, 1e30, "text"} {
				checkClaims(jwt.MapClaims{"revision": constant, "iat": oldTime}, invalid)
				checkClaims(jwt.MapClaims{"revision": constant, "iat": time.Now().Add(2 * time.Second).Unix()}, nil)
				checkClaims(jwt.MapClaims{"revision": constant}, test.undatedErr)
			}
		})
	}
}
