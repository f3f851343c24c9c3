package integrity

import (
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/stretchr/testify/require"
)

func TestMissingEntryStopsMemberUnlessOnePeerIsTheOnlyWitness(t *testing.T) {
	proof, record := Witness{Position: 3, IsProof: true}, Witness{Position: 3}
	for name, testCase := range map[string]struct {
		witness       Witness
		isServing     bool
		peerCount     int
		expectedDelay time.Duration
		// expectedEvidence is empty for a refutation.
		expectedEvidence string
	}{
		"proof while serving":   {proof, true, 0, 0, "committed up to position 3"},
		"proof while starting":  {proof, false, 0, StartingStopDelay, "committed up to position 3"},
		"record while starting": {record, false, 0, StartingStopDelay, "applied position 3"},
		"record while serving":  {record, true, 0, RefutationDelay, ""},
		"one peer":              {Witness{}, true, 1, RefutationDelay, ""},
		"two peers":             {Witness{}, true, 2, RefutationDelay, "2 running members"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newStartingChecker(t)
			c.isServing = testCase.isServing
			c.runScan(ScanResult{Witnesses: []Witness{testCase.witness}})
			c.MarkMissing(c.BeginFetch(1, true))
			for deadline := c.now + testCase.expectedDelay; c.now < deadline; c.now += checkRequestInterval {
				require.False(t, c.ResolveMissingEntry(testCase.peerCount))
				require.Nil(t, c.contradiction)
			}
			isRefuted := c.ResolveMissingEntry(testCase.peerCount)
			require.EqualValues(t, 1+testCase.expectedDelay/checkRequestInterval, c.peerCheckCount)
			require.Equal(t, testCase.expectedEvidence == "", isRefuted)
			require.Equal(t, !isRefuted, c.IsNextEntryMissing())
			if !isRefuted {
				c.requireStopped(1, testCase.expectedEvidence)
			}
		})
	}
}

func TestProofCountsOnlyForLaterFetch(t *testing.T) {
	c := newServingChecker(t)
	fetch := c.BeginFetch(1, true)
	require.EqualValues(t, 1, c.ObserveEntry(&logformat.Entry{Position: 2, Predecessor: logformat.Predecessor{Position: 1}}))
	c.MarkMissing(fetch)
	c.ResolveMissingEntry(0)
	require.Nil(t, c.contradiction)
	c.MarkMissing(c.BeginFetch(1, true))
	c.ResolveMissingEntry(0)
	c.requireStopped(1, logformat.FormatKey(2))
}

func TestMissingEntryFromPeerIsAudited(t *testing.T) {
	c := newServingChecker(t)
	c.MarkMissing(c.BeginFetch(1, true))
	c.ObserveEntry(&logformat.Entry{Position: 1, Checksum: 7})
	require.False(t, c.IsNextEntryMissing())
	require.Equal(t, &AuditRequest{Position: 1, Checksum: 7}, c.takeAudits().Audit)
}
