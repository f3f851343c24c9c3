package mistakes_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const sequentialKeyCount = 100

// putSequentialKeys commits one log entry for each key.
func putSequentialKeys(t *testing.T, member *testcluster.Member) {
	client := member.NewClient()
	for index := range sequentialKeyCount {
		testassert.RequireOK(client.Put(t.Context(), fmt.Sprint("sequential/", index), "value"))(t)
	}
}

// sendRequests keeps member busy with writes and default reads until the
// returned function is called. Any read must return all sequential keys.
func sendRequests(t *testing.T, member *testcluster.Member) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	client := member.NewClient()
	var group sync.WaitGroup
	repeat := func(send func(context.Context)) {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				requestContext, cancelRequest := context.WithTimeout(ctx, time.Second)
				send(requestContext)
				cancelRequest()
			}
		})
	}
	repeat(func(ctx context.Context) { _, _ = client.Put(ctx, "other", member.Name) })
	repeat(func(ctx context.Context) {
		if response, err := client.Get(ctx, "sequential/", clientv3.WithPrefix(), clientv3.WithCountOnly()); err == nil {
			assert.EqualValues(t, sequentialKeyCount, response.Count, "keys on %s", member.Name)
		}
	})
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return stop
}

// requireGapIsReported sends requests to member until it names position as missing, and checks that it has not filled it.
func requireGapIsReported(t *testing.T, store objectstore.Store, member *testcluster.Member, position uint64) {
	stop := sendRequests(t, member)
	testassert.WaitUntil(t, member.Name+" names the missing object", func() bool {
		return strings.Contains(member.ReadLog(), logformat.FormatKey(position)+" is missing")
	})
	stop()
	_, err := store.Get(t.Context(), logformat.FormatKey(position))
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

func deletePositions(t *testing.T, store objectstore.Store, firstPosition, lastPosition uint64) {
	var keys []string
	for position := firstPosition; position <= lastPosition; position++ {
		keys = append(keys, logformat.FormatKey(position))
	}
	require.NoError(t, store.Delete(t.Context(), keys...))
}

func TestEmptyMemberRefusesLogWithMissingEntries(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		featureVersion              uint64
		firstPosition, lastPosition uint64
		keepsRecords                bool
	}{
		"named by a later entry":                {command.FeatureVersion, 90, 90, false},
		"expired start of the log":              {command.FeatureVersion, 1, 90, false},
		"newest entries and a record":           {command.FeatureVersion, 90, 1000, true},
		"feature version 1 and a distant entry": {1, 20, 20, false},
		"feature version 2 and a member record": {2, 50, 50, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := testcluster.Options{MemberCount: 1, Settings: commandtest.NewSettings(testCase.featureVersion)}
			if testCase.featureVersion < command.MinServingFeatureVersion {
				options.Release = testtool.FeatureVersion4Release
			}
			c := testcluster.Start(t, options)
			store := c.Store.Open(t, devcluster.StoreURL)
			putSequentialKeys(t, c.Members[0])
			c.Members[0].Stop()
			deletePositions(t, store, testCase.firstPosition, testCase.lastPosition)
			if !testCase.keepsRecords {
				for _, record := range testassert.RequireOK(store.List(t.Context(), "members/", 0))(t) {
					require.NoError(t, store.Delete(t.Context(), record.Key))
				}
			}
			empty := c.AddStoppedMember()
			empty.Executable = testtool.BuildTailrace(t)
			empty.Start()
			requireGapIsReported(t, store, empty, testCase.firstPosition)
			require.False(t, empty.IsReady())
		})
	}
}

func TestEmptyMemberBesideRunningOnesNeverTakesGapForTail(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]testcluster.Options{
		"with peer links":                    {},
		"without peer links":                 {ProxyPeerLinks: true},
		"with peers of the previous release": {UsePreviousRelease: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.MemberCount = 2
			c := testcluster.Start(t, options)
			store := c.Store.Open(t, devcluster.StoreURL)
			putSequentialKeys(t, c.Members[0])
			testassert.RequireOK(c.Members[1].NewClient().Get(t.Context(), "other"))(t)
			deletePositions(t, store, 50, 50)
			empty := c.AddStoppedMember()
			if options.ProxyPeerLinks {
				c.CutFromPeers(empty)
			}
			empty.Executable = testtool.BuildTailrace(t)
			empty.Start()
			stop := sendRequests(t, empty)
			empty.WaitReady()
			stop()
			for _, member := range c.Members {
				response := testassert.RequireOK(member.NewClient().Get(t.Context(), "sequential/", clientv3.WithPrefix()))(t)
				require.Len(t, response.Kvs, sequentialKeyCount, member.Name)
			}
			_, err := store.Get(t.Context(), logformat.FormatKey(50))
			require.ErrorIs(t, err, objectstore.ErrNotFound)
		})
	}
}

func TestPausedMemberNeverTakesExpiredEntriesForTail(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, ProxyPeerLinks: true})
	store, paused := c.Store.Open(t, devcluster.StoreURL), c.Members[1]
	c.CutFromPeers(paused)
	paused.Pause()
	putSequentialKeys(t, c.Members[0])
	c.Members[0].Kill()
	time.Sleep(4 * time.Second) // A lifecycle rule expires objects after days.
	deletePositions(t, store, 1, 90)
	paused.Resume()
	requireGapIsReported(t, store, paused, 1)
}

func TestMembersStopWhenTheStoreIgnoresCreateOnly(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		memberCount   int
		isBusy, isCut bool
	}{
		"racing members":             {3, true, false},
		"members without peer links": {2, true, true},
		"idle member":                {1, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{MemberCount: testCase.memberCount, Faults: testcluster.NewReferenceFaults(t), ProxyPeerLinks: testCase.isCut})
			if testCase.isCut {
				c.CutFromPeers(c.Members...)
			}
			c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.IgnoresCreateOnly = true })
			for _, member := range c.Members {
				client := member.NewClient()
				go func() {
					for testCase.isBusy && t.Context().Err() == nil {
						_, _ = client.Put(t.Context(), "key", member.Name)
					}
				}()
			}
			for _, member := range c.Members {
				require.Error(t, member.WaitExit())
				require.Contains(t, member.ReadLog(), "the store contradicts itself")
			}
		})
	}
}

func getEndpoint(t *testing.T, member *testcluster.Member, path string) (statusCode int, body string) {
	request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodGet, member.Endpoint()+path, nil))(t)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, string(testassert.RequireOK(io.ReadAll(response.Body))(t))
}

func getGauge(t *testing.T, member *testcluster.Member, name string) float64 {
	_, metrics := getEndpoint(t, member, "/metrics")
	_, rest, _ := strings.Cut(metrics, "\ntailrace_"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return testassert.RequireOK(strconv.ParseFloat(value, 64))(t)
}

func TestHealthShowsRefusedWrites(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	writer := c.Members[0]
	client := writer.NewClient()
	setOutage := func(accessKey string) {
		c.Store.UpdateFaults(t, func(faults *devstore.Faults) {
			faults.WriteOutages = map[string]devstore.Failure{accessKey: devstore.FailureError}
		})
	}

	setOutage(writer.Name)
	testassert.WaitUntil(t, "the member's own PUTs count as failing, and are logged", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Put(ctx, "key", "through peers")
		return err == nil && getGauge(t, writer, "store_puts_failing") == 1 && strings.Contains(writer.ReadLog(), "does not accept this member's log writes")
	})
	require.True(t, writer.IsReady())

	setOutage(devstore.AllClients)
	_, err := client.Put(t.Context(), "key", "refused")
	require.Error(t, err)
	for _, path := range []string{"/readyz", "/health"} {
		statusCode, body := getEndpoint(t, writer, path)
		require.Equal(t, http.StatusServiceUnavailable, statusCode, path)
		require.Contains(t, body, "refuses writes")
	}
	require.Zero(t, getGauge(t, writer, "store_reachable"))
	require.Positive(t, getGauge(t, writer, "log_write_stall_seconds"))
	testassert.RequireOK(client.Get(t.Context(), "key"))(t)

	setOutage("no member")
	c.WaitReady()
}

func TestRaiseDoesNotFillGapThatARecordOfAnOldReleaseShows(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, Release: testtool.FeatureVersion2Release})
	store := c.Store.Open(t, devcluster.StoreURL)
	putSequentialKeys(t, c.Members[0])
	c.Members[0].Stop()
	deletePositions(t, store, 50, 50)
	empty := c.AddStoppedMember()
	empty.Executable = testtool.BuildTailrace(t)
	empty.Start()
	requireGapIsReported(t, store, empty, 50)
	require.False(t, empty.IsReady())
}
