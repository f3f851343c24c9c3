package faults

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const (
	secondStoreURL = "s3://" + devcluster.Bucket + "/second"
	thirdStoreURL  = "s3://" + devcluster.Bucket + "/third"
)

// newStoreCommand reaches the store in each of its dialects.
func (f *fixture) newStoreCommand(arguments ...string) *exec.Cmd {
	return f.newStoreCommandWithTimeout(waitTimeout, arguments...)
}

func (f *fixture) newStoreCommandWithTimeout(timeout time.Duration, arguments ...string) *exec.Cmd {
	for _, scheme := range []string{"s3", "az", "gs"} {
		arguments = append(devcluster.ListStoreFlags(scheme+":", f.Store.Endpoint)[2:], arguments...)
	}
	return testcluster.NewCommand(f.t, timeout, arguments...)
}

func (f *fixture) runStoreCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.newStoreCommand(arguments...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return string(output)
}

func (f *fixture) runRefusedStoreCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.newStoreCommand(arguments...).CombinedOutput()
	require.Error(f.t, err, "%s", output)
	return string(output)
}

func (f *fixture) moveCluster(sourceURL, targetURL string) {
	f.t.Helper()
	output := f.runStoreCommand("move", "--from", sourceURL, "--store", targetURL, "--yes")
	f.t.Log(output)
	assert.Contains(f.t, output, "Change --store to "+targetURL)
	f.bucket = f.Store.Open(f.t, targetURL)
}

// verifyStoppedCluster stops the members meanwhile, because they replace checkpoints faster than `verify` reads one.
func (f *fixture) verifyStoppedCluster(storeURL string) {
	f.t.Helper()
	for _, member := range f.Members {
		member.Stop()
	}
	f.runStoreCommand("verify", "--store", storeURL)
	f.startMembers(f.Members...)
}

func startMovableFixture(t *testing.T, workloads ...historycheck.Workload) *fixture {
	return startFixtureWith(t, testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, Scheme: "s3"}, 250, workloads...)
}

// TestMoveAcrossProviders keeps the first --store on every member. One of them is paused, and one is down, during both moves.
func TestMoveAcrossProviders(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{MemberCount: 5, SegmentSize: segmentSize, Scheme: "s3"}
	f := startRecordedClusterAs(t, "root", options, false, 250, historycheck.Keys, historycheck.Locks)
	defer f.checkHistory()
	azureURL, gcsURL := devcluster.FormatStoreURL("az", "second"), devcluster.FormatStoreURL("gs", "third")
	paused, killed, running := f.Members[0], f.Members[1], f.Members[2:]
	f.waitForTruncation()
	paused.Pause()
	killed.Kill()
	f.moveCluster(devcluster.StoreURL, azureURL)
	f.waitForWrites(running...)
	f.waitForTruncation()
	f.moveCluster(azureURL, gcsURL)
	f.waitForWrites(running...)
	assert.Zero(t, f.countRestores(running...))

	paused.Resume()
	f.startMembers(killed)
	f.waitForWrites(f.Members...)
	f.runFault(selectFaults(t, "wipe all members")[0])
	f.waitForTruncation()
	for _, storeURL := range []string{devcluster.StoreURL, azureURL} {
		assert.Contains(t, f.runStoreCommand("verify", "--store", storeURL), "the log is sealed")
	}
}

// interceptedMove is a move to secondStoreURL whose requests pass through a proxy.
type interceptedMove struct {
	f       *fixture
	command *exec.Cmd
	output  strings.Builder
	exited  chan error
	// killTimer ends the command at deadline.
	killTimer *time.Timer
	deadline  time.Time
}

// startInterceptedMove calls intercept for each request. forward sends it to the store, even after its timeout.
func (f *fixture) startInterceptedMove(intercept func(methodAndPath string, forward func())) *interceptedMove {
	return f.startFilteredMove(func(methodAndPath string, forward func()) int {
		intercept(methodAndPath, forward)
		return 0
	})
}

// startFilteredMove is startInterceptedMove with a status that replaces the response's, unless it is 0.
func (f *fixture) startFilteredMove(intercept func(methodAndPath string, forward func()) (status int)) *interceptedMove {
	f.t.Helper()
	endpoint, err := url.Parse(f.Store.Endpoint)
	require.NoError(f.t, err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		response := httptest.NewRecorder()
		if response.Code = http.StatusServiceUnavailable; err == nil {
			request.Body = io.NopCloser(bytes.NewReader(body))
			status := intercept(request.Method+" "+request.URL.Path, func() { proxy.ServeHTTP(response, request.WithContext(f.t.Context())) })
			response.Code = cmp.Or(status, response.Code)
		}
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer) // The command may have closed the connection.
	}))
	f.t.Cleanup(server.Close)
	move := &interceptedMove{f: f, exited: make(chan error, 1)}
	move.command = f.newStoreCommandWithTimeout(time.Hour, "move", "--from", devcluster.StoreURL, "--store", secondStoreURL, "--yes", "--s3-endpoint", server.URL)
	move.command.Stdout, move.command.Stderr = &move.output, &move.output
	require.NoError(f.t, move.command.Start())
	move.deadline = time.Now().Add(waitTimeout)
	move.killTimer = time.AfterFunc(waitTimeout, func() { _ = move.command.Process.Kill() }) // It may have exited.
	go func() { move.exited <- move.command.Wait() }()
	return move
}

// suspendTimeout keeps the time in which the test blocks all requests from counting against the command.
func (m *interceptedMove) suspendTimeout() (resume func()) {
	m.killTimer.Stop()
	remaining := time.Until(m.deadline)
	return func() {
		m.deadline = time.Now().Add(remaining)
		m.killTimer.Reset(remaining)
	}
}

// waitForEvent fails the test if the command ends first.
func (m *interceptedMove) waitForEvent(event <-chan struct{}) {
	m.f.t.Helper()
	select {
	case <-event:
	case err := <-m.exited:
		require.FailNow(m.f.t, "the move has ended early", "%v: %s", err, m.output.String())
	}
}

func (m *interceptedMove) kill() {
	require.NoError(m.f.t, m.command.Process.Kill())
	require.Error(m.f.t, <-m.exited)
}

// killMoveAfter kills a move once the store has executed a request whose method and path match pattern.
func (f *fixture) killMoveAfter(pattern string) {
	f.t.Helper()
	var isCut atomic.Bool
	matched, killed, matcher := make(chan struct{}), make(chan struct{}), regexp.MustCompile(pattern)
	defer close(killed)
	move := f.startInterceptedMove(func(methodAndPath string, forward func()) {
		if !isCut.Load() {
			forward()
		}
		if matcher.MatchString(methodAndPath) && !isCut.Swap(true) {
			close(matched)
		}
		if isCut.Load() {
			<-killed
		}
	})
	move.waitForEvent(matched)
	move.kill()
}

// TestTruncationOvertakesMove delays all requests of one command, at each of several steps, until their positions are deleted.
func TestTruncationOvertakesMove(t *testing.T) {
	t.Parallel()
	f := startMovableFixture(t, historycheck.Keys)
	defer f.checkHistory()
	f.waitForTruncation()
	var mutex sync.Mutex
	patterns := []string{"^PUT .*/second/checkpoints/data/", "^GET .*/dev/log/", "^PUT .*/second/log/", "^PUT .*/dev/log/"}
	stepCount, delayed, resumed := len(patterns), make(chan struct{}), make(chan struct{})
	move := f.startInterceptedMove(func(methodAndPath string, forward func()) {
		mutex.Lock()
		if len(patterns) > 0 && regexp.MustCompile(patterns[0]).MatchString(methodAndPath) {
			patterns = patterns[1:]
			select {
			case delayed <- struct{}{}:
			case <-t.Context().Done():
			}
			select {
			case <-resumed:
			case <-t.Context().Done():
			}
		}
		mutex.Unlock()
		forward()
	})
	for step := 1; step <= stepCount; step++ {
		move.waitForEvent(delayed)
		resumeTimeout := move.suspendTimeout()
		// A seal at a position that is not yet truncated would end the log.
		for endSegment := (f.getLastNumber("log/") + logformat.ClaimWindow) / segmentSize; f.getLastNumber("retired/") <= endSegment; {
			f.waitForTruncation()
		}
		resumeTimeout()
		resumed <- struct{}{}
	}
	err := <-move.exited
	require.NoError(t, err, move.output.String())
	f.bucket = f.Store.Open(t, secondStoreURL)
	f.verifyStoppedCluster(secondStoreURL)
	f.runFault(selectFaults(t, "wipe all members")[0])
}

// TestMoveIsKilledAboveVacantPositions leaves only the highest seal, which no member or tool may take for evidence of a lost entry.
func TestMoveIsKilledAboveVacantPositions(t *testing.T) {
	t.Parallel()
	f := startMovableFixture(t, historycheck.Keys)
	defer f.checkHistory()
	f.waitForTruncation()
	for _, member := range f.Members {
		member.Stop()
	}
	var mutex sync.Mutex
	forwardsByPath, collected, killed := map[string]func(){}, make(chan struct{}), make(chan struct{})
	move := f.startInterceptedMove(func(methodAndPath string, forward func()) {
		if !strings.HasPrefix(methodAndPath, "PUT /"+devcluster.Bucket+"/dev/log/") {
			forward()
			return
		}
		mutex.Lock()
		if forwardsByPath[methodAndPath] == nil {
			if forwardsByPath[methodAndPath] = forward; len(forwardsByPath) == logformat.ClaimWindow {
				close(collected)
			}
		}
		mutex.Unlock()
		select {
		case <-killed:
		case <-t.Context().Done():
		}
	})
	move.waitForEvent(collected)
	move.kill()
	mutex.Lock()
	forwardsByPath[slices.Max(slices.Collect(maps.Keys(forwardsByPath)))]()
	mutex.Unlock()
	close(killed)

	assert.Contains(t, f.runStoreCommand("verify", "--store", devcluster.StoreURL), "the log is sealed")
	for _, member := range f.Members {
		f.recorder.RecordRestart(member.Endpoint())
		member.Start()
	}
	f.moveCluster(devcluster.StoreURL, secondStoreURL)
	f.waitForWrites(f.Members...)
}

// TestMoveFromFullBucket leaves space for three seals, above a vacant position, and for no write of a member.
func TestMoveFromFullBucket(t *testing.T) {
	t.Parallel()
	f := startMovableFixture(t, historycheck.Keys)
	defer f.checkHistory()
	f.waitForTruncation()
	for _, member := range f.Members {
		member.Stop()
	}
	require.NotEmpty(t, testassert.RequireOK(f.bucket.List(t.Context(), "reserve/", 0))(t))
	var lastKey string
	for _, object := range testassert.RequireOK(f.bucket.List(t.Context(), "log/", 0))(t) {
		lastKey = object.Key
	}
	lastPosition, _ := logformat.ParseKey(lastKey)
	var isReserveDeleted, isMoveDecided atomic.Bool
	var sealCount atomic.Int32
	move := f.startFilteredMove(func(methodAndPath string, forward func()) (status int) {
		key, isSourceWrite := strings.CutPrefix(methodAndPath, "PUT /"+devcluster.Bucket+"/dev/")
		position, _ := logformat.ParseKey(key)
		switch {
		case strings.HasPrefix(methodAndPath, "POST ") && isMoveDecided.Load():
			isReserveDeleted.Store(true)
		case key == "move.json":
			isMoveDecided.Store(true)
		case !isSourceWrite, isReserveDeleted.Load() && position <= lastPosition+1:
		case position <= lastPosition+1, sealCount.Add(1) > 3:
			return http.StatusInsufficientStorage
		}
		forward()
		return 0
	})
	require.NoError(t, <-move.exited, "%s", &move.output)
	assert.True(t, isReserveDeleted.Load())
	f.bucket = f.Store.Open(t, secondStoreURL)
	f.startMembers(f.Members...)
	f.waitForWrites(f.Members...)
}

func TestMoveIsKilledAtEachStep(t *testing.T) {
	t.Parallel()
	f := startMovableFixture(t, historycheck.Keys, historycheck.Locks)
	defer f.checkHistory()
	f.waitForTruncation()
	for _, key := range []string{"second/selftest/", "second/reservation.json", "second/retired/", "second/log/", "second/checkpoints/data/", "second/checkpoints/verified/", "dev/move.json"} {
		f.killMoveAfter("^PUT .*/" + key)
	}
	// Without a seal, members serve, start and truncate in the source.
	f.runFault(selectFaults(t, "wipe all members")[0])
	f.waitForTruncation()
	// Members report a sealed move that is unfinished for 10 s. How long this one is depends on the machine.
	f.expectedErrorLine = regexp.MustCompile(`(?m)^\S+ level=ERROR msg="the cluster serves nothing until its move has finished" target=` + secondStoreURL + ` error="store prefix is the target of .*$`)
	f.killMoveAfter("^PUT .*/dev/log/")
	wiped := f.Members[0]
	wiped.Wipe()
	f.recorder.RecordRestart(wiped.Endpoint())
	wiped.Start()
	f.killMoveAfter("^PUT .*/second/cluster.json")
	f.waitForWrites(f.Members...)
	f.moveCluster(devcluster.StoreURL, secondStoreURL)
	f.verifyStoppedCluster(secondStoreURL)
	f.waitForTruncation()
}

func TestConcurrentMoves(t *testing.T) {
	t.Parallel()
	f := startMovableFixture(t, historycheck.Keys)
	defer f.checkHistory()
	f.waitForTruncation()
	targetURLs := []string{secondStoreURL, secondStoreURL, thirdStoreURL, thirdStoreURL}
	outputs, hasSucceeded := make([]string, len(targetURLs)), make([]bool, len(targetURLs))
	var moves sync.WaitGroup
	for index, targetURL := range targetURLs {
		move := f.newStoreCommand("move", "--from", devcluster.StoreURL, "--store", targetURL, "--yes")
		moves.Go(func() {
			output, err := move.CombinedOutput()
			outputs[index], hasSucceeded[index] = string(output), err == nil
		})
	}
	moves.Wait()
	require.Contains(t, [][]bool{{true, true, false, false}, {false, false, true, true}}, hasSucceeded, "%s", outputs)
	for index, output := range outputs {
		if !hasSucceeded[index] {
			assert.Contains(t, output, "another move")
		}
	}
	f.waitForWrites(f.Members...)
}

// TestMoveToAnotherServer has members of this release and of the previous one, none of which can follow.
func TestMoveToAnotherServer(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, UsePreviousRelease: true}, 250, historycheck.Keys)
	defer f.checkHistory()
	f.replaceExecutable(f.Members[0], testtool.BuildTailrace(t))
	f.waitForTruncation()
	target := teststore.Start(t, teststore.Devstore)
	output, err := testcluster.NewCommand(t, waitTimeout, "move", "--yes",
		"--from", devcluster.StoreURL, "--from-s3-endpoint", f.Store.Endpoint, "--store", secondStoreURL, "--s3-endpoint", target.Endpoint).CombinedOutput()
	require.NoError(t, err, "%s", output)
	lastPosition := f.getLastNumber("log/")
	for _, member := range f.Members {
		require.Error(t, member.WaitExit())
		member.Start()
		require.Error(t, member.WaitExit())
		member.ServeFlags = append(member.ServeFlags, "--store", secondStoreURL, "--s3-endpoint", target.Endpoint)
		assert.Equal(t, 2, strings.Count(member.ReadLog(), fmt.Sprintf("to %q, and this member cannot follow", secondStoreURL)))
	}
	assert.Equal(t, lastPosition, f.getLastNumber("log/"))
	f.startMembers(f.Members...)
	f.waitForWrites(f.Members...)
}

func TestToolsAfterMove(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.RecoveryWindow = time.Hour
	f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Options{
		MemberCount: 1, SegmentSize: segmentSize, Settings: settings, ServeFlags: []string{"--checkpoint-interval", "200ms", "--log-retention", "1s"},
	})}
	f.bucket = f.Store.Open(t, devcluster.StoreURL)
	client := f.NewClient()
	putKey := func(key string) string {
		response, err := client.Put(t.Context(), key, "value")
		require.NoError(t, err)
		return fmt.Sprint(response.Header.Revision)
	}
	earlyRevision := putKey("early")
	testassert.WaitUntil(t, "a checkpoint is retained", func() bool {
		putKey("filler")
		return f.getLastNumber("checkpoints/retained/") > 0
	})
	assert.Contains(t, f.runStoreCommand("move", "--from", devcluster.StoreURL, "--store", secondStoreURL), "Nothing was changed")
	objects, err := f.Store.Open(t, secondStoreURL).List(t.Context(), "", 0)
	require.NoError(t, err)
	assert.Empty(t, objects)

	f.Members[0].Stop()
	retainedID := f.getLastNumber("checkpoints/retained/")
	f.moveCluster(devcluster.StoreURL, secondStoreURL)
	assert.Equal(t, retainedID, f.getLastNumber("checkpoints/retained/"))
	f.runStoreCommand("verify", "--store", secondStoreURL)
	f.Members[0].Restart()
	putKey("late")
	assert.Contains(t, f.runStoreCommand("status", "--store", devcluster.StoreURL), fmt.Sprintf("continues in %q", secondStoreURL))
	assert.NotContains(t, f.runStoreCommand("status", "--store", secondStoreURL), "sealed")
	for index, storeURL := range []string{devcluster.StoreURL, secondStoreURL} {
		assert.Contains(t, f.runStoreCommand("history", "--store", storeURL, "early"), "early")
		f.runStoreCommand("log", "--store", storeURL)
		f.runStoreCommand("restore", "--from", storeURL, "--revision", earlyRevision, "--store", fmt.Sprint(thirdStoreURL, index))
	}
	assert.Contains(t, f.runRefusedStoreCommand("restore", "--from", devcluster.StoreURL, "--store", thirdStoreURL), "is a seal")
	assert.Contains(t, f.runRefusedStoreCommand("move", "--from", devcluster.StoreURL, "--store", thirdStoreURL, "--yes"), "another move")
	assert.Contains(t, f.runRefusedStoreCommand("move", "--from", secondStoreURL, "--store", devcluster.StoreURL, "--yes"), "already")
	assert.Contains(t, f.runRefusedStoreCommand("move", "--from", secondStoreURL, "--store", secondStoreURL+"/inner", "--yes"), "inside")
	f.runStoreCommand("restore", "--from", devcluster.StoreURL, "--store", thirdStoreURL, "--accept-gap")

	// The member needs the source only at a start.
	source := f.Store.Open(t, devcluster.StoreURL)
	objects, err = source.List(t.Context(), "", 0)
	require.NoError(t, err)
	for _, object := range objects {
		require.NoError(t, source.Delete(t.Context(), object.Key))
	}
	putKey("last")
	f.Members[0].Stop()
	f.Members[0].Start()
	require.Error(t, f.Members[0].WaitExit())
	assert.Contains(t, f.Members[0].ReadLog(), fmt.Sprintf("has moved to %q (use that as --store)", secondStoreURL))

	// A restored cluster starts from a seed, and has no entry yet.
	f.moveCluster(thirdStoreURL, thirdStoreURL+"-moved")
	f.runStoreCommand("verify", "--store", thirdStoreURL+"-moved")
	f.Members[0].Wipe()
	f.Members[0].ServeFlags = []string{"--store", thirdStoreURL}
	f.Members[0].Restart()
	response, err := f.NewClient().Get(t.Context(), "early")
	require.NoError(t, err)
	assert.Len(t, response.Kvs, 1)
}
