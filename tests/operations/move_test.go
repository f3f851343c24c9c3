package operations_test

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func TestMoveThereAndBack(t *testing.T) {
	logFlag := formatLogFlag(logURLA, logURLB)
	f := startMoveFixture(t, logFlag)
	assert.Contains(t, f.requireSuccess(formatMove(sourceURL, targetURL)...), "delete "+sourceURL+" and then "+logURLA+" and then "+logURLB+".")
	assert.Contains(t, f.requireFailure("log-stores", logURLC, logURLD), "has moved to")
	f.restartMember(targetURL)
	f.putKeys(5, "value")
	oldDecision := testassert.RequireOK(f.store.Open(t, sourceURL).Get(t.Context(), cluster.MoveKey))(t)

	f.deletePrefixes(sourceURL)
	assert.Contains(t, f.requireFailure(formatMove(targetURL, sourceURL, logFlag)...), "from before a move")
	assert.Empty(t, f.listKeys(sourceURL, ""))
	f.requireSuccess(formatMove(targetURL, sourceURL, formatLogFlag(logURLC, logURLD))...)
	f.restartMember(sourceURL)
	assert.Contains(t, f.requireFailure("log-stores", logURLA, logURLB), "from before a move")

	// A late PUT of the first move must not make the live prefix look deletable.
	require.NoError(t, f.store.Open(t, sourceURL).Create(t.Context(), cluster.MoveKey, oldDecision))
	assert.Contains(t, f.requireFailure(formatMove(sourceURL, targetURL)...), "is not its seal")
	f.putKeys(1, "value")
}

func TestAbandonedMoveLeavesNoLogStoreToAdopt(t *testing.T) {
	f := startMoveFixture(t)
	f.interruptMove(formatLogFlag(logURLA, logURLB))
	f.deletePrefixes(targetURL)
	for _, headURL := range []string{logURLA, logURLC} {
		assert.Contains(t, f.requireFailure(formatMove(sourceURL, targetURL, formatLogFlag(headURL, logURLB))...), "abandoned move")
	}
	f.deletePrefixes(logURLB)
	f.requireSuccess(formatMove(sourceURL, targetURL, formatLogFlag(logURLC, logURLB))...)
	f.member.Kill()
	f.deletePrefixes(sourceURL, logURLB)
	f.restartMember(targetURL)
}

func TestRepeatedMoveComparesEachLogStore(t *testing.T) {
	f, logFlag := startMoveFixture(t), formatLogFlag(logURLA, logURLB)
	f.interruptMove(logFlag)
	head, tail, key := f.store.Open(t, logURLA), f.store.Open(t, logURLB), logformat.FormatKey(5)
	require.NoError(t, head.Put(t.Context(), key, bytes.ToUpper(testassert.RequireOK(tail.Get(t.Context(), key))(t))))
	assert.Contains(t, f.requireFailure(formatMove(sourceURL, targetURL, logFlag)...), key+" of the target differs")

	require.NoError(t, head.Delete(t.Context(), key))
	f.requireSuccess(formatMove(sourceURL, targetURL, logFlag)...)
	f.member.Kill()
	f.deletePrefixes(sourceURL, logURLB)
	f.restartMember(targetURL)
}

// TestRepeatedMoveRefillsPartlyDeletedTarget interrupts the deletion of a target whose move was decided, but had no seal.
func TestRepeatedMoveRefillsPartlyDeletedTarget(t *testing.T) {
	f := startMoveFixture(t)
	f.member.ServeFlags = []string{"--checkpoint-interval", "200ms"}
	f.member.Restart()
	testassert.WaitUntil(t, "a checkpoint is retained", func() bool {
		f.putKeys(1, "value")
		return len(f.listKeys(sourceURL, "checkpoints/retained/")) > 0
	})
	f.member.Stop()
	f.interruptMove()
	source, target := f.store.Open(t, sourceURL), f.store.Open(t, targetURL)
	clusterID := testassert.RequireOK(cluster.Load(t.Context(), source))(t).ClusterID
	_, moveID, err := cluster.FindMoveReservation(t.Context(), target, clusterID, sourceURL)
	require.NoError(t, err)
	testassert.RequireOK(cluster.DecideMove(t.Context(), source, cluster.Move{ID: moveID, ClusterID: clusterID, TargetURL: targetURL, MinSealPosition: 15}))(t)

	chunkKeys := slices.DeleteFunc(f.listKeys(targetURL, "checkpoints/data/"), func(key string) bool { return strings.HasSuffix(key, ".json") })
	require.NoError(t, target.Delete(t.Context(), append(chunkKeys, logformat.FormatKey(3))...))
	f.requireSuccess(formatMove(sourceURL, targetURL)...)
	assert.NotRegexp(t, "missing|damaged", f.requireSuccess("verify", "--store", targetURL, "--work-dir", t.TempDir()))
	assert.Contains(t, f.listKeys(targetURL, logformat.KeyPrefix), logformat.FormatKey(3))
	f.restartMember(targetURL)
}

func TestOutageDuringCopyLeavesBothLogStoresComplete(t *testing.T) {
	f := startMoveFixture(t)
	var failureCount atomic.Int32
	endpoint := f.startGateway(func(request *http.Request) int {
		// The outage lasts for as many attempts as take longer than a failover.
		if isPutBelow(request, logURLA, logformat.FormatKey(1)) && failureCount.Add(1) <= 9 || failureCount.Load() > 0 && failureCount.Load() < 9 && isPutBelow(request, logURLA, "") {
			return http.StatusInternalServerError
		}
		return 0
	})
	f.requireSuccess(formatMove(sourceURL, targetURL, formatLogFlag(logURLA, logURLB), endpoint)...)
	assert.Subset(t, f.listKeys(logURLA, logformat.KeyPrefix), []string{logformat.FormatKey(1), logformat.FormatKey(20)})
}

func TestAbandonedCommandWritesNothingInDeletedTarget(t *testing.T) {
	f := startMoveFixture(t)
	var isDeleted atomic.Bool
	var deletion sync.Once
	endpoint := f.startGateway(func(request *http.Request) int {
		if !isPutBelow(request, targetURL, logformat.KeyPrefix) {
			return 0
		}
		deletion.Do(func() {
			f.deletePrefixes(targetURL)
			time.AfterFunc(2*integrity.TailTimeout, func() { isDeleted.Store(true) })
		})
		if !isDeleted.Load() {
			return http.StatusServiceUnavailable
		}
		return 0
	})
	assert.Contains(t, f.requireFailure(formatMove(sourceURL, targetURL, endpoint)...), "no longer reserved")
	assert.Empty(t, f.listKeys(targetURL, ""))
}

func TestMoveSealsNothingForDeletedTarget(t *testing.T) {
	f := startMoveFixture(t)
	deleteTarget := sync.OnceFunc(func() { f.deletePrefixes(targetURL) })
	var hasSealed atomic.Bool
	endpoint := f.startGateway(func(request *http.Request) int {
		switch {
		case isPutBelow(request, sourceURL, cluster.MoveKey):
			deleteTarget()
		case isPutBelow(request, sourceURL, logformat.KeyPrefix):
			hasSealed.Store(true)
		}
		return 0
	})
	assert.Contains(t, f.requireFailure(formatMove(sourceURL, targetURL, endpoint)...), "no longer reserved")
	require.False(t, hasSealed.Load())
	f.putKeys(1, "value")
}

func TestNewPrefixInsideOldOneIsRefused(t *testing.T) {
	f := startMoveFixture(t, formatLogFlag(logURLA, logURLB))
	f.member.Kill()
	gcsFlag, formatAlias := "--gcs-endpoint="+f.store.Endpoint, strings.NewReplacer("s3://", "gs://").Replace
	requireRefusals := func(outerURL string) {
		for _, arguments := range [][]string{
			formatMove(sourceURL, outerURL+"/v2"),
			formatMove(sourceURL, formatAlias(outerURL)+"/v2", gcsFlag),
			formatMove(sourceURL, targetURL, formatLogFlag(logURLC, outerURL+"/a/v2")),
			{"log-stores", logURLC, outerURL + "/v2"},
		} {
			assert.Regexp(t, "would be deleted with it|overlaps", f.requireFailure(arguments...), arguments)
		}
	}
	requireRefusals(sourceURL)
	requireRefusals(logURLA)
	f.deletePrefixes(logURLB) // Members would give it a new marker.
	requireRefusals(logURLB)
	assert.Contains(t, f.requireFailure(formatMove(sourceURL, targetURL, formatLogFlag(logURLC, logURLB))...), "would be deleted with it")
}

func TestTwoURLsOfOneBucketAreNoMirror(t *testing.T) {
	f := startMoveStore(t)
	for tailURL, expected := range map[string]string{"gs://log-a/prod": "overlaps", "gs://log-a/other": "in one bucket", "gs" + sourceURL[2:] + "/inner": "overlaps"} {
		assert.Contains(t, f.requireFailure("init", formatLogFlag(logURLA, tailURL), "--gcs-endpoint", f.store.Endpoint), expected)
	}
	f.requireSuccess("init", formatLogFlag(logURLA, "gs://log-b/prod"), "--gcs-endpoint", f.store.Endpoint)
}

func TestCommandsFailWithoutLogStores(t *testing.T) {
	f := startMoveFixture(t, formatLogFlag(logURLA, logURLB))
	f.member.Kill()
	f.deletePrefixes(logURLA, logURLB)
	for _, arguments := range [][]string{{"verify", "--work-dir", t.TempDir()}, {"log"}, {"history", "key/1", "--work-dir", t.TempDir()}, {"log-stores", logURLA, logURLB}} {
		assert.Regexp(t, "tailrace: .*the end of the log is lost", f.requireFailure(arguments...))
	}
}

// startMoveFixtureAtVersion4 has a member of the previous release.
func startMoveFixtureAtVersion4(t *testing.T) *moveFixture {
	f := startMoveStore(t)
	initialization := testcluster.NewCommand(t, testTimeout, "init", "--store", sourceURL, "--s3-endpoint", f.store.Endpoint, "--feature-version", "4")
	initialization.Path = testtool.BuildPreviousRelease(t)
	testassert.RequireOK(initialization.Output())(t)
	f.member = testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: f.store, UsePreviousRelease: true}).Members[0]
	f.putKeys(20, "value")
	return f
}

func TestMoveNeedsFeatureVersion5(t *testing.T) {
	f := startMoveFixtureAtVersion4(t)
	move := formatMove(sourceURL, targetURL, "--work-dir", t.TempDir())
	assert.Contains(t, f.requireFailure(move...), "has feature version 4")
	assert.Empty(t, f.listKeys(targetURL, ""))
	f.member.Upgrade()
	f.member.Kill() // No record may show the raise.
	f.requireSuccess(move...)
	f.restartMember(targetURL)
}

func TestMoveTestsWritesInSource(t *testing.T) {
	f := startMoveFixture(t, formatLogFlag(logURLA, logURLB))
	for _, deniedURL := range []string{sourceURL, logURLA, logURLB} {
		assert.Contains(t, f.requireFailure("move", "--from", sourceURL, "--store", targetURL, f.denyPuts(deniedURL, "")), "cannot write")
	}
	endpoint := f.startGateway(func(request *http.Request) int {
		if request.Method == http.MethodPut && request.Header.Get("X-Amz-Server-Side-Encryption") == "" {
			return http.StatusForbidden
		}
		return 0
	})
	assert.Contains(t, f.requireFailure(formatMove(sourceURL, targetURL, endpoint, "--s3-kms-key-id", "key", "--from-s3-encryption", "")...), "cannot write")
	f.requireSuccess(formatMove(sourceURL, targetURL, endpoint, "--s3-kms-key-id", "key")...)
}

func TestMoveReturnsOnlyOnceSourceCanBeDeleted(t *testing.T) {
	f := startMoveFixture(t)
	var sealTime atomic.Pointer[time.Time]
	f.requireSuccess(formatMove(sourceURL, targetURL, f.startGateway(func(request *http.Request) int {
		if isPutBelow(request, sourceURL, logformat.KeyPrefix) {
			sealTime.CompareAndSwap(nil, new(time.Now()))
		}
		return 0
	}))...)
	assert.Greater(t, time.Since(*sealTime.Load()), 2*integrity.TailTimeout)
}

// TestMoveBoundsBytesInFlight fails each upload of a large entry until the first one is repeated, so that no transfer ends before.
func TestMoveBoundsBytesInFlight(t *testing.T) {
	const entryCount = 24
	for name, writesJustBeforeSeal := range map[string]bool{"before the seal": false, "after the seal": true} {
		t.Run(name, func(t *testing.T) {
			f, value := startMoveFixture(t), generateValue(1<<20)
			writeEntries := sync.OnceFunc(func() { f.putKeys(entryCount, value) })
			if !writesJustBeforeSeal {
				writeEntries()
			}
			var mutex sync.Mutex
			attemptCounts, isReleased := map[string]int{}, false
			f.requireSuccess(formatMove(sourceURL, targetURL, f.startGateway(func(request *http.Request) int {
				if isPutBelow(request, sourceURL, cluster.MoveKey) {
					writeEntries()
				}
				// The window follows the measured rate, which the small entries would otherwise raise to that of this machine.
				if isPutBelow(request, targetURL, logformat.KeyPrefix) && request.ContentLength < int64(len(value)) {
					time.Sleep(time.Second)
				}
				mutex.Lock()
				defer mutex.Unlock()
				if isReleased || !isPutBelow(request, targetURL, logformat.KeyPrefix) || request.ContentLength < int64(len(value)) {
					return 0
				}
				attemptCounts[request.URL.Path]++
				isReleased = attemptCounts[request.URL.Path] == 4
				return http.StatusServiceUnavailable
			}))...)
			t.Logf("%d entries were in flight", len(attemptCounts))
			assert.LessOrEqual(t, len(attemptCounts), entryCount/2)
			f.restartMember(targetURL)
		})
	}
}
