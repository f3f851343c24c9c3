package transport

import (
	"time"

	"golang.org/x/net/http2"
)

// A connection whose streams start with narrowWindowBytes sends the rest of a large request only once that is admitted.
// A refused write then does not cross the link, and a renewal waits behind no others than the admitted ones (journal/upload-admission.md).
const (
	// narrowWindowBytes fits the reads and the usual writes, which thus need no further round trip.
	narrowWindowBytes = 2 << 10
	// Beside a keep-alive stream it halves, down to minNarrowWindowBytes, while the incomplete requests could send over maxNarrowInputBytes ahead of a renewal.
	// That limit applies to each connection, and a client's connections to all members may share one slow link.
	minNarrowWindowBytes = 128
	maxNarrowInputBytes  = 384 << 10
	// A connection has a backlog while its client has started minBacklogCount more requests than it has completed. With a
	// keep-alive stream minRenewingBacklogCount suffice, because grpc-go sends one renewal for each frame of every other request.
	minBacklogCount         = 32
	minRenewingBacklogCount = 2
	// It gets the narrow window after backlogSweepCount such sweeps, and keeps that for narrowSweepCount sweeps after the last reason.
	backlogSweepCount = 2
	narrowSweepCount  = 8
	// Beside more than maxWholeWindowCount incomplete requests, a large one gets streamWindowBytes at a time, because the narrow window can take back only that much.
	maxWholeWindowCount = 2
	// maxUploadSweepCount ends an admitted upload's hold on the UploadGate, so that a client that stops sending blocks no others. Two round trips add to it.
	maxUploadSweepCount = 4
	// maxUploadRoundTrip bounds a measurement that the client can delay.
	maxUploadRoundTrip = time.Second
)

// UploadGate decides when a client may send a large request that Config.UploadFilters selects.
type UploadGate interface {
	// IsLimited reports whether all connections need the narrow window.
	IsLimited() bool
	// Admit calls resume once, possibly before it returns. Without an error, one call of release follows. None of the three may block.
	Admit(call *Call, byteCount int, resume func(release ReleaseFunc, err error))
}

// UploadFilter reports whether a request needs the UploadGate. head is the start of its message, as far as narrowWindowBytes allows, or nil if that is compressed.
type UploadFilter func(head []byte) bool

// ReleaseFunc ends the hold of an upload. isUsed is false if its call was refused, canceled or too slow.
type ReleaseFunc = func(isUsed bool)

// uploadPhase only advances.
type uploadPhase uint8

const (
	uploadUnseen uploadPhase = iota
	// uploadWaiting lasts until the UploadGate answers.
	uploadWaiting
	uploadAllowed
)

// uploadState belongs to a connection.
type uploadState struct {
	// withheldBytes is what SETTINGS_INITIAL_WINDOW_SIZE lacks of streamWindowBytes. The client has that much less than
	// Call.receiveWindow, which is still the limit, because input may be under way when the setting changes.
	withheldBytes int
	// incompleteCount counts the unary calls that lack a part of their request, and minIncompleteCount is its minimum since the last sweep.
	incompleteCount, minIncompleteCount int
	// startedCount counts those that have begun since the last sweep.
	startedCount int
	// inputBytes have arrived since the last sweep, and lastInputBytes in the interval before it.
	inputBytes, lastInputBytes int
	// addedWindowBytes is what the connection's window has beyond initialConnectionWindowBytes.
	addedWindowBytes               int
	backlogSweeps, remainingSweeps int
	// hasRenewals is set if the connection had a keep-alive stream during its last backlog.
	hasRenewals bool
	// mayHaveHolds is set if a call may have an uploadHold.
	mayHaveHolds bool
	// isStalled lasts from the end of a hold during which the client sent nothing until the sweep after its next input.
	isStalled    bool
	silentSweeps int
}

// uploadHold is an admitted upload's share of the UploadGate.
type uploadHold struct {
	release ReleaseFunc
	// sweepCount and inputBytes, the call's input at the last sweep, need the mutex of the connection.
	sweepCount, inputBytes int
}

// ReleaseUpload ends the hold, if any, of the call's request on the UploadGate, and counts that request as used.
func (c *Call) ReleaseUpload() { c.endUploadHold(true) }

func (c *Call) endUploadHold(isUsed bool) {
	if c.uploadHold.Load() != nil {
		if hold := c.uploadHold.Swap(nil); hold != nil {
			hold.release(isUsed)
		}
	}
}

// setIncomplete counts a unary call from its headers until its request is complete or its stream closes.
func (c *connection) setIncomplete(call *Call, isIncomplete bool) {
	switch u := &c.uploads; {
	case isIncomplete == call.isIncomplete:
	case isIncomplete:
		u.incompleteCount++
		u.startedCount++
	default:
		u.incompleteCount--
		u.minIncompleteCount = min(u.minIncompleteCount, u.incompleteCount)
	}
	call.isIncomplete = isIncomplete
}

// measureBacklog runs in each sweep, and reports whether the connection has had a backlog since the last.
func (c *connection) measureBacklog() bool {
	u := &c.uploads
	// The requests that wait for the round trip of a narrow window are no backlog, or that window would keep itself in force.
	backlogCount := u.minIncompleteCount - int(time.Duration(u.startedCount)*2*c.getRoundTrip()/sweepInterval)
	u.minIncompleteCount, u.startedCount = u.incompleteCount, 0
	if backlogCount < minRenewingBacklogCount {
		return false
	}
	u.hasRenewals = false
	for call := range c.streams.All {
		u.hasRenewals = u.hasRenewals || call.stream != nil && call.span != nil
	}
	return u.hasRenewals || backlogCount >= minBacklogCount
}

// getRoundTripSweeps returns the sweeps in two round trips.
func (c *connection) getRoundTripSweeps() int { return int(2 * c.getRoundTrip() / sweepInterval) }

func (c *connection) getRoundTrip() time.Duration {
	return min(c.probe.pathRoundTrip, maxUploadRoundTrip)
}

// ClientLink describes the connection of an upload.
type ClientLink struct {
	// RoundTrip is the shortest one, and BytesPerSecond the rate of the recent input. Either may be 0.
	RoundTrip      time.Duration
	BytesPerSecond float64
	// HasRenewals is set if the connection also has a keep-alive stream.
	HasRenewals bool
}

// MeasureClientLink locks the mutex of the call's connection.
func (c *Call) MeasureClientLink() ClientLink {
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	return ClientLink{c.conn.getRoundTrip(), float64(c.conn.uploads.lastInputBytes) / sweepInterval.Seconds(), c.conn.uploads.hasRenewals}
}

// requestRemainder lets the client send the rest of a unary request of length bytes, or reports that admitUpload must decide that.
func (c *connection) requestRemainder(call *Call, length int) (needsAdmission bool) {
	if c.uploads.withheldBytes == 0 && c.uploads.incompleteCount > maxWholeWindowCount {
		length = min(length, len(call.input)+streamWindowBytes-1)
	}
	if length < c.getAllowedBytes(call) || call.uploadPhase == uploadWaiting {
		return false
	}
	if call.uploadPhase == uploadUnseen && c.uploads.withheldBytes > 0 && length > prefixBytes && call.isUpload() {
		call.uploadPhase = uploadWaiting
		return true
	}
	c.extendReceiveWindow(call, length)
	return false
}

func (c *Call) isUpload() bool {
	var head []byte
	if isCompressed := c.input[0] != 0; !isCompressed {
		head = c.input[prefixBytes:min(len(c.input), narrowWindowBytes)]
	}
	// A window below narrowWindowBytes can hide the write of a transaction behind its comparisons.
	isHeadShortened := c.conn.uploads.withheldBytes > streamWindowBytes-narrowWindowBytes && len(c.input) < narrowWindowBytes && c.getRequestLength() > narrowWindowBytes
	return c.method.isUpload != nil && (isHeadShortened || c.method.isUpload(head))
}

// admitUpload releases mutex while it calls the UploadGate.
func (c *connection) admitUpload(call *Call) {
	length := call.getRequestLength()
	c.mutex.Unlock()
	defer c.mutex.Lock()
	c.server.config.UploadGate.Admit(call, length, func(release ReleaseFunc, err error) {
		c.mutex.Lock()
		defer c.unlockAndScheduleFlush()
		// A request that was under way may have arrived meanwhile. Its handler has then started, and alone answers it.
		isWaiting := call.isIncomplete
		switch call.uploadPhase = uploadAllowed; {
		case isWaiting && err == nil:
			call.uploadHold.Store(&uploadHold{release: release})
			c.uploads.mayHaveHolds = true
			// The uploads of a paused client would otherwise hold the gate one after the other.
			if c.uploads.isStalled && !c.pings.hasInput {
				call.endUploadHold(false)
			}
			c.extendReceiveWindow(call, length)
			c.hasUrgentOutput = c.hasUrgentOutput || c.output != nil
		case isWaiting:
			c.endStream(call, call.encodeTrailers(err))
		case err == nil:
			release(false)
		}
	})
}

// getRequestLength returns the length of the first message in input, or 0 if that is too large.
func (c *Call) getRequestLength() int {
	length, _ := getMessageLength(c.input, c.getMaxMessageBytes())
	return length
}

// growConnectionWindow runs in each sweep. The window holds what the link carries in one sweep and two round trips.
// The round trip is the lowest one so far, so a minimum lets a full window grow after it has risen.
func (c *connection) growConnectionWindow() {
	u := &c.uploads
	u.lastInputBytes, u.inputBytes = u.inputBytes, 0
	windowBytes := float64(u.lastInputBytes) * (sweepInterval + max(2*c.getRoundTrip(), sweepInterval/2)).Seconds() / sweepInterval.Seconds()
	addedBytes := int(min(windowBytes, connectionWindowBytes)) - initialConnectionWindowBytes
	if addedBytes > u.addedWindowBytes && c.phase < phaseClosing {
		c.writeWindowUpdate(0, addedBytes-u.addedWindowBytes)
		u.addedWindowBytes = addedBytes
	}
}

// adjustInitialWindow runs in each sweep, and when the connection starts. It may release mutex.
func (c *connection) adjustInitialWindow() {
	u := &c.uploads
	if u.backlogSweeps++; !c.measureBacklog() {
		u.backlogSweeps = 0
	}
	if u.remainingSweeps = max(u.remainingSweeps-1, 0); c.server.areUploadsLimited.Load() || u.backlogSweeps >= backlogSweepCount {
		u.remainingSweeps = narrowSweepCount
	}
	switch windowBytes := u.selectNarrowWindow(); {
	case c.phase >= phaseClosing || c.server.config.UploadGate == nil:
	case u.withheldBytes < streamWindowBytes-windowBytes && u.remainingSweeps > 0:
		c.narrowInitialWindow(windowBytes)
	case u.withheldBytes > 0 && u.remainingSweeps == 0:
		u.withheldBytes = 0
		c.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes})
	}
}

func (u *uploadState) selectNarrowWindow() int {
	windowBytes := narrowWindowBytes
	for u.hasRenewals && windowBytes > minNarrowWindowBytes && windowBytes*u.incompleteCount > maxNarrowInputBytes {
		windowBytes /= 2
	}
	return windowBytes
}

// narrowInitialWindow returns to the open streams what the setting takes from them, except to the uploads, which must pass the UploadGate.
func (c *connection) narrowInitialWindow(windowBytes int) {
	c.uploads.withheldBytes = streamWindowBytes - windowBytes
	c.writeSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(windowBytes)})
	var uploads []*Call
	for call := range c.streams.All {
		if call.stream != nil {
			c.extendReceiveWindow(call, call.getRequestLength())
		} else if call.isIncomplete && len(call.input) > 0 && c.requestRemainder(call, call.getRequestLength()) {
			uploads = append(uploads, call)
		}
	}
	for _, call := range uploads {
		if call.isIncomplete { // The last admission has released mutex.
			c.admitUpload(call)
		}
	}
}

// ageUploadHolds runs in each sweep, before checkKeepalive clears hasInput.
func (c *connection) ageUploadHolds() {
	if c.uploads.silentSweeps++; c.pings.hasInput {
		c.uploads.isStalled, c.uploads.silentSweeps = false, 0
	}
	if !c.uploads.mayHaveHolds {
		return
	}
	c.uploads.mayHaveHolds = false
	for call := range c.streams.All {
		if hold := call.uploadHold.Load(); hold != nil {
			c.uploads.mayHaveHolds = true
			// A slow upload delays only its own connection's, unless all share the gate.
			if len(call.input) > hold.inputBytes && !c.server.areUploadsLimited.Load() {
				hold.sweepCount, hold.inputBytes = 0, len(call.input)
			}
			if hold.sweepCount++; hold.sweepCount > maxUploadSweepCount+c.getRoundTripSweeps() {
				call.endUploadHold(false)
				c.uploads.isStalled = c.uploads.isStalled || call.isIncomplete && c.uploads.silentSweeps >= maxUploadSweepCount
			}
		}
	}
}

// updateUploadLimit runs before each sweep. A connection is swept for as long as its window is narrow.
func (s *Server) updateUploadLimit() {
	isLimited := s.config.UploadGate != nil && s.config.UploadGate.IsLimited()
	if wasLimited := s.areUploadsLimited.Swap(isLimited); isLimited && !wasLimited {
		s.visitConnections((*connection).startSweeps)
	}
}
