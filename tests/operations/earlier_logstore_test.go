package operations_test

import (
	"encoding/json"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// TestUnreachableEarlierLogStoreIsNoGap has the start of the recovery window only in a log store that does not answer.
func TestUnreachableEarlierLogStoreIsNoGap(t *testing.T) {
	f := startMoveStore(t)
	f.requireSuccess("init", formatLogFlag(logURLA), "--segment-size", "16")
	f.member = testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: f.store, ServeFlags: []string{"--checkpoint-interval", "300ms"}}).Members[0]
	f.putKeys(1, "value")
	f.requireSuccess("log-stores", logURLB)
	testassert.WaitUntil(t, "the first log store is dispensable", func() bool {
		f.putKeys(5, "value")
		var status inspect.Status
		require.NoError(t, json.Unmarshal([]byte(f.requireSuccess("status", "-w", "json")), &status))
		return status.LogStores.Boundary > 0 && !status.NeedsEarlierLogStores()
	})
	f.member.Kill()
	f.store.UpdateFaults(t, func(faults *devstore.Faults) {
		faults.Buckets = map[string]*devstore.Faults{"log-a": {Outages: map[string]devstore.Failure{"*": devstore.FailureError}}}
	})
	workFlag := "--work-dir=" + t.TempDir()
	assert.Contains(t, f.requireSuccess("log", "--count", "1"), "claimant")
	f.requireSuccess("restore", "--from", sourceURL, "--store", sourceURL+"-restored", workFlag)
	// Each of these waits out a short outage first.
	var commands sync.WaitGroup
	commands.Go(func() {
		stdout, stderr, err := runCommand(t, f.store, "status")
		assert.NoError(t, err, stdout+stderr)
		assert.Contains(t, stdout, "INCOMPLETE: the entries in "+logURLA)
	})
	for _, arguments := range [][]string{{"verify", workFlag}, formatMove(sourceURL, targetURL)} {
		commands.Go(func() {
			_, stderr, err := runCommand(t, f.store, arguments...)
			assert.Error(t, err, arguments)
			assert.Contains(t, stderr, "a part of the recovery window are unreachable", arguments)
		})
	}
	commands.Wait()
	require.Empty(t, f.listKeys(targetURL, ""))
	f.requireSuccess(formatMove(sourceURL, targetURL, "--accept-gap")...)
	assert.Contains(t, f.requireSuccess("status", "--store", targetURL), "INCOMPLETE")
	assert.Contains(t, f.requireFailure("log", "key/1", "--store", targetURL), "may lack earlier entries")
	f.restartMember(targetURL)
}

func TestSecondMoveNeedsNoTruncatedLogStore(t *testing.T) {
	f := startMoveStore(t)
	f.requireSuccess("init", "--segment-size", "16", "--recovery-window", "0")
	f.member = testcluster.Start(t, testcluster.Options{
		MemberCount: 1, InitializedStore: f.store, ServeFlags: []string{"--checkpoint-interval", "300ms", "--log-retention", "1s"},
	}).Members[0]
	f.putKeys(1, "value")
	f.requireSuccess(formatMove(sourceURL, targetURL, formatLogFlag(logURLA))...)
	f.putKeys(2*logformat.ClaimWindow, "value")
	f.requireSuccess("log-stores", logURLB, "--store", targetURL)
	testassert.WaitUntil(t, "the first log store is truncated", func() bool {
		f.putKeys(5, "value")
		return len(f.listKeys(logURLA, logformat.KeyPrefix)) == 0
	})
	f.store.UpdateFaults(t, func(faults *devstore.Faults) {
		faults.Buckets = map[string]*devstore.Faults{"log-a": {Outages: map[string]devstore.Failure{"*": devstore.FailureError}}}
	})
	f.requireSuccess(formatMove(targetURL, targetURL+"-last")...)
	f.restartMember(targetURL + "-last")
}
