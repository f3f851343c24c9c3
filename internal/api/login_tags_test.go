package api

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// restartFixture is a new process with one hash slot, whose callers have tags of an earlier key.
type restartFixture struct {
	loginFixture
	earlierKey *TagKey
	identity   auth.Identity
}

func startRestartFixture(t *testing.T) restartFixture {
	f := startLoginFixture(t, newAuthCommands(t))
	f.service.hashes = newHashQueue(1, 1000)
	return restartFixture{f, newTagKey(time.Unix(1, 0)), testassert.RequireOK(f.server.state.Auth().CheckPassword("alice", testPassword))(t)}
}

// issueEarlierToken returns another token for each index.
func (f restartFixture) issueEarlierToken(index int) string {
	claims := auth.NewClaims(f.identity, time.UnixMilli(int64(index)))
	claims.TagPassword(f.earlierKey.getKey(), testPassword)
	return f.server.state.Auth().IssueToken(claims)
}

// queueLogins queues one login for each password, in order and each with its own token, and calls beforeTurns while all wait.
func (f restartFixture) queueLogins(passwords []string, beforeTurns func()) (results []error, hashCount int) {
	queue, previousCount := f.service.hashes, f.countHashes()
	connection, leave, err := queue.admitCall(hashClient{user: "alice"}, getCallerConnection(f.t.Context()), 0)
	require.NoError(f.t, err)
	defer leave()
	var calls []<-chan error
	require.NoError(f.t, queue.runHash(f.t.Context(), connection, func() {
		for index, password := range passwords {
			ctx := metadata.NewIncomingContext(f.t.Context(), metadata.Pairs("token", f.issueEarlierToken(index)))
			calls = append(calls, runAsync(func() error {
				return getError(f.service.Authenticate(ctx, &pb.AuthenticateRequest{Name: "alice", Password: password}))
			}))
			waitUntil(f.t, func() bool {
				queue.mutex.Lock()
				defer queue.mutex.Unlock()
				return connection.waiters.Len() == len(calls)
			})
		}
		beforeTurns()
	}))
	for _, call := range calls {
		results = append(results, <-call)
	}
	return results, f.countHashes() - previousCount
}

func (f restartFixture) countHashes() int {
	var metric dto.Metric
	require.NoError(f.t, f.listener.metrics.loginHashes.Write(&metric))
	return int(metric.GetCounter().GetValue())
}

const queuedLoginCount = 5 * maxSuspendedTags

func TestQueuedLoginsNeedNoHashOnceTheTagKeyArrives(t *testing.T) {
	f := startRestartFixture(t)
	results, hashCount := f.queueLogins(slices.Repeat([]string{testPassword}, queuedLoginCount), func() { sendTagKey(f.earlierKey, f.listener.tagKey) })
	require.NoError(t, errors.Join(results...))
	require.Zero(t, hashCount)
}

func TestLoginsOfOneUserWithTagsOfALostKeyShareHashes(t *testing.T) {
	f := startRestartFixture(t)
	results, hashCount := f.queueLogins(slices.Repeat([]string{testPassword}, queuedLoginCount), func() {})
	require.NoError(t, errors.Join(results...))
	require.Equal(t, maxSuspendedTags, hashCount)
	f.requireLogin("alice", f.issueEarlierToken(queuedLoginCount), 0)
	f.requireLogin("alice", "", 1)
	f.requireLogin("root", f.issueEarlierToken(0), 1)
}

// Otherwise one login with the right password would test any number of waiting guesses.
func TestOneMatchingHashAllowsOneQueuedGuess(t *testing.T) {
	passwords := []string{testPassword}
	for index := range queuedLoginCount {
		passwords = append(passwords, fmt.Sprint("guess-", index))
	}
	passwords = append(passwords, testPassword)
	results, hashCount := startRestartFixture(t).queueLogins(passwords, func() {})
	require.Len(t, passwords, hashCount, "the last guess is right, and takes a hash too")
	for index, err := range results {
		require.Equal(t, passwords[index] == testPassword, err == nil, "login %d: %v", index, err)
	}
}

func TestVerifiedPasswordEndsWithItsCredentials(t *testing.T) {
	otherHash := testassert.RequireOK(bcrypt.GenerateFromPassword([]byte("changed"), bcrypt.MinCost))(t)
	for name, operations := range map[string][]*auth.Operation{
		"changed":     {{Kind: auth.UserChangePassword, User: "alice", Secret: otherHash}},
		"added again": {{Kind: auth.UserDelete, User: "alice"}, {Kind: auth.UserAdd, User: "alice", Secret: otherHash}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRestartFixture(t)
			f.requireLogin("alice", f.issueEarlierToken(1), 1)
			f.requireFailedLogin("incorrect", f.issueEarlierToken(0))
			results, _ := f.queueLogins([]string{testPassword}, func() {
				f.service.tags.resumeTag("alice", new(testassert.RequireOK(f.server.state.Auth().ReadClaims(f.issueEarlierToken(0)))(t)).GetPasswordTag())
				for _, operation := range operations {
					testassert.RequireOK(f.backend.applyCommands(command.Command{Identity: auth.Identity{User: "root"}, Auth: operation}))(t)
				}
			})
			require.ErrorIs(t, results[0], rpctypes.ErrGRPCAuthFailed, "a login that waited during the change")

			f.identity = testassert.RequireOK(f.server.state.Auth().CheckPassword("alice", "changed"))(t)
			f.requireFailedLogin(testPassword, f.issueEarlierToken(2))
		})
	}
}

func TestVerifiedPasswordLeavesMemoryAfterAWave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checker := newTagChecker(newTagKey(time.Now()))
		checker.addVerifiedClaims(auth.NewClaims(auth.Identity{User: "alice"}, time.Now()))
		time.Sleep(maxLoginWave + time.Second)
		_, found := checker.getVerifiedClaims("alice")
		require.False(t, found)
	})
}
