package api

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// loginFixture calls an authService directly, so that it can count its hashes.
type loginFixture struct {
	*fixture
	service *authService
}

func startLoginFixture(t *testing.T, commands []command.Command, configure ...func(*Config)) loginFixture {
	f := startFixture(t, configure...)
	testassert.RequireOK(f.backend.applyCommands(commands...))(t)
	return loginFixture{f, newAuthService(f.server)}
}

func newFeatureCommand(version uint64) command.Command {
	settings := command.DefaultSettings()
	settings.FeatureVersion = version
	return command.Command{Settings: &settings}
}

func (f loginFixture) logIn(user, password, token string) (newToken string, hashCount int64, err error) {
	ctx, before := metadata.NewIncomingContext(f.t.Context(), metadata.Pairs("token", token)), f.service.hashes.startedCount
	response, err := f.service.Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password})
	return response.GetToken(), f.service.hashes.startedCount - before, err
}

func (f loginFixture) requireLogin(user, token string, expectedHashCount int64) string {
	f.t.Helper()
	newToken, hashCount, err := f.logIn(user, testPassword, token)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedHashCount, hashCount)
	return newToken
}

func (f loginFixture) requireFailedLogin(user, password, token string) {
	f.t.Helper()
	_, hashCount, err := f.logIn(user, password, token)
	require.ErrorIs(f.t, err, rpctypes.ErrGRPCAuthFailed)
	require.EqualValues(f.t, 1, hashCount)
}

func TestRepeatedLoginNeedsNoHashOnAnyMember(t *testing.T) {
	commands := append(newAuthCommands(t), newFeatureCommand(command.FeatureBoundedApply))
	first, second := startLoginFixture(t, commands), startLoginFixture(t, commands)
	authState := first.server.state.Auth()
	issued := testassert.RequireOK(authState.ReadClaims(first.requireLogin("alice", first.requireLogin("alice", "", 1), 0)))(t)
	claims := auth.NewClaims(issued.Identity, time.Now().Add(-time.Hour))
	claims.TagPassword(first.listener.tagKey.getKey(), testPassword)
	expired := authState.IssueToken(claims)
	first.requireLogin("alice", expired, 0)
	first.requireLogin("root", expired, 1)

	second.requireLogin("alice", expired, 1)
	sendTagKey(second.listener.tagKey, first.listener.tagKey)
	sendTagKey(first.listener.tagKey, second.listener.tagKey)
	renewed := second.requireLogin("alice", expired, 0)
	require.NoError(t, getError(authState.VerifyToken(renewed, time.Now())))
}

func TestRepeatedLoginsShareFewTokens(t *testing.T) {
	f := startLoginFixture(t, append(newAuthCommands(t), newFeatureCommand(command.FeatureBoundedApply)))
	first, tokens, start := f.requireLogin("alice", "", 1), map[string]bool{}, time.Now()
	for range 20 {
		tokens[f.requireLogin("alice", first, 0)] = true
		time.Sleep(time.Millisecond)
	}
	require.LessOrEqual(t, len(tokens), 2+int(time.Since(start).Seconds()))
}

func TestTokenHasNoTagWhileOlderMembersMayRun(t *testing.T) {
	f := startLoginFixture(t, append(newAuthCommands(t), newFeatureCommand(command.FeatureDeferredDeletion)))
	claims := testassert.RequireOK(f.server.state.Auth().ReadClaims(f.requireLogin("alice", "", 1)))(t)
	require.False(t, claims.HasPasswordTag())
}

func TestTokenDoesNotReplacePassword(t *testing.T) {
	for name, operation := range map[string]*auth.Operation{
		"changed": {Kind: auth.UserChangePassword, User: "alice"}, "deleted": {Kind: auth.UserDelete, User: "alice"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startLoginFixture(t, append(newAuthCommands(t), newFeatureCommand(command.FeatureBoundedApply)))
			token := f.requireLogin("alice", "", 1)
			f.requireFailedLogin("alice", "incorrect", token)
			f.requireFailedLogin("alice", "incorrect", token)
			// After a wrong guess, a right one is as slow, so the holder of a token cannot skip the hash.
			f.requireLogin("alice", token, 1)
			f.requireLogin("alice", token, 0)

			f.backend.commitElsewhere(command.Command{Identity: auth.Identity{User: "root"}, Auth: operation})
			f.requireFailedLogin("alice", testPassword, token)
		})
	}
}

func TestWaitingLoginsLeaveInflightLimitToOtherCalls(t *testing.T) {
	const limit = 4
	f := startLoginFixture(t, newAuthCommands(t), func(c *Config) { c.MaxInflightRequests = limit })
	conn, token := f.dial(), f.issueToken(t, "alice")
	startLogin := func(ctx context.Context) <-chan error {
		return runAsync(func() error {
			return getError(pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "alice", Password: testPassword}))
		})
	}
	openGate := f.backend.closeGate(t)
	var results []<-chan error
	for range limit {
		results = append(results, startLogin(t.Context()))
	}
	f.backend.waitUntilBlocked(t, limit)
	require.ErrorIs(t, <-startLogin(t.Context()), errTooManyLogins)

	ctx := withMetadata(t, "token", token)
	require.NoError(t, getError(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("alice/key"), Serializable: true})))
	results = append(results, startLogin(ctx))
	f.backend.waitUntilBlocked(t, limit+1)
	openGate()
	for _, result := range results {
		require.NoError(t, <-result)
	}
}

const testHashTime = 100 * time.Millisecond

// runSlowHash reports whether the hash started.
func runSlowHash(ctx context.Context, t *testing.T, queue *hashQueue, client hashClient) (hasStarted bool, err error) {
	share, leave, err := queue.admitCall(client, 0)
	require.NoError(t, err)
	defer leave()
	err = queue.runHash(ctx, share, func() {
		hasStarted = true
		time.Sleep(testHashTime)
	})
	return hasStarted, err
}

func TestHashQueueServesUsersFirstAndClientsInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHashQueue(1, 1000)
		var order string
		var calls sync.WaitGroup
		for _, name := range "xxxxyAAAAAAAAB" {
			client := hashClient{host: string(name)}
			if name <= 'Z' {
				client = hashClient{user: string(name)}
			}
			calls.Go(func() {
				testassert.RequireOK(runSlowHash(t.Context(), t, queue, client))(t)
				queue.mutex.Lock()
				defer queue.mutex.Unlock()
				order += string(name)
			})
			synctest.Wait()
		}
		calls.Wait()
		require.Equal(t, "xABAAAAxAAAyxx", order)
		require.Empty(t, queue.shares)
	})
}

func TestOverloadedHashQueueWastesNoHash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, arrivalInterval = 1000, testHashTime / 10
		queue, outcomes := newHashQueue(1, callCount), make(chan string, callCount)
		for range callCount {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				hasStarted, _ := runSlowHash(ctx, t, queue, hashClient{})
				outcomes <- fmt.Sprint(hasStarted, " ", ctx.Err() == nil)
			}()
			time.Sleep(arrivalInterval)
		}
		counts := map[string]int{}
		for range callCount {
			counts[<-outcomes]++
		}
		require.Zero(t, counts["true false"], "hashes that ended after their deadline")
		require.Zero(t, counts["false true"], "calls that failed before their deadline")
		require.GreaterOrEqual(t, counts["true true"], int(callCount*arrivalInterval/testHashTime))
	})
}
