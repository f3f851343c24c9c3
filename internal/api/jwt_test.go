package api

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestOutsideTokenMustFollowItsUsersCredentials(t *testing.T) {
	invalid := rpctypes.ErrGRPCInvalidAuthToken
	for name, operations := range map[string][]*auth.Operation{
		"password change": {{Kind: auth.UserChangePassword, User: "alice"}},
		"new user":        {{Kind: auth.UserDelete, User: "alice"}, {Kind: auth.UserAdd, User: "alice"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startAccessFixture(t)
			leases := pb.NewLeaseClient(f.dial())
			checkClaims := func(claims jwt.MapClaims, expected error) {
				_, err := leases.LeaseGrant(withMetadata(t, "token", f.signJWT(claims)), &pb.LeaseGrantRequest{TTL: 60})
				assert.ErrorIs(t, err, expected, claims)
			}
			checkClaims(jwt.MapClaims{}, nil)
			oldRevision, oldTime := f.backend.machine.Auth().Revision(), time.Now().Add(-3*time.Second).Unix()
			for _, operation := range operations {
				f.applyAsRoot(command.Command{Auth: operation})
			}

			checkClaims(jwt.MapClaims{"revision": oldRevision}, invalid)
			checkClaims(jwt.MapClaims{"revision": f.backend.machine.Auth().Revision(), "iat": time.Now().Unix()}, nil)
			for _, constant := range []any{nil, 1, -1, 1e9, 1e30, "text"} {
				checkClaims(jwt.MapClaims{"revision": constant, "iat": oldTime}, invalid)
				checkClaims(jwt.MapClaims{"revision": constant, "iat": time.Now().Add(2 * time.Second).Unix()}, nil)
				checkClaims(jwt.MapClaims{"revision": constant}, invalid)
			}
		})
	}
}

func TestLaggingMemberAcceptsJWTIssuedAfterPasswordChange(t *testing.T) {
	for method, request := range map[string]proto.Message{
		pb.KV_Put_FullMethodName:               &pb.PutRequest{Key: testKey},
		pb.KV_Range_FullMethodName:             &pb.RangeRequest{Key: testKey},
		pb.Lease_LeaseKeepAlive_FullMethodName: &pb.LeaseKeepAliveRequest{ID: 1},
		concurrencypb.Lock_Lock_FullMethodName: &concurrencypb.LockRequest{Name: testKey, Lease: 1},
	} {
		f := startAccessFixture(t)
		token := f.signJWT(jwt.MapClaims{"revision": f.backend.machine.Auth().Revision() + 1, "iat": time.Now().Unix()})
		f.backend.commitElsewhere(newPasswordChange())
		assert.NoError(t, f.callWithToken(t, token, method, request), method)
	}
}

func TestRevokedJWTStaysRevokedWhenDateMovesBack(t *testing.T) {
	for name, test := range map[string]struct{ before, after []auth.OperationKind }{
		"correction alone":       {[]auth.OperationKind{auth.UserChangePassword}, nil},
		"second password change": {[]auth.OperationKind{auth.UserChangePassword}, []auth.OperationKind{auth.UserChangePassword}},
		"deleted and added":      {[]auth.OperationKind{auth.UserChangePassword}, []auth.OperationKind{auth.UserDelete, auth.UserAdd}},
		"added again":            {[]auth.OperationKind{auth.UserDelete}, []auth.OperationKind{auth.UserAdd}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startAccessFixture(t)
			token := f.signJWT(jwt.MapClaims{"iat": time.Now().Unix()})
			applyOperations := func(offset time.Duration, kinds []auth.OperationKind) {
				for _, kind := range kinds {
					f.applyWithStoreOffset(offset, command.Command{Auth: &auth.Operation{Kind: kind, User: "alice"}})
				}
			}
			applyOperations(0, test.before)
			requireAccessDenied(t, f.putWithToken(t, token))
			f.applyWithStoreOffset(-time.Hour, command.Command{DeletionStep: &command.DeletionStep{}})
			applyOperations(-time.Hour, test.after)
			assert.ErrorIs(t, f.putWithToken(t, token), rpctypes.ErrGRPCInvalidAuthToken)
		})
	}
}

// applyWithStoreOffset sets the store's date to offset from the present, and applies proposal with the reading that a replica attaches.
func (f accessFixture) applyWithStoreOffset(offset time.Duration, proposal command.Command) {
	f.backend.dateOffset.Store(int64(offset))
	proposal.Clocks = &command.ClockReading{Position: f.backend.machine.Position(), StoreDate: time.Now().Add(offset).UnixMilli(), HostDate: time.Now().UnixMilli()}
	f.applyAsRoot(proposal)
}

func TestPasswordChangeWithDateBehindEndsJWT(t *testing.T) {
	f := startAccessFixture(t)
	f.backend.dateOffset.Store(int64(3 * time.Second))
	token := f.signJWT(jwt.MapClaims{"iat": time.Now().Add(3 * time.Second).Unix()})
	assert.NoError(t, f.putWithToken(t, token))
	f.applyWithStoreOffset(-time.Hour, newPasswordChange())
	assert.Error(t, f.putWithToken(t, token))
}

func TestTimeCorrectionAdmitsNewJWT(t *testing.T) {
	f := startAccessFixture(t)
	oldToken := f.signJWT(jwt.MapClaims{"iat": time.Now().Unix()})
	f.applyWithStoreOffset(time.Hour, newPasswordChange())
	f.applyWithStoreOffset(0, command.Command{DeletionStep: &command.DeletionStep{}})
	requireAccessDenied(t, f.putWithToken(t, oldToken))
	assert.NoError(t, f.putWithToken(t, f.signJWT(jwt.MapClaims{"revision": f.backend.machine.Auth().Revision(), "iat": time.Now().Unix()})))
	assert.NoError(t, f.putWithToken(t, f.signJWT(jwt.MapClaims{"iat": time.Now().Add(2 * time.Second).Unix()})))
}
