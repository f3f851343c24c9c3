package operations_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// lockedText is a writer that another goroutine reads.
type lockedText struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (l *lockedText) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(data)
}

func (l *lockedText) String() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.String()
}

// signalSealedMove sends signal to a move of the member's release that has sealed the source, and returns its output once it has ended.
func (f *moveFixture) signalSealedMove(signal syscall.Signal) string {
	var output lockedText
	sealed := make(chan struct{})
	reportSeal := sync.OnceFunc(func() { close(sealed) })
	command := testcluster.NewCommand(f.t, testTimeout, formatMove(sourceURL, targetURL, f.startGateway(func(request *http.Request) int {
		if !isPutBelow(request, targetURL, cluster.IdentityKey) || strings.Contains(output.String(), "finishing the move first") {
			return 0
		}
		reportSeal()
		return http.StatusServiceUnavailable
	}))...)
	command.Path, command.Stdout, command.Stderr = f.member.Executable, io.Discard, &output
	require.NoError(f.t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	select {
	case <-sealed:
	case err := <-exited:
		require.FailNow(f.t, "the move has ended before its activation", "%v: %s", err, &output)
	}
	require.NoError(f.t, command.Process.Signal(signal))
	require.Error(f.t, <-exited)
	return output.String()
}

func TestSignalAfterSealLetsMoveFinish(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			f := startMoveFixture(t)
			require.Contains(t, f.signalSealedMove(signal), "the cluster has moved")
			f.restartMember(targetURL)
		})
	}
}

func TestMembersFinishMoveThatIsKilledAfterSeal(t *testing.T) {
	f := startMoveFixture(t)
	f.signalSealedMove(syscall.SIGKILL)
	testassert.WaitUntil(t, "the member has waited for the activation", func() bool {
		return strings.Contains(f.member.ReadLog(), "serves nothing until its move has finished") || len(f.listKeys(targetURL, cluster.IdentityKey)) > 0
	})
	assert.NotEmpty(knownbug.ExpectFailure(t, "11.15"), f.listKeys(targetURL, cluster.IdentityKey))
	f.requireSuccess(formatMove(sourceURL, targetURL)...)
	f.restartMember(targetURL)
}

// createSeal writes a seal of move at the first vacant position of the log at sourceURL.
func (f *moveFixture) createSeal(move cluster.Move) {
	keys, position := f.listKeys(sourceURL, logformat.KeyPrefix), uint64(1)
	for int(position) <= len(keys) && keys[position-1] == logformat.FormatKey(position) {
		position++
	}
	seal := logformat.EncodeSeal(logformat.Seal{ClusterID: move.ClusterID, Position: position, MoveID: move.ID, TargetURL: move.TargetURL})
	require.NoError(f.t, f.store.Open(f.t, sourceURL).Create(f.t.Context(), logformat.FormatKey(position), seal))
}

// TestSealedMoveFinishesAtFeatureVersion4 has the objects of a move of release 0.4, which had no minimum version.
func TestSealedMoveFinishesAtFeatureVersion4(t *testing.T) {
	f := startMoveFixtureAtVersion4(t)
	f.member.Kill()
	source := f.store.Open(t, sourceURL)
	clusterID := testassert.RequireOK(cluster.Load(t.Context(), source))(t).ClusterID
	_, moveID, err := cluster.ReserveForMove(t.Context(), f.store.Open(t, targetURL), clusterID, sourceURL)
	require.NoError(t, err)
	move := testassert.RequireOK(cluster.DecideMove(t.Context(), source, cluster.Move{ID: moveID, ClusterID: clusterID, TargetURL: targetURL, MinSealPosition: 1}))(t)
	arguments := formatMove(sourceURL, targetURL, "--work-dir", t.TempDir())
	assert.Contains(t, f.requireFailure(arguments...), "has feature version 4")
	f.createSeal(move)
	f.requireSuccess(arguments...)
	f.member.Executable = testtool.BuildTailrace(t)
	f.restartMember(targetURL)
}

func TestMoveThatThePreviousReleaseSealedFinishes(t *testing.T) {
	f := startMoveFixtureAtVersion4(t)
	f.signalSealedMove(syscall.SIGKILL)
	f.member.Kill()
	f.member.Executable = testtool.BuildTailrace(t)
	f.member.Start()
	f.requireSuccess(formatMove(sourceURL, targetURL)...)
	f.member.WaitReady()
	f.putKeys(1, "value")
	assert.Contains(t, f.member.ReadLog(), "raised the cluster's feature version")
	f.restartMember(targetURL)
}

// sendLateSeals repeats the PUTs of seals, as if each had been delayed.
func (f *moveFixture) sendLateSeals(storeURL string, seals map[string][]byte) {
	store := f.store.Open(f.t, storeURL)
	for key, seal := range seals {
		if err := store.Create(f.t.Context(), key, seal); !errors.Is(err, objectstore.ErrExists) {
			require.NoError(f.t, err)
		}
	}
}

// readSeals returns the seals in the log at storeURL by their keys.
func (f *moveFixture) readSeals(storeURL string) map[string][]byte {
	store, seals := f.store.Open(f.t, storeURL), map[string][]byte{}
	for _, key := range f.listKeys(storeURL, logformat.KeyPrefix) {
		if body := testassert.RequireOK(store.Get(f.t.Context(), key))(f.t); bytes.Contains(body, []byte(targetURL)) {
			seals[key] = body
		}
	}
	require.NotEmpty(f.t, seals)
	return seals
}

func TestLateSealLeavesClusterThatHasMovedBack(t *testing.T) {
	for name, logURLs := range map[string][]string{"one bucket": {sourceURL}, "mirror": {logURLA, logURLB}} {
		t.Run(name, func(t *testing.T) {
			var flags []string
			if len(logURLs) > 1 {
				flags = []string{formatLogFlag(logURLs...)}
			}
			f := startMoveFixture(t, flags...)
			// The member applies the empty entries of the second move while it runs.
			f.requireSuccess(formatMove(sourceURL, targetURL)...)
			seals := f.readSeals(logURLs[0])
			testassert.WaitUntil(t, "the member has followed", func() bool { return strings.Contains(f.member.ReadLog(), "the cluster has moved") })
			f.deletePrefixes(sourceURL, logURLA, logURLB)
			f.requireSuccess(formatMove(targetURL, sourceURL, flags...)...)
			for _, logURL := range logURLs {
				f.sendLateSeals(logURL, seals)
			}
			f.restartMember(sourceURL)
			f.putKeys(logformat.ClaimWindow, "value")
			f.requireSuccess("verify", "--work-dir", t.TempDir())
		})
	}
}

func TestSealThatReachesTargetOfMoveBackFailsItBeforeItsOwnSeal(t *testing.T) {
	f := startMoveFixture(t)
	f.member.Kill()
	f.requireSuccess(formatMove(sourceURL, targetURL)...)
	seals := f.readSeals(sourceURL)
	lastKey := slices.Max(slices.Collect(maps.Keys(seals)))
	f.deletePrefixes(sourceURL)
	require.Contains(t, f.requireFailure(formatMove(targetURL, sourceURL, f.denyPuts(sourceURL, "move-layout.json"))...), "move-layout.json")
	f.sendLateSeals(sourceURL, map[string][]byte{lastKey: seals[lastKey]})
	assert.Contains(t, f.requireFailure(formatMove(targetURL, sourceURL)...), lastKey+" of the target differs")
	f.restartMember(targetURL)
}

func TestMoveBetweenServersUnderOneURL(t *testing.T) {
	f := startMoveStore(t)
	gcsFlag, sharedLogFlag := "--gcs-endpoint="+f.store.Endpoint, formatLogFlag("gs://log-a/prod", "gs://log-b/prod")
	f.requireSuccess("init", sharedLogFlag, gcsFlag)
	other := teststore.Start(t, teststore.Devstore)
	move := formatMove(sourceURL, sourceURL, gcsFlag, "--from-s3-endpoint", f.store.Endpoint, "--s3-endpoint", other.Endpoint)
	assert.Contains(t, f.requireFailure(append(move, sharedLogFlag)...), "not empty")
	assert.Contains(t, f.requireSuccess(move...), "delete "+sourceURL+" only if that is on another server")
}
