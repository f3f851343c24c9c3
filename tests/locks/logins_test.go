package locks_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

var hashCountLine = regexp.MustCompile(`(?m)^tailrace_login_hashes_total (\d+)$`)

func readHashCount(t testing.TB, member *testcluster.Member) int {
	response, err := http.Get(member.Endpoint() + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	match := hashCountLine.FindSubmatch(testassert.RequireOK(io.ReadAll(response.Body))(t))
	require.NotNil(t, match)
	return testassert.RequireOK(strconv.Atoi(string(match[1])))(t)
}

func formatUser(index int) string { return fmt.Sprint("service-", index) }

// enableAuth adds root and userCount users, who may use "services/". Each password is the user's name.
func enableAuth(ctx context.Context, t testing.TB, client *clientv3.Client, userCount int) {
	require.NoError(t, getError(client.RoleAdd(ctx, "service")))
	require.NoError(t, getError(client.RoleGrantPermission(ctx, "service", "services/", "services0", clientv3.PermissionType(clientv3.PermReadWrite))))
	roles := map[string]string{"root": "root"}
	for index := range userCount {
		roles[formatUser(index)] = "service"
	}
	var additions errgroup.Group
	for name, role := range roles {
		hash := testassert.RequireOK(bcrypt.GenerateFromPassword([]byte(name), bcrypt.MinCost))(t)
		additions.Go(func() error {
			request := &pb.AuthUserAddRequest{Name: name, HashedPassword: base64.StdEncoding.EncodeToString(hash)}
			if _, err := pb.NewAuthClient(client.ActiveConnection()).UserAdd(ctx, request); err != nil {
				return err
			}
			return getError(client.UserGrantRole(ctx, name, role))
		})
	}
	require.NoError(t, additions.Wait())
	require.NoError(t, getError(client.AuthEnable(ctx)))
}

// logIn sends one Authenticate call to member, with token unless that is empty.
func logIn(ctx context.Context, member *testcluster.Member, user, password, token string) (string, error) {
	client := member.NewClient()
	defer client.Close()
	response, err := client.Authenticate(metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token), user, password)
	if err != nil {
		return "", err
	}
	return response.Token, nil
}

// waitForSharedTagKey returns once every member accepts the tag of a token from the first.
func waitForSharedTagKey(ctx context.Context, t *testing.T, members []*testcluster.Member) {
	for _, member := range members[1:] {
		testassert.WaitUntil(t, member.Name+" has the shared key", func() bool {
			token, hashCount := testassert.RequireOK(logIn(ctx, members[0], "root", "root", ""))(t), readHashCount(t, member)
			require.NoError(t, getError(logIn(ctx, member, "root", "root", token)))
			return readHashCount(t, member) == hashCount
		})
	}
}

func TestRollingRestartCostsNoHashAndNoLease(t *testing.T) {
	const serviceCount, leaseTTL = 100, 15
	ctx := startTest(t)
	// The tokens expire during the test, as those of long-running services have.
	cluster := startCluster(t, testcluster.Options{MemberCount: 2, ServeFlags: []string{"--auth-token-ttl", "3"}})
	enableAuth(ctx, t, cluster.NewClient(), serviceCount)
	waitForSharedTagKey(ctx, t, cluster.Members)
	var endedCount atomic.Int64
	var renewalCounts [serviceCount]atomic.Int64
	var starts errgroup.Group
	for index := range serviceCount {
		name := formatUser(index)
		client := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints(), Username: name, Password: name})
		starts.Go(func() error {
			lease, err := client.Grant(ctx, leaseTTL)
			if err != nil {
				return err
			}
			renewals, err := client.KeepAlive(ctx, lease.ID)
			if err != nil {
				return err
			}
			go func() {
				for range renewals {
					renewalCounts[index].Add(1)
				}
				endedCount.Add(1)
			}()
			<-client.Watch(ctx, "services/"+name, clientv3.WithCreatedNotify())
			return getError(client.Put(ctx, "services/"+name, "", clientv3.WithLease(lease.ID)))
		})
	}
	require.NoError(t, starts.Wait())
	waitForRenewals := func() {
		for index := range renewalCounts {
			renewalCounts[index].Store(0)
		}
		for index := range renewalCounts {
			testassert.WaitUntil(t, "a lease is renewed", func() bool { return renewalCounts[index].Load() > 0 || endedCount.Load() > 0 })
		}
		require.Zero(t, endedCount.Load(), "lost leases")
	}
	waitForRenewals()
	for index, stopped := range cluster.Members {
		survivor := cluster.Members[1-index]
		hashCount := readHashCount(t, survivor)
		stopped.Stop()
		waitForRenewals()
		require.Equal(t, hashCount, readHashCount(t, survivor))
		stopped.Restart()
		waitForSharedTagKey(ctx, t, []*testcluster.Member{survivor, stopped})
	}
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints(), Username: "root", Password: "root"})
	require.EqualValues(t, serviceCount, countKeys(ctx, t, root, "services/"))
}

func TestOnlyCurrentPasswordLogsInWithToken(t *testing.T) {
	ctx, user := startTest(t), formatUser(0)
	cluster := startCluster(t, testcluster.Options{MemberCount: 2})
	enableAuth(ctx, t, cluster.NewClient(), 1)
	waitForSharedTagKey(ctx, t, cluster.Members)
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints()[:1], Username: "root", Password: "root"})
	first, second := cluster.Members[0], cluster.Members[1]

	token := testassert.RequireOK(logIn(ctx, first, user, user, ""))(t)
	require.ErrorIs(t, getError(logIn(ctx, first, user, "incorrect", token)), rpctypes.ErrAuthFailed)
	require.ErrorIs(t, getError(logIn(ctx, first, "root", user, token)), rpctypes.ErrAuthFailed)
	require.NoError(t, getError(root.UserChangePassword(ctx, user, "changed")))
	require.ErrorIs(t, getError(logIn(ctx, second, user, user, token)), rpctypes.ErrAuthFailed)
	token = testassert.RequireOK(logIn(ctx, second, user, "changed", token))(t)
	require.NoError(t, getError(root.UserDelete(ctx, user)))
	require.ErrorIs(t, getError(logIn(ctx, second, user, "changed", token)), rpctypes.ErrAuthFailed)
}

// The second member has no peer link during each change, so it lags until the login's barrier.
func TestTokenOfEarlierAccountDoesNotLogIn(t *testing.T) {
	ctx, user := startTest(t), formatUser(0)
	cluster := startCluster(t, testcluster.Options{MemberCount: 2, ProxyPeerLinks: true})
	enableAuth(ctx, t, cluster.NewClient(), 1)
	waitForSharedTagKey(ctx, t, cluster.Members)
	first, lagging := cluster.Members[0], cluster.Members[1]
	cluster.CutFromPeers(lagging)
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{first.Endpoint()}, Username: "root", Password: "root"})
	password := user
	for index, replacePassword := range []func(string){
		func(next string) { require.NoError(t, getError(root.UserChangePassword(ctx, user, next))) },
		func(next string) {
			require.NoError(t, getError(root.UserDelete(ctx, user)))
			require.NoError(t, getError(root.UserAdd(ctx, user, next)))
		},
		func(next string) {
			require.NoError(t, getError(root.AuthDisable(ctx)))
			require.NoError(t, getError(first.NewClient().UserChangePassword(ctx, user, next)))
			require.NoError(t, getError(first.NewClient().AuthEnable(ctx)))
		},
	} {
		token, next := testassert.RequireOK(logIn(ctx, lagging, user, password, ""))(t), fmt.Sprint("password-", index)
		replacePassword(next)
		require.ErrorIs(t, getError(logIn(ctx, lagging, user, password, token)), rpctypes.ErrAuthFailed)
		require.NoError(t, getError(logIn(ctx, lagging, user, next, token)))
		password = next
	}
}

// Both clusters set a password at the same auth revision, so only the token key tells the tokens apart.
func TestTokenOfOriginalClusterDoesNotLogInAfterRestore(t *testing.T) {
	ctx, user, backupPath := startTest(t), formatUser(0), filepath.Join(t.TempDir(), "backup")
	connectAsRoot := func(cluster *testcluster.Cluster) *clientv3.Client {
		return testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints(), Username: "root", Password: "root"})
	}
	original := startCluster(t, testcluster.Options{MemberCount: 1})
	enableAuth(ctx, t, original.NewClient(), 1)
	root := connectAsRoot(original)
	snapshot := testassert.RequireOK(root.SnapshotWithVersion(ctx))(t).Snapshot
	defer snapshot.Close()
	require.NoError(t, os.WriteFile(backupPath, testassert.RequireOK(io.ReadAll(snapshot))(t), 0o600))
	require.NoError(t, getError(root.UserChangePassword(ctx, user, "original")))
	token := testassert.RequireOK(logIn(ctx, original.Members[0], user, "original", ""))(t)

	store := teststore.Start(t, teststore.Devstore)
	output, err := testcluster.NewCommand(t, testTimeout,
		"restore", backupPath, "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint, "--work-dir", t.TempDir()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	restored := startCluster(t, testcluster.Options{MemberCount: 1, InitializedStore: store})
	require.NoError(t, getError(connectAsRoot(restored).UserChangePassword(ctx, user, "restored")))
	require.ErrorIs(t, getError(logIn(ctx, restored.Members[0], user, "original", token)), rpctypes.ErrAuthFailed)
	tokenCtx := metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	require.ErrorIs(t, getError(restored.NewClient().Put(tokenCtx, "services/key", "")), rpctypes.ErrInvalidAuthToken)
	require.NoError(t, getError(logIn(ctx, restored.Members[0], user, "restored", token)))
}

func TestWaveOfLoginsRefusesNoOtherCall(t *testing.T) {
	const inflightLimit = 8
	ctx, user := startTest(t), formatUser(0)
	cluster := startCluster(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--max-inflight-requests", strconv.Itoa(inflightLimit)}})
	anonymous := cluster.NewClient()
	enableAuth(ctx, t, anonymous, 1)
	service := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints(), Username: user, Password: user})

	waveCtx, endWave := context.WithCancel(ctx)
	var wave sync.WaitGroup
	defer wave.Wait()
	defer endWave()
	for range 2 * inflightLimit {
		wave.Go(func() {
			for waveCtx.Err() == nil {
				_, _ = anonymous.Authenticate(waveCtx, user, user)
			}
		})
	}
	for range 20 {
		require.NoError(t, getError(service.Put(ctx, "services/key", "")))
		watchCtx, cancel := context.WithCancel(ctx)
		require.True(t, (<-service.Watch(watchCtx, "services/key", clientv3.WithCreatedNotify())).Created)
		cancel()
	}
}

func TestUsersAndLocksWorkThroughUpgrade(t *testing.T) {
	ctx, user := startTest(t), formatUser(0)
	settings := command.DefaultSettings()
	settings.FeatureVersion = command.FeatureStrictApply
	cluster := startCluster(t, testcluster.Options{MemberCount: 2, UsePreviousRelease: true, Settings: settings})
	upgraded, previous := cluster.Members[0], cluster.Members[1]
	enableAuth(ctx, t, cluster.NewClient(), 3)
	upgraded.Upgrade()
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{upgraded.Endpoint()}, Username: "root", Password: "root"})
	require.NoError(t, getError(root.UserDelete(ctx, formatUser(1))))
	leaseID := grantLease(ctx, t, root)
	require.NoError(t, getError(acquireLock(ctx, root, "lock", grantLease(ctx, t, root))))
	require.Error(t, callWithTimeout(ctx, lockTimeout, func(ctx context.Context) error { return getError(acquireLock(ctx, root, "lock", leaseID)) }))
	testassert.WaitUntil(t, "the candidate is removed", func() bool { return countKeys(ctx, t, root, "lock/") == 1 })
	token := testassert.RequireOK(logIn(ctx, upgraded, user, user, ""))(t)
	tokenCtx := metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	require.NoError(t, getError(previous.NewClient().Put(tokenCtx, "services/key", "")))

	previous.Upgrade()
	require.NoError(t, getError(root.UserDelete(ctx, formatUser(2))))
	previous.Stop()
	previous.Restart()
	require.NoError(t, getError(previous.NewClient().Put(tokenCtx, "services/key", "")))
	require.ErrorIs(t, getError(previous.NewClient().Put(tokenCtx, "other", "")), rpctypes.ErrPermissionDenied)
	restartedRoot := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{previous.Endpoint()}, Username: "root", Password: "root"})
	require.Equal(t, []string{"root", user}, testassert.RequireOK(restartedRoot.UserList(ctx))(t).Users)
}
