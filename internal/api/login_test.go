package api

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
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

func newSettingsCommand() command.Command {
	return command.Command{Settings: new(command.DefaultSettings())}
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

func (f loginFixture) requireFailedLogin(password, token string) {
	f.t.Helper()
	_, hashCount, err := f.logIn("alice", password, token)
	require.ErrorIs(f.t, err, rpctypes.ErrGRPCAuthFailed)
	require.EqualValues(f.t, 1, hashCount)
}

func TestRepeatedLoginNeedsNoHashOnAnyMember(t *testing.T) {
	commands := newAuthCommands(t)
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
	f := startLoginFixture(t, newAuthCommands(t))
	first, tokens, start := f.requireLogin("alice", "", 1), map[string]bool{}, time.Now()
	for range 20 {
		tokens[f.requireLogin("alice", first, 0)] = true
		time.Sleep(time.Millisecond)
	}
	require.LessOrEqual(t, len(tokens), 2+int(time.Since(start).Seconds()))
}

func TestTokenDoesNotReplacePassword(t *testing.T) {
	for name, operation := range map[string]*auth.Operation{
		"changed": {Kind: auth.UserChangePassword, User: "alice"}, "deleted": {Kind: auth.UserDelete, User: "alice"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startLoginFixture(t, newAuthCommands(t))
			token := f.requireLogin("alice", "", 1)
			f.requireFailedLogin("incorrect", token)
			f.requireFailedLogin("incorrect", token)
			// After a wrong guess, a right one is as slow, so the holder of a token cannot skip the hash.
			f.requireLogin("alice", token, 1)
			f.requireLogin("alice", token, 0)

			f.backend.commitElsewhere(command.Command{Identity: auth.Identity{User: "root"}, Auth: operation})
			f.requireFailedLogin(testPassword, token)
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
func runSlowHash(ctx context.Context, t *testing.T, queue *hashQueue, client hashClient, port uint16) (hasStarted bool, err error) {
	connection, leave, err := queue.admitCall(client, netip.AddrPortFrom(client.host, port), 0)
	require.NoError(t, err)
	defer leave()
	err = queue.runHash(ctx, connection, func() {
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
			client := newHostClient(byte(name))
			if name <= 'Z' {
				client = hashClient{user: string(name)}
			}
			calls.Go(func() {
				testassert.RequireOK(runSlowHash(t.Context(), t, queue, client, 0))(t)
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
				hasStarted, _ := runSlowHash(ctx, t, queue, hashClient{}, 0)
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

func newHostClient(index byte) hashClient {
	return hashClient{host: netip.AddrFrom4([4]byte{127, 0, 0, index})}
}

func TestConnectionsOfOneClientTakeTurns(t *testing.T) {
	for _, client := range []hashClient{newHostClient(1), {user: "shared"}} {
		synctest.Test(t, func(t *testing.T) {
			queue, order := newHashQueue(1, 5), make(chan rune, 10)
			for _, port := range "xxxxxyz" {
				go func() {
					testassert.RequireOK(runSlowHash(t.Context(), t, queue, client, uint16(port)))(t)
					order <- port
				}()
				synctest.Wait()
			}
			for _, expected := range "xxyzxxx" {
				require.Equal(t, string(expected), string(<-order))
			}
			require.Empty(t, queue.shares)
		})
	}
}

func TestFullHashQueueAdmitsOtherClients(t *testing.T) {
	const limit = 100
	queue := newHashQueue(1, limit)
	isAdmitted := func(client hashClient, requestBytes int) bool {
		_, _, err := queue.admitCall(client, netip.AddrPortFrom(client.host, 1), requestBytes)
		return err == nil
	}
	admittedCount := 0
	for index := range byte(10) {
		for isAdmitted(newHostClient(index), 0) {
			admittedCount++
		}
	}
	require.LessOrEqual(t, admittedCount, 2*limit+10)
	require.False(t, isAdmitted(newHostClient(10), loginWeightBytes))
	require.True(t, isAdmitted(newHostClient(10), 0))
	for range limit {
		require.True(t, isAdmitted(hashClient{user: "alice"}, 0))
	}
}

func TestCostlyHashDeniesNoHashToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newHashQueue(1, 10)
		connection, _, err := queue.admitCall(newHostClient(1), netip.AddrPort{}, 0)
		require.NoError(t, err)
		require.NoError(t, queue.runHash(t.Context(), connection, func() { time.Sleep(4 * time.Second) }))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.True(t, testassert.RequireOK(runSlowHash(ctx, t, queue, newHostClient(2), 0))(t))
	})
}

func TestFullConnectionCausesNoRefusalOfJSONLogins(t *testing.T) {
	f := startLoginFixture(t, newAuthCommands(t), func(c *Config) { c.MaxInflightRequests = 1 })
	openGate := f.backend.closeGate(t)
	var results []<-chan error
	for index := range 3 {
		results = append(results, runAsync(func() error {
			client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
			body := fmt.Sprintf(`{"name":"alice","password":%q}`, testPassword)
			response, err := client.Post(f.listener.AdvertisedURLs()[0]+"/v3/auth/authenticate", "application/json", strings.NewReader(body))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("login %d has status %s", index, response.Status)
			}
			return nil
		}))
		f.backend.waitUntilBlocked(t, int64(len(results)))
	}
	openGate()
	for _, result := range results {
		require.NoError(t, <-result)
	}
}

func TestStolenTokenForcesNoHashOnOtherTokens(t *testing.T) {
	f := startLoginFixture(t, newAuthCommands(t))
	authState, own := f.server.state.Auth(), f.requireLogin("alice", "", 1)
	identity := testassert.RequireOK(authState.ReadClaims(own))(t).Identity
	var stolen []string
	for index := range maxSuspendedTags {
		claims := auth.NewClaims(identity, time.UnixMilli(int64(index)))
		claims.TagPassword(f.listener.tagKey.getKey(), testPassword)
		stolen = append(stolen, authState.IssueToken(claims))
	}
	f.requireFailedLogin("incorrect", stolen[0])
	f.requireLogin("alice", own, 0)

	// More tokens give no more guesses than the limit, and then one for each hash that matches.
	for _, token := range stolen {
		f.requireFailedLogin("incorrect", token)
	}
	f.requireLogin("alice", own, 1)
	f.requireLogin("alice", own, 0)
	f.requireFailedLogin("incorrect", stolen[0])
	f.requireLogin("alice", stolen[1], 1)
}
