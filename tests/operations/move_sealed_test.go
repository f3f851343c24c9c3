package operations_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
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

func TestLateSealLeavesClusterThatHasMovedBack(t *testing.T) {
	f := startMoveFixture(t)
	f.member.Kill()
	f.requireSuccess(formatMove(sourceURL, targetURL)...)
	firstMove := testassert.RequireOK(cluster.LoadMove(t.Context(), f.store.Open(t, sourceURL)))(t)
	f.deletePrefixes(sourceURL)
	f.requireSuccess(formatMove(targetURL, sourceURL)...)
	f.createSeal(firstMove)
	f.member.Start()
	isFollowing := func() bool { return strings.Contains(f.member.ReadLog(), "following the cluster") }
	testassert.WaitUntil(t, "the member serves or follows the seal", func() bool { return isFollowing() || f.member.IsReady() })
	assert.False(knownbug.ExpectFailure(t, "12.20"), isFollowing())
	f.member.Kill()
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
