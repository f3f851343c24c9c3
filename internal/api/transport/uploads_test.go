package transport

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

var errUploadRefused = status.Error(codes.ResourceExhausted, "refused")

type upload struct {
	byteCount int
	resume    func(ReleaseFunc, error)
}

// manualGate leaves each decision to the test.
type manualGate struct {
	isLimited atomic.Bool
	uploads   chan upload
}

func (g *manualGate) IsLimited() bool { return g.isLimited.Load() }

func (g *manualGate) Admit(_ *Call, byteCount int, resume func(ReleaseFunc, error)) {
	g.uploads <- upload{byteCount, resume}
}

// admitNext returns the channel that gets the argument of release.
func (g *manualGate) admitNext() <-chan bool {
	released := make(chan bool, 2)
	(<-g.uploads).resume(func(isUsed bool) { released <- isUsed }, nil)
	return released
}

func startGatedFixture(t *testing.T) (*fixture, *manualGate) {
	gate := &manualGate{uploads: make(chan upload, 1000)}
	selectAll := func([]byte) bool { return true }
	return startFixture(t, func(config *Config) {
		config.UploadGate, config.UploadFilters = gate, map[string]UploadFilter{asyncPath: selectAll, heldPath: selectAll}
	}), gate
}

// expectInitialWindow skips the updates of windows.
func (c *rawClient) expectInitialWindow(expected uint32) {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if frame.Header().Type != http2.FrameWindowUpdate {
			window, _ := frame.(*http2.SettingsFrame).Value(http2.SettingInitialWindowSize)
			require.Equal(c.t, expected, window)
			return
		}
	}
}

// readFrameExceptConnectionWindow skips the updates of the connection's window, which follow the volume of the input.
func (c *rawClient) readFrameExceptConnectionWindow() http2.Frame {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if header := frame.Header(); header.Type != http2.FrameWindowUpdate || header.StreamID != 0 {
			return frame
		}
	}
}

func (c *rawClient) readWindowIncrement(streamID uint32) int {
	c.t.Helper()
	frame := c.readFrameExceptConnectionWindow()
	require.Equal(c.t, http2.FrameWindowUpdate, frame.Header().Type)
	require.Equal(c.t, streamID, frame.Header().StreamID)
	return int(frame.(*http2.WindowUpdateFrame).Increment)
}

// expectNoFrame is expectIdle that does not skip the updates of streams' windows.
func (c *rawClient) expectNoFrame() {
	c.t.Helper()
	c.check(c.WriteSettings())
	require.Equal(c.t, http2.FrameSettings, c.readFrameExceptConnectionWindow().Header().Type)
}

func dialNarrowed(t *testing.T) (*fixture, *manualGate, *rawClient) {
	f, gate := startGatedFixture(t)
	c := f.dialRaw()
	gate.isLimited.Store(true)
	c.expectInitialWindow(narrowWindowBytes)
	return f, gate, c
}

// startUpload sends what the narrow window allows, and returns the rest.
func (c *rawClient) startUpload(id uint32, path string) (remainder []byte) {
	request := addPrefix(make([]byte, 10_000))
	c.check(c.openStream(id, path), c.WriteData(id, false, request[:narrowWindowBytes]))
	return request[narrowWindowBytes:]
}

func TestRefusedUploadGetsNoWindow(t *testing.T) {
	_, gate, c := dialNarrowed(t)
	c.startUpload(1, asyncPath)
	waiting := <-gate.uploads
	require.Equal(t, 10_000+prefixBytes, waiting.byteCount)
	c.expectNoFrame()
	waiting.resume(nil, errUploadRefused)
	c.expect("status 8", "RST_STREAM NO_ERROR")

	gate.isLimited.Store(false)
	c.expectInitialWindow(streamWindowBytes)
}

func TestAdmittedUploadGetsItsWindowAndIsReleasedOnce(t *testing.T) {
	f, gate, c := dialNarrowed(t)
	remainder := c.startUpload(1, heldPath)
	released := gate.admitNext()
	require.Greater(t, c.readWindowIncrement(1), len(remainder))
	c.check(c.WriteData(1, true, remainder))
	call := <-f.held
	call.ReleaseUpload()
	call.Finish(new([]byte), nil)
	require.Len(t, released, 1)
}

func TestUnfinishedUploadIsReleasedAsUnused(t *testing.T) {
	_, gate, c := dialNarrowed(t)
	c.startUpload(1, asyncPath)
	require.False(t, <-gate.admitNext(), "the client has stopped sending")
	c.readWindowIncrement(1)

	c.startUpload(3, asyncPath)
	c.check(c.WriteRSTStream(3, http2.ErrCodeCancel))
	c.expectNoFrame()
	require.False(t, <-gate.admitNext(), "the client has canceled the call")
	c.expectNoFrame()
}

func TestSilentConnectionHoldsTheGateOnce(t *testing.T) {
	_, gate, c := dialNarrowed(t)
	c.startUpload(1, asyncPath)
	c.startUpload(3, asyncPath)
	c.expectNoFrame()
	require.False(t, <-gate.admitNext())
	require.Len(t, gate.admitNext(), 1, "the second hold has ended at once")
	c.readWindowIncrement(1)
	c.readWindowIncrement(3)

	c.startUpload(5, asyncPath)
	require.Empty(t, gate.admitNext(), "input has ended the silence")
}

func TestUploadThatWasUnderWayIsNotRefusedAfterItsHandlerStarts(t *testing.T) {
	f, gate, c := dialNarrowed(t)
	c.check(c.WriteData(1, true, c.startUpload(1, heldPath)))
	call := <-f.held
	(<-gate.uploads).resume(nil, errUploadRefused)
	call.Finish(new([]byte), nil)
	c.expect("HEADERS", "DATA 5", "status 0")
}

func TestNarrowWindowDelaysNoOtherCall(t *testing.T) {
	f, gate := startGatedFixture(t)
	c := f.dialRaw()
	c.check(c.openStream(1, streamPath))
	c.expect("HEADERS")
	gate.isLimited.Store(true)
	c.expectInitialWindow(narrowWindowBytes)
	require.Equal(t, streamWindowBytes-narrowWindowBytes, c.readWindowIncrement(1), "an open stream")
	c.check(c.openStream(3, streamPath))
	require.Equal(t, streamWindowBytes-narrowWindowBytes, c.readWindowIncrement(3), "a new stream")
	c.expect("HEADERS")
	remainder := c.startUpload(5, unaryPath)
	require.Greater(t, c.readWindowIncrement(5), len(remainder), "a large request of another path")
	c.check(c.startCall(7, heldPath, "small"))
	call := <-f.held
	c.expectNoFrame()
	call.Finish(new([]byte), nil)
	require.Empty(t, gate.uploads)
}

func TestConnectionWithBacklogOfRequestsGetsNarrowWindow(t *testing.T) {
	f, _ := startGatedFixture(t)
	other, c := f.dialRaw(), f.dialRaw()
	for index := range uint32(minBacklogCount) {
		c.check(c.openStream(2*index+1, asyncPath))
	}
	c.expectInitialWindow(narrowWindowBytes)
	other.expectNoFrame()
	c.check(c.WriteRSTStream(1, http2.ErrCodeCancel))
	c.expectInitialWindow(streamWindowBytes)
}

// grpc-go checks the windows, and a stream that lacks an update hangs.
func TestCallsCompleteWhileTheInitialWindowChanges(t *testing.T) {
	f, gate := startGatedFixture(t)
	conn, random := f.dial(), rand.New(rand.NewPCG(1, 2))
	sizes := append([]int{narrowWindowBytes - prefixBytes - 1, narrowWindowBytes - prefixBytes, narrowWindowBytes}, payloadSizes...)
	var callers sync.WaitGroup
	for index := range 2 * len(sizes) {
		callers.Go(func() {
			request, response := bytes.Repeat([]byte{byte(index)}, sizes[index/2]), []byte(nil)
			stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, streamPath)
			for count := 0; count < 20 && assert.NoError(t, err); count++ {
				if index%2 == 0 {
					err = conn.Invoke(t.Context(), asyncPath, &request, &response)
				} else if err = stream.SendMsg(&request); err == nil {
					err = stream.RecvMsg(&response)
				}
				assert.True(t, bytes.Equal(request, response))
			}
		})
	}
	done := make(chan struct{})
	go func() { callers.Wait(); close(done) }()
	for timeout := time.After(2 * testTimeout); ; {
		select {
		case waiting := <-gate.uploads:
			waiting.resume(func(bool) {}, nil)
		case <-time.After(time.Duration(random.IntN(2000)) * time.Microsecond):
			f.server.visitConnections(func(c *connection) {
				c.uploads.remainingSweeps = 2 * random.IntN(2)
				c.adjustInitialWindow()
			})
		case <-timeout:
			t.Fatal("the calls have not completed")
		case <-done:
			return
		}
	}
}

func TestUploadsThatWaitOnlyForTheirWindowAreNoBacklog(t *testing.T) {
	const incompleteCount = 2 * minBacklogCount
	c := new(connection)
	c.probe.pathRoundTrip = sweepInterval
	for startedCount, expected := range map[int]bool{incompleteCount: false, incompleteCount / 8: true} {
		c.uploads = uploadState{incompleteCount: incompleteCount, minIncompleteCount: incompleteCount, startedCount: startedCount}
		require.Equal(t, expected, c.measureBacklog())
	}
}

func TestFewUploadsAreABacklogBesideRenewals(t *testing.T) {
	c := new(connection)
	c.uploads = uploadState{incompleteCount: minRenewingBacklogCount, minIncompleteCount: minRenewingBacklogCount}
	require.False(t, c.measureBacklog())
	c.streams.Add(1, &Call{stream: new(serverStream), span: new(renewalpath.Span)})
	require.True(t, c.measureBacklog())
}

func TestBacklogOfLargeUploadsThatHaveBegunPassesTheGate(t *testing.T) {
	const uploadCount, uploadBytes = minBacklogCount, 3 * streamWindowBytes
	f, gate := startGatedFixture(t)
	c := f.dialRaw()
	for index := range uint32(uploadCount) {
		c.check(c.openStream(2*index+1, asyncPath))
	}
	for index := range uint32(uploadCount) {
		c.check(c.WriteData(2*index+1, false, addPrefix(make([]byte, uploadBytes))[:narrowWindowBytes]))
		require.LessOrEqual(t, c.readWindowIncrement(2*index+1), narrowWindowBytes, "the narrow window can take the rest back")
	}
	c.expectInitialWindow(narrowWindowBytes)
	for range uploadCount - 1 {
		<-gate.uploads
	}
	c.expectNoFrame()
	gate.admitNext()
	require.Greater(t, c.readFrameExceptConnectionWindow().(*http2.WindowUpdateFrame).Increment, uint32(uploadBytes-2*narrowWindowBytes))
}

// nghttp2 sends no frame at a window of 0, not even an empty one that ends the stream.
func TestLargeRequestLeavesWindowForItsEnd(t *testing.T) {
	for _, length := range []int{streamWindowBytes, streamWindowBytes + 1000} {
		f, _ := startGatedFixture(t)
		c := f.dialRaw()
		c.check(c.openStream(1, asyncPath), c.WriteData(1, false, addPrefix(make([]byte, length-prefixBytes))[:1000]))
		require.Greater(t, streamWindowBytes+c.readWindowIncrement(1), length)
	}
}

func TestConnectionWindowGrowsOnlyOnAFastLink(t *testing.T) {
	f, _ := startGatedFixture(t)
	c := &connection{server: f.server}
	c.uploads.inputBytes = initialConnectionWindowBytes / 4
	c.growConnectionWindow()
	require.Zero(t, c.uploads.addedWindowBytes)
	c.uploads.inputBytes = connectionWindowBytes
	c.growConnectionWindow()
	require.Equal(t, connectionWindowBytes-initialConnectionWindowBytes, c.uploads.addedWindowBytes)
}

func TestNarrowWindowShrinksWithTheBacklogBesideRenewals(t *testing.T) {
	const incompleteCount = 3000
	f, _ := startGatedFixture(t)
	for _, hasRenewals := range []bool{false, true} {
		c := &connection{server: f.server}
		if hasRenewals {
			c.streams.Add(1, &Call{conn: c, method: new(method), stream: new(serverStream), span: new(renewalpath.Span), isInputEnded: true})
		}
		c.uploads = uploadState{incompleteCount: incompleteCount, minIncompleteCount: incompleteCount}
		for range backlogSweepCount {
			c.adjustInitialWindow()
		}
		require.Equal(t, hasRenewals, (streamWindowBytes-c.uploads.withheldBytes)*incompleteCount <= maxNarrowInputBytes)
	}
}

func TestRequestWhoseHeadTheWindowHasShortenedIsAnUpload(t *testing.T) {
	f, _ := startGatedFixture(t)
	c := &connection{server: f.server}
	request := addPrefix(make([]byte, 10_000))
	for windowBytes, expected := range map[int]bool{narrowWindowBytes: false, minNarrowWindowBytes: true} {
		c.uploads.withheldBytes = streamWindowBytes - windowBytes
		call := &Call{conn: c, method: &method{isUpload: func([]byte) bool { return false }}, input: request[:windowBytes]}
		require.Equal(t, expected, call.isUpload())
	}
}

// Bug 50.3. The connections of one client to three members share a link of 20 Mbit/s, and each has a third of 3,000 puts.
func TestInputAheadOfRenewalFitsShareOfSlowLink(t *testing.T) {
	const linkBytesPerSecond, memberCount, incompleteCount = 2_500_000, 3, 1000
	f, _ := startGatedFixture(t)
	// measureDelay returns the seconds for the input ahead of a renewal, after an upload that has grown the connection's window.
	measureDelay := func(earlierBytesPerSecond float64) float64 {
		c := &connection{server: f.server}
		c.uploads.inputBytes = int(earlierBytesPerSecond * sweepInterval.Seconds())
		c.growConnectionWindow()
		c.uploads.hasRenewals, c.uploads.incompleteCount = true, incompleteCount
		inputBytes := initialConnectionWindowBytes + c.uploads.addedWindowBytes + incompleteCount*c.uploads.selectNarrowWindow()
		return float64(inputBytes) * memberCount / linkBytesPerSecond
	}
	require.Less(t, measureDelay(0), 0.75)
	require.Less(t, measureDelay(linkBytesPerSecond), 1.5)
	assert.Less(knownbug.ExpectFailure(t, "50.3"), measureDelay(10*linkBytesPerSecond), 1.5, "the link has slowed down")
}

func TestConnectionWindowGrowsWithRoundTripBelowOneSweep(t *testing.T) {
	f, _ := startGatedFixture(t)
	for lowestRoundTrip, expectedBytes := range map[time.Duration]int{0: initialConnectionWindowBytes / 2, sweepInterval * 3 / 8: initialConnectionWindowBytes * 3 / 4} {
		c := &connection{server: f.server}
		c.probe.pathRoundTrip, c.uploads.inputBytes = lowestRoundTrip, initialConnectionWindowBytes
		c.growConnectionWindow()
		require.Equal(t, expectedBytes, c.uploads.addedWindowBytes, "lowest round trip %v", lowestRoundTrip)
	}
}
