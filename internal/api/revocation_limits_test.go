package api

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func (f accessFixture) rotateKeysElsewhere() {
	f.backend.commitElsewhere(command.Command{Identity: commandtest.Root, Auth: auth.NewTokenKeyReplacement()})
}

// callWithToken returns the error of the first response.
func (f accessFixture) callWithToken(t *testing.T, token, method string, request proto.Message) error {
	return startCall(withMetadata(t, "token", token), t, f.dial(), method, request).RecvMsg(new(emptypb.Empty))
}

func (f accessFixture) putWithToken(t *testing.T, token string) error {
	return f.callWithToken(t, token, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: testKey})
}

func newPasswordChange() command.Command {
	return command.Command{Identity: commandtest.Root, Auth: &auth.Operation{Kind: auth.UserChangePassword, User: "alice"}}
}

func TestRotationRefusesQueuedWrite(t *testing.T) {
	f := startAccessFixture(t)
	token := f.issueToken(t, "alice")
	f.interceptProposals(func(proposal command.Command) {
		if proposal.Put != nil {
			f.rotateKeysElsewhere()
		}
	})
	assert.Error(t, f.putWithToken(t, token))
}

// stalledBarrierBackend times out each barrier while isStalled is set.
type stalledBarrierBackend struct {
	*localBackend
	isStalled atomic.Bool
}

func (b *stalledBarrierBackend) Barrier(ctx context.Context) error {
	if b.isStalled.Load() {
		return rpctypes.ErrGRPCTimeout
	}
	return b.localBackend.Barrier(ctx)
}

func TestMemberWithoutStoreRefusesDiagnosticsAfterRotation(t *testing.T) {
	f := startAccessFixture(t)
	token := f.issueToken(t, "alice")
	f.server.Stop(t.Context())
	backend := &stalledBarrierBackend{localBackend: f.backend}
	require.NoError(t, f.serveBackend(backend))
	backend.isStalled.Store(true)
	f.rotateKeysElsewhere()
	for _, method := range []string{adminpb.Admin_GetUsage_FullMethodName, pb.Maintenance_Defragment_FullMethodName, pb.Maintenance_MoveLeader_FullMethodName} {
		assert.ErrorIs(t, f.callWithToken(t, token, method, new(emptypb.Empty)), rpctypes.ErrGRPCTimeout, method)
	}
	assert.ErrorIs(t, f.callWithToken(t, token, pb.Cluster_MemberList_FullMethodName, &pb.MemberListRequest{Linearizable: true}), rpctypes.ErrGRPCTimeout)
	for _, method := range []string{pb.Cluster_MemberList_FullMethodName, pb.Maintenance_Status_FullMethodName} {
		assert.Error(knownbug.ExpectFailure(t, "5.10"), f.callWithToken(t, token, method, new(emptypb.Empty)), method)
	}
}

func TestRevokedJWTWithConstantRevisionStaysRevoked(t *testing.T) {
	f := startAccessFixture(t)
	revision := f.backend.machine.Auth().Revision() + 2
	dated, undated := f.signJWT(jwt.MapClaims{"revision": revision, "iat": time.Now().Unix()}), f.signJWT(jwt.MapClaims{"revision": revision})
	f.backend.dateOffset.Store(int64(3 * time.Second))
	f.applyAsRoot(newPasswordChange())
	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.RoleAdd, Role: "unrelated"}})
	requireAccessDenied(t, f.putWithToken(t, dated))
	requireAccessDenied(t, f.putWithToken(t, undated))
}
