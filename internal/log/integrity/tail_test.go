package integrity

import (
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/stretchr/testify/require"
)

func TestClaimNeedsScanPinAndWindow(t *testing.T) {
	c := newStartingChecker(t)
	require.False(t, c.CanClaim(1), "before the scan")
	c.runScan(ScanResult{})
	for position, expected := range map[uint64]bool{0: false, 1: true, logformat.ClaimWindow: true, logformat.ClaimWindow + 1: false} {
		require.Equal(t, expected, c.CanClaim(position), "position %d", position)
	}
	c.HandlePinResult(1, false, 0)
	require.False(t, c.CanClaim(testSegmentSize), "in a retired segment")
	c.advanceTime(TailTimeout + 1)
	require.False(t, c.CanClaim(1), "after a pause")
}

func TestRetirementIsFinalAndCountsOnceReached(t *testing.T) {
	c := newServingChecker(t)
	c.HandlePinResult(1, false, 0)
	c.HandlePinResult(1, true, 0)
	c.commitThrough(testSegmentSize - 2)
	require.False(t, c.IsTruncated())
	c.commitThrough(testSegmentSize - 1)
	require.True(t, c.IsTruncated())
}

func TestDateJumpInvalidatesPinsAndTail(t *testing.T) {
	c := newServingChecker(t)
	c.BeginStep(1)
	require.True(t, c.TakeRequests().RenewsPins)
	require.False(t, c.IsTailVerified())
	c.HandlePinResult(0, true, 0)
	require.False(t, c.IsPinned(1), "the pin was requested before the jump")
	c.HandlePinResult(0, true, 1)
	require.True(t, c.IsPinned(1))
}

func TestNotFoundIsProofOnlyIfTailStayedVerified(t *testing.T) {
	c := newStartingChecker(t)
	beforeScan := c.BeginFetch(1, false)
	require.False(t, c.CanAcceptPeerProof(0, 0))
	c.runScan(ScanResult{})
	require.False(t, c.ObserveNotFound(beforeScan))
	require.False(t, c.ObserveNotFound(c.BeginFetch(1, true)), "the position was said to be occupied")
	require.True(t, c.CanAcceptPeerProof(5, 5))
	require.False(t, c.CanAcceptPeerProof(4, 5))

	beforePause := c.BeginFetch(1, false)
	c.advanceTime(TailTimeout + 1)
	c.runScan(ScanResult{})
	require.False(t, c.ObserveNotFound(beforePause))
	require.True(t, c.ObserveNotFound(c.BeginFetch(1, false)))
}

func TestSlowScanVerifiesTailOnlyIfMemberKeptPolling(t *testing.T) {
	for _, isPolling := range []bool{false, true} {
		c := newStartingChecker(t)
		request := c.startScan()
		for range 10 {
			if c.advanceTime(IdlePollInterval); isPolling {
				c.ObserveNotFound(c.BeginFetch(1, false))
			}
		}
		c.HandleScanResult(ScanResult{ScanRequest: request}, testEpoch)
		require.Equal(t, isPolling, c.CheckTail(false))
	}
}

func TestStartingMemberWaitsAtUnwitnessedGap(t *testing.T) {
	for plainEntryCount, expectedDelay := range map[int]time.Duration{SuspectEntryCount - 1: GapDelay, SuspectEntryCount: SuspectGapDelay} {
		c := newStartingChecker(t)
		c.runScan(ScanResult{Gap: 1, PlainEntryCount: plainEntryCount})
		for deadline := c.now + expectedDelay; c.now < deadline; {
			require.False(t, c.CanClaim(1))
			c.advanceTime(IdlePollInterval / 2)
			c.ObserveNotFound(c.BeginFetch(1, false))
			c.CheckTail(false)
		}
		require.True(t, c.CanClaim(1))
	}
}

func TestCostlyScanIsNotRepeatedAtOnce(t *testing.T) {
	for readCount, isRepeated := range map[int]bool{cheapReadCount: true, cheapReadCount + 1: false} {
		c := newStartingChecker(t)
		c.runScan(ScanResult{ReadCount: readCount})
		c.BeginStep(1)
		c.CheckTail(false)
		require.Equal(t, isRepeated, c.TakeRequests().Scan != nil)
		c.advanceTime(MinCheckInterval)
		c.CheckTail(false)
		require.Equal(t, !isRepeated, c.TakeRequests().Scan != nil)
	}
}

func TestServingMemberAcceptsOnlyRecordThatItMayHaveMissed(t *testing.T) {
	for name, testCase := range map[string]struct {
		position, expected uint64
		recordAge          time.Duration
	}{
		"written during the pause":    {10, 10, time.Second},
		"written before the last 404": {10, 0, 20 * time.Second},
		"beyond the PUT budget":       {5000, 0, time.Second},
	} {
		c := newServingChecker(t)
		c.advanceTime(10 * time.Second)
		record := Witness{Position: testCase.position, WrittenAt: testEpoch.Add(c.now - testCase.recordAge)}
		require.Equal(t, testCase.expected, c.runScan(ScanResult{Witnesses: []Witness{record}}), name)
	}
}
