package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestLoginAfterRotationChecksThePasswordWithoutAHash(t *testing.T) {
	f := startFixture(t)
	testassert.RequireOK(f.backend.applyCommands(command.Command{Settings: new(command.DefaultSettings())}))(t)
	client := f.newClient("", "")
	testassert.RequireOK(client.UserAdd(t.Context(), "root", testPassword))(t)
	testassert.RequireOK(client.UserGrantRole(t.Context(), "root", "root"))(t)
	testassert.RequireOK(client.AuthEnable(t.Context()))(t)
	logIn := func(token, password string) (*pb.AuthenticateResponse, error) {
		return pb.NewAuthClient(client.ActiveConnection()).Authenticate(withMetadata(t, "token", token), &pb.AuthenticateRequest{Name: "root", Password: password})
	}
	oldToken := testassert.RequireOK(logIn("", testPassword))(t).Token
	// Such a token would pass for a certificate, and its watches would outlast the key.
	forged := f.backend.machine.Auth().IssueToken(auth.NewClaims(auth.Identity{User: "root"}, time.Now().Add(time.Hour)))
	require.ErrorIs(t, getError(f.backend.machine.Auth().ReadClaims(forged)), rpctypes.ErrGRPCInvalidAuthToken)

	testassert.RequireOK(f.backend.applyCommands(command.Command{Auth: auth.NewTokenKeyReplacement(), Identity: auth.Identity{User: "root"}}))(t)
	kv, put := pb.NewKVClient(f.dial()), &pb.PutRequest{Key: []byte("key")}
	require.ErrorIs(t, getError(kv.Put(withMetadata(t, "token", oldToken), put)), rpctypes.ErrGRPCInvalidAuthToken)
	newToken := testassert.RequireOK(logIn(oldToken, testPassword))(t).Token
	testassert.RequireOK(kv.Put(withMetadata(t, "token", newToken), put))(t)
	_, metrics := f.callHTTP(http.MethodGet, "/metrics", "")
	require.Contains(t, metrics, "\ntailrace_login_hashes_total 1\n")
	require.ErrorContains(t, getError(logIn(oldToken, "wrong")), "authentication failed")
}
