package recovery

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// startDefaultFixture starts members with default flags, which take no checkpoint
// during a test, and writes 100 keys.
func startDefaultFixture(t *testing.T, options testcluster.Options) *fixture {
	t.Parallel()
	c := testcluster.Start(t, options)
	f := &fixture{Cluster: c, t: t, bucket: c.Store.Open(t, devcluster.StoreURL), expectedValues: map[string]write{}}
	f.putKeys(f.Members[0], 100)
	return f
}

func (f *fixture) putKeys(member *testcluster.Member, count int) {
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	for client, expectedCount := member.NewClient(), f.countWrites()+count; f.countWrites() < expectedCount; {
		require.NoError(f.t, ctx.Err())
		f.putNewKey(ctx, client)
	}
}

func (f *fixture) deleteObjects(objects []objectstore.ObjectInfo) {
	for _, object := range objects {
		require.NoError(f.t, f.bucket.Delete(f.t.Context(), object.Key))
	}
}

// runCommand returns the standard output, and an error that includes the standard error.
func runCommand(t *testing.T, store *teststore.Server, arguments ...string) (string, error) {
	command := testcluster.NewCommand(t, waitTimeout, append(arguments, "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint)...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &errorOutput)
	}
	return string(output), err
}

func (f *fixture) verifyBucket() (verification inspect.Verification) {
	f.t.Helper()
	output, err := runCommand(f.t, f.Store, "verify", "-w", "json")
	require.NoError(f.t, json.Unmarshal([]byte(output), &verification), "%v", err)
	if verification.IsWhole {
		require.NoError(f.t, err)
	} else {
		require.ErrorContains(f.t, err, "exit status 1")
	}
	return verification
}

// requireStop waits for member to exit, and starts it again as a supervisor does. Each
// process must name key and the command that rebuilds the cluster, and none may serve.
func (f *fixture) requireStop(member *testcluster.Member, key string) {
	f.t.Helper()
	require.Error(f.t, member.WaitExit())
	output := member.ReadLog()
	for range 2 {
		assert.Contains(f.t, output, key)
		assert.Contains(f.t, output, "tailrace restore --from-data-dir "+member.DataDirectory)
		previousLength := len(member.ReadLog())
		member.Start()
		require.Error(f.t, member.WaitExit())
		output = member.ReadLog()[previousLength:]
		assert.NotContains(f.t, output, "serving clients")
	}
}

// requireRebuild creates a cluster from the data directory of member, and checks every acknowledged write.
func (f *fixture) requireRebuild(member *testcluster.Member) *testcluster.Cluster {
	f.t.Helper()
	store := teststore.Start(f.t, teststore.Devstore)
	testassert.RequireOK(runCommand(f.t, store, "restore", "--from-data-dir", member.DataDirectory))(f.t)
	rebuilt := testcluster.Start(f.t, testcluster.Options{MemberCount: 1, InitializedStore: store})
	f.requireWrites(rebuilt.Members[0])
	return rebuilt
}

func TestRunningMembersRepairDeletedEntry(t *testing.T) {
	for name, hasPeerLinks := range map[string]bool{"with peer links": true, "without peer links": false} {
		t.Run(name, func(t *testing.T) {
			f := startDefaultFixture(t, testcluster.Options{MemberCount: 2, ProxyPeerLinks: true})
			key := logformat.FormatKey(50)
			f.deleteObjects(f.listObjects(key))
			added := f.AddStoppedMember()
			if !hasPeerLinks {
				f.CutFromPeers(added)
				// Busy members read the records every few seconds, and idle ones once a minute.
				defer f.startWriters(f.Members[0])()
			}
			added.Start()
			f.requireWrites(added, f.Members[0], f.Members[1])
			testassert.WaitUntil(t, "the bucket is whole", func() bool { return f.verifyBucket().IsWhole })
			assert.Empty(t, f.listObjects(key), "the position must not be filled")
			assert.NotContains(t, f.Members[0].ReadLog()+f.Members[1].ReadLog(), restoredMessage)
		})
	}
}

func TestLifecycleRuleExpiresObjectsWhileMemberIsStopped(t *testing.T) {
	f := startFixture(t, 2, nil)
	writer, stopped := f.Members[0], f.Members[1]
	f.writeUntilTruncated(f.Members...)
	stopped.Stop()
	f.writeUntilTruncated(writer)
	var expired []objectstore.ObjectInfo
	for _, prefix := range []string{"retired/", "pins/", "checkpoints/", logformat.KeyPrefix} {
		expired = append(expired, f.listObjects(prefix)...)
	}
	f.putKeys(writer, 1)
	f.deleteObjects(expired)

	stopped.Start()
	f.requireWrites(stopped, writer)
	assert.NotContains(t, writer.ReadLog(), restoredMessage)
	testassert.WaitUntil(t, "the bucket is whole", func() bool { return f.verifyBucket().IsWhole })
}

func TestMemberRefusesIncompleteCopyOfBucket(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	member, key := f.Members[0], logformat.FormatKey(50)
	member.Stop()
	member.Wipe()
	// The copy lacks the member records too, so only later entries show the gap.
	f.deleteObjects(append(f.listObjects(key), f.listObjects("members/")...))
	member.Start()
	f.requireStop(member, key)
	assert.Empty(t, f.listObjects(key), "the position must not be filled")
}

func TestExpiredPrefixStopsMembersAndDataDirectoryRebuildsCluster(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 2})
	f.requireWrites(f.Members...)
	f.deleteObjects(f.listObjects(""))
	for _, member := range f.Members {
		f.requireStop(member, cluster.IdentityKey)
	}
	f.requireRebuild(f.Members[1])
}

func TestRollbackStopsMemberAndKeepsItsState(t *testing.T) {
	for name, isRunning := range map[string]bool{"running": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
			member, lastKey := f.Members[0], logformat.FormatKey(f.getTail())
			if !isRunning {
				member.Stop()
			}
			lost := f.listObjects(logformat.KeyPrefix)[50:]
			f.deleteObjects(append(lost, f.listObjects("members/")...))
			if isRunning {
				// Its audits read both the last entry and the one that was last an interval ago.
				require.Error(t, member.WaitExit())
				output := member.ReadLog()
				index := slices.IndexFunc(lost, func(object objectstore.ObjectInfo) bool {
					return strings.Contains(output, object.Key+" is missing with all later entries")
				})
				require.GreaterOrEqual(t, index, 0, output)
				lastKey = lost[index].Key
				assert.Contains(t, output, "tailrace restore --from-data-dir "+member.DataDirectory)
			}
			member.Start()
			f.requireStop(member, lastKey)
			f.requireRebuild(member)
		})
	}
}

func TestOldMemberStopsAndNewClusterPassesItsEntries(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	old, strayKey := f.Members[0], logformat.FormatKey(f.getTail())
	client, stray := old.NewClient(), testassert.RequireOK(f.bucket.Get(t.Context(), strayKey))(t)
	old.Pause()
	f.deleteObjects(f.listObjects(""))
	testassert.RequireOK(runCommand(t, f.Store, "init"))(t)
	require.NoError(t, f.bucket.Put(t.Context(), strayKey, stray)) // A claim that was in flight.
	time.Sleep(2 * time.Second)                                    // The member's last check of cluster.json expires.
	old.Resume()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := client.Put(ctx, "lost", "")
	require.Error(t, err)
	f.requireStop(old, cluster.IdentityKey)
	f.requireRebuild(old)

	f.expectedValues = map[string]write{}
	first := f.AddMember()
	first.WaitReady()
	f.putKeys(first, 120)
	require.Greater(t, logformat.FormatKey(f.getTail()), strayKey)
	f.requireWrites(first, f.AddMember())
	assert.True(t, f.verifyBucket().IsWhole)
}
