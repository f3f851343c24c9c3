package integrity

import (
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/stretchr/testify/require"
)

func TestEntryOfAnotherHistoryIsNotCommitted(t *testing.T) {
	c := newServingChecker(t)
	c.commitThrough(2)
	require.True(t, c.CanCommit(&logformat.Entry{Position: 3, Predecessor: logformat.Predecessor{Position: 2}}), "no checksum is named")
	require.False(t, c.CanCommit(&logformat.Entry{Position: 3, Predecessor: logformat.Predecessor{Position: 2, Checksum: 99}}))
	c.requireStopped(2, "was written twice")
}

func TestSecondWinnerFromStoreStopsMember(t *testing.T) {
	c := newServingChecker(t)
	c.ObserveEntry(&logformat.Entry{Position: 2, Checksum: 7})
	c.CompareResponse(2, 7, "returned an entry")
	require.Nil(t, c.contradiction)
	c.CompareResponse(2, 8, "returned an entry")
	c.requireStopped(2, "has two winners")
}

// The member's second claim overwrote its first, so the audit finds the entry that it knows.
func TestSecondSuccessBelowThePinsStartsSelfTest(t *testing.T) {
	c := newServingChecker(t)
	c.commitThrough(testSegmentSize)
	require.False(t, c.takeAudits().StartsSelfTest)
	c.CompareResponse(3, 200, "accepted this member's create-only PUT")
	require.Nil(t, c.contradiction)
	require.True(t, c.takeAudits().StartsSelfTest)
}

func TestSecondWinnerFromPeerSuspendsUntilStoreIsChecked(t *testing.T) {
	c := newServingChecker(t)
	c.commitThrough(1)
	c.CompareAnnouncement(1, 99)
	require.False(t, c.CanCommit(&logformat.Entry{Position: 2}))
	require.Equal(t, 1, c.peerCheckCount)
	c.HandleAuditResult(AuditResult{AuditRequest: *c.takeAudits().Audit})
	require.False(t, c.CanReleaseReads(), "the self-test is in flight")
	c.HandleSelfTestResult(true)
	require.True(t, c.CanReleaseReads())
	require.Nil(t, c.contradiction)
}

func TestFaultyPeerCausesOnlyBoundedSuspensions(t *testing.T) {
	c := newServingChecker(t)
	var suspendedTime time.Duration
	for position := range uint64(2 * suspensionInterval / time.Second) {
		if c.SuspectConflict(position); !c.CanReleaseReads() {
			suspendedTime += time.Second
		}
		c.advanceTime(time.Second)
	}
	require.Equal(t, 2*MaxSuspension, suspendedTime)
}

func TestPeriodicAuditFindsReplacedEntry(t *testing.T) {
	c := newServingChecker(t)
	c.commitThrough(busyEntryCount)
	require.Nil(t, c.takeAudits().Audit, "the log is busy")
	c.advanceTime(AuditInterval)
	c.HandleAuditResult(AuditResult{AuditRequest: *c.takeAudits().Audit, StoredChecksum: 0xff})
	c.requireStopped(busyEntryCount, "has checksum 000000ff")
}

func TestSelfTestWithoutResultIsRepeatedOnce(t *testing.T) {
	c := newServingChecker(t)
	c.HandleCheckRequest(0, true)
	for _, isAbandoned := range []bool{false, true} {
		require.True(t, c.takeAudits().StartsSelfTest)
		require.Equal(t, isAbandoned, c.HandleSelfTestResult(false))
		c.advanceTime(MinCheckInterval)
	}
	require.False(t, c.takeAudits().StartsSelfTest)
}

func TestAssertionsDetectMisuse(t *testing.T) {
	for invariant, misuse := range map[string]func(*testChecker){
		"committed in order":         func(c *testChecker) { c.Commit(&logformat.Entry{Position: 2}) },
		"decided once":               func(c *testChecker) { c.ObserveEntry(&logformat.Entry{Position: 1}) },
		"during a suspension":        func(c *testChecker) { c.SuspectConflict(1); c.Commit(&logformat.Entry{Position: 1}) },
		"missing entry is undecided": func(c *testChecker) { c.MarkMissing(c.BeginFetch(1, true)) },
		"only under a pin":           func(c *testChecker) { c.ObserveNotFound(c.BeginFetch(1000, false)) },
		"the scan in flight":         func(c *testChecker) { c.HandleScanResult(ScanResult{}, testEpoch) },
		"the audit in flight":        func(c *testChecker) { c.HandleAuditResult(AuditResult{}) },
		"the self-test in flight":    func(c *testChecker) { c.HandleSelfTestResult(true) },
	} {
		c := newServingChecker(t)
		c.ObserveEntry(&logformat.Entry{Position: 1})
		misuse(c)
		require.ErrorContains(t, c.CheckInvariants(), invariant)
		c.Checker = NewChecker(c.config) // The cleanup requires a valid state.
	}
}
