package integrity

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/stretchr/testify/require"
)

const testSegmentSize = 8

var testEpoch = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// testChecker drives a Checker on a manual clock, and checks its invariants when the test ends.
type testChecker struct {
	*Checker
	t              *testing.T
	now            time.Duration
	contradiction  *Contradiction
	peerCheckCount int
}

// newStartingChecker holds its first pins, and has yet to scan.
func newStartingChecker(t *testing.T) *testChecker {
	c := &testChecker{t: t, now: time.Minute}
	c.Checker = NewChecker(Config{
		SegmentSize: testSegmentSize, PutBudget: 100, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)),
		Now:              func() time.Duration { return c.now },
		IsDue:            func(deadline time.Duration) bool { return deadline <= c.now },
		RequestPeerCheck: func(uint64, bool) { c.peerCheckCount++ },
		Stop:             func(contradiction Contradiction) { c.contradiction = &contradiction },
	})
	c.grantPins()
	t.Cleanup(func() { require.NoError(t, c.CheckInvariants()) })
	return c
}

// newServingChecker has verified the tail of an empty log, and has released a read.
func newServingChecker(t *testing.T) *testChecker {
	c := newStartingChecker(t)
	c.runScan(ScanResult{})
	require.True(t, c.ObserveNotFound(c.BeginFetch(1, false)))
	c.MarkServing()
	return c
}

func (c *testChecker) advanceTime(duration time.Duration) {
	c.now += duration
	c.BeginStep(c.pins.dateJumpCount)
}

func (c *testChecker) grantPins() {
	c.UpdatePins()
	for _, segment := range c.TakeRequests().AcquiredSegments {
		c.HandlePinResult(segment, true, c.pins.dateJumpCount)
	}
}

func (c *testChecker) startScan() ScanRequest {
	c.CheckTail(false)
	request := c.TakeRequests().Scan
	require.NotNil(c.t, request, "a scan is due")
	return *request
}

// runScan answers the scan that is due with result.
func (c *testChecker) runScan(result ScanResult) (occupiedThrough uint64) {
	result.ScanRequest = c.startScan()
	occupiedThrough = c.HandleScanResult(result, testEpoch.Add(c.now))
	c.CheckTail(false)
	return occupiedThrough
}

// commitThrough commits entries whose checksums equal their positions.
func (c *testChecker) commitThrough(lastPosition uint64) {
	for position := c.committed + 1; position <= lastPosition; position++ {
		entry := &logformat.Entry{Position: position, Checksum: uint32(position), Predecessor: c.GetPredecessor()}
		c.ObserveEntry(entry)
		require.True(c.t, c.CanCommit(entry))
		c.Commit(entry)
	}
	c.grantPins()
}

func (c *testChecker) takeAudits() Requests {
	c.ScheduleAudits(1, false)
	return c.TakeRequests()
}

func (c *testChecker) takeConfirmations() []Confirmation {
	c.ScheduleConfirmations(time.Second, true)
	return c.TakeRequests().Confirmations
}

func (c *testChecker) requireStopped(position uint64, evidence string) {
	require.NotNil(c.t, c.contradiction)
	require.Equal(c.t, position, c.contradiction.Position)
	require.Contains(c.t, c.contradiction.Evidence, evidence)
}
