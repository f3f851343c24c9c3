package undo_test

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// runRestore restores from source to a new server.
func runRestore(t *testing.T, source *teststore.Server, flags ...string) (target *teststore.Server, err error) {
	target = teststore.Start(t, teststore.Devstore)
	_, err = runCommand(t, target, append([]string{"restore", "--from", devcluster.StoreURL, "--from-s3-endpoint", source.Endpoint}, flags...)...)
	return target, err
}

func startRestored(t *testing.T, source *teststore.Server, flags ...string) *fixture {
	target, err := runRestore(t, source, flags...)
	require.NoError(t, err)
	return newFixture(t, testcluster.Options{MemberCount: 1, InitializedStore: target})
}

func TestRestoreForksAnyPointOfWindow(t *testing.T) {
	f := startFixture(t, 2, time.Hour)
	firstRevision := f.putKey("/routes/a", "1")
	f.retainCheckpoints(2)
	lease := f.grantLease()
	f.putKey("/routes/b", "2", clientv3.WithLease(lease))
	beforeMistake := f.markTime()
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes", clientv3.WithPrefix()))(t)
	f.compactHistory()
	f.retainCheckpoints(1)
	lastRevision := f.putKey("/routes/c", "3")

	assert.Equal(t, map[string]string{"/routes/a": "1"}, startRestored(t, f.Store, "--revision", fmt.Sprint(firstRevision)).readValues("/routes"))
	assert.Equal(t, map[string]string{"/routes/c": "3"}, startRestored(t, f.Store).readValues("/routes"))
	fork := startRestored(t, f.Store, "--at", beforeMistake)
	assert.Equal(t, map[string]string{"/routes/a": "1", "/routes/b": "2"}, fork.readValues("/routes"))
	testassert.RequireOK(fork.client.Revoke(t.Context(), lease))(t)
	assert.Equal(t, map[string]string{"/routes/a": "1"}, fork.readValues("/routes"))
	assert.Greater(t, fork.putKey("/routes/d", "4"), lastRevision)
	assert.NotEqual(t, f.readStatus().ClusterID, fork.readStatus().ClusterID)
	assert.Equal(t, map[string]string{"/routes/c": "3"}, f.readValues("/routes"))
	assert.Contains(t, fork.requireOutput("settings", fork.formatEndpointsFlag()), "1h0m0s")
	assert.Empty(t, decodeLines[inspect.Verification](t, fork.requireOutput("verify", "-w", "json"))[0].Problems)

	for expected, flags := range map[string][]string{
		"does not exist yet":        {"--revision", "99999999"},
		"must be positive":          {"--revision", "0"},
		"is in the future":          {"--at", "2999-01-01T00:00:00Z"},
		"expected an RFC 3339 time": {"--at", "-5m"},
		"not both":                  {"--at", "1s", "--revision", "2"},
		"is not initialised":        {"--from", "s3://tailrace/other"},
		"give either a backup file": {"backup"},
	} {
		_, err := runRestore(t, f.Store, flags...)
		assert.ErrorContains(t, err, expected)
	}
	_, err := runCommand(t, f.Store, "restore", "--from", devcluster.StoreURL)
	assert.ErrorContains(t, err, "already initialised")
}

func TestStatusAndVerifyFollowWindow(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.retainCheckpoints(2)
	status := f.readStatus()
	assert.EqualValues(t, 1, status.Recovery.OldestRevision)
	assert.GreaterOrEqual(t, status.Recovery.RetainedCheckpoints, 2)
	assert.Greater(t, status.Recovery.Bytes, status.Log.Bytes)
	assert.InEpsilon(t, 0.023*float64(status.Recovery.Bytes)/(1<<30), status.Recovery.DollarsPerMonth, 1e-9)
	assert.EqualValues(t, 1, status.Log.FirstPosition)
	assert.InDelta(t, status.Log.Tail, status.Log.EntryCount, 64)
	assert.Regexp(t, `Recoverable +from 20.*, revision 1; .* a month`, f.requireOutput("status"))
	verify := func() inspect.Verification {
		return decodeLines[inspect.Verification](t, f.requireOutput("verify", "-w", "json"))[0]
	}
	assert.Empty(t, verify().Problems)

	oldestID := path.Base(testassert.RequireOK(f.bucket.List(t.Context(), "checkpoints/retained/", 1))(t)[0].Key)
	chunkKey := testassert.RequireOK(f.bucket.List(t.Context(), "checkpoints/data/"+oldestID+"/MANIFEST", 1))(t)[0].Key
	require.NoError(t, f.bucket.Delete(t.Context(), logformat.FormatKey(1), chunkKey))
	verification := verify()
	assert.True(t, verification.IsWhole, "the current state does not need them")
	require.Len(t, verification.Problems, 2)
	assert.Contains(t, verification.Problems[0].Description, chunkKey+" is missing")
	assert.Equal(t, logformat.FormatKey(1), verification.Problems[1].Key)

	f.requireOutput("settings", f.formatEndpointsFlag(), "--recovery-window", "0")
	f.writeUntil("the window is deleted", func() bool { return f.countObjects("checkpoints/retained/") == 0 && f.countObjects("retired/") > 0 })
	assert.Greater(t, f.readStatus().Recovery.OldestRevision, int64(2))
	_, err := runRestore(t, f.Store, "--revision", "2")
	assert.ErrorContains(t, err, "revision 2 is outside the recovery window, which starts at 20")
}

func TestRestoreFromClusterThatWritesAndTruncates(t *testing.T) {
	f := startFixture(t, 2, 0)
	f.requireOutput("settings", f.formatEndpointsFlag(), "--recovery-window", "5s")
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for count := 1; ctx.Err() == nil; count++ {
			_, _ = f.client.Txn(ctx).Then(clientv3.OpPut("a", fmt.Sprint(count)), clientv3.OpPut("b", fmt.Sprint(count))).Commit()
			time.Sleep(5 * time.Millisecond)
		}
	})
	testassert.WaitUntil(t, "the log is truncated", func() bool { return f.countObjects("retired/") > 0 })
	acknowledged := testassert.RequireOK(strconv.Atoi(f.readValues("a")["a"]))(t)
	values := startRestored(t, f.Store).readValues("")
	assert.Equal(t, values["a"], values["b"])
	assert.GreaterOrEqual(t, testassert.RequireOK(strconv.Atoi(values["a"]))(t), acknowledged)
}

func TestRestoreFromReplicaWithGapNeedsConsent(t *testing.T) {
	for name, release := range map[string]string{"this release": "", "release 0.1.2": testtool.FeatureVersion2Release} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, testcluster.Options{MemberCount: 1, Release: release})
			wholeRevision := f.putKey("before", "")
			f.putKey("lost", "")
			f.putKey("after", "")
			f.Members[0].Stop()
			lostKey := logformat.FormatKey(decodeLines[inspect.Entry](t, f.requireOutput("log", "lost", "-w", "json"))[0].Position)
			replica := teststore.Start(t, teststore.Devstore)
			replicaBucket := replica.Open(t, devcluster.StoreURL)
			for _, object := range testassert.RequireOK(f.bucket.List(t.Context(), "", 0))(t) {
				if object.Key != lostKey && !strings.HasPrefix(object.Key, "proofs/") {
					require.NoError(t, replicaBucket.Put(t.Context(), object.Key, testassert.RequireOK(f.bucket.Get(t.Context(), object.Key))(t)))
				}
			}
			listing := testassert.RequireOK(replicaBucket.List(t.Context(), "", 0))(t)

			target, err := runRestore(t, replica)
			assert.ErrorContains(t, err, lostKey+" is missing")
			assert.ErrorContains(t, err, fmt.Sprintf("the last whole revision is %d,", wholeRevision))
			assert.Empty(t, testassert.RequireOK(target.Open(t, devcluster.StoreURL).List(t.Context(), "", 0))(t))
			assert.Equal(t, map[string]string{"before": ""}, startRestored(t, replica, "--accept-gap").readValues(""))
			assert.Equal(t, listing, testassert.RequireOK(replicaBucket.List(t.Context(), "", 0))(t), "the source is only read")
		})
	}
}
