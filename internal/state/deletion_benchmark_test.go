package state

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
)

// BenchmarkDeleteMillionKeys reports the longest call of Apply in each phase of a deletion.
func BenchmarkDeleteMillionKeys(b *testing.B) {
	deletePrefix := command.Command{DeleteRange: newDelete("/keys/", "/keys0")}
	for _, variant := range []struct {
		name           string
		featureVersion uint64
		lease          int64
		deletion       command.Command
	}{
		{"immediate", 1, 0, deletePrefix},
		{"deferred", command.FeatureDeferredDeletion, 0, deletePrefix},
		{"deferred-leased", command.FeatureDeferredDeletion, 1, deletePrefix},
		{"revoke", command.FeatureDeferredDeletion, 1, newRevokeCommand(1)},
	} {
		b.Run(variant.name, func(b *testing.B) {
			for b.Loop() {
				h := loadMillionKeys(b, variant.featureVersion, variant.lease)
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				b.ReportMetric(h.measureApply(variant.deletion), "delete-ms")
				runtime.ReadMemStats(&after)
				b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/1e6, "delete-MB")

				var longestStep, stepTotal float64
				for h.store.HasPendingDeletions() {
					duration := h.measureApply()
					longestStep, stepTotal = max(longestStep, duration), stepTotal+duration
				}
				b.ReportMetric(longestStep, "longest-step-ms")
				b.ReportMetric(stepTotal, "all-steps-ms")

				h.requireApplied(newPutCommand("other", "", 0))
				longest := h.measureApply(command.Command{Compact: &pb.CompactionRequest{Revision: h.Revision()}})
				for range 300 { // The collector removes the rows meanwhile.
					time.Sleep(10 * time.Millisecond)
					longest = max(longest, h.measureApply(newPutCommand("other", "", 0)))
				}
				b.ReportMetric(longest, "longest-compaction-ms")
				require.EqualValues(b, 1, h.store.Stats().KeyCount)
			}
		})
	}
}

func loadMillionKeys(b *testing.B, featureVersion uint64, lease int64) *harness {
	settings := command.DefaultSettings()
	settings.FeatureVersion = featureVersion
	machine, err := Open(Options{ClusterID: 1, InitialSettings: settings, Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, machine.Close()) })
	h := &harness{Machine: machine, t: b, now: startTime}
	h.requireApplied(newGrantCommand(1))
	commands := make([]command.Command, benchmarkEntrySize)
	for start := 0; start < 1_000_000; start += len(commands) {
		for i := range commands {
			commands[i] = newPutCommand(fmt.Sprintf("/keys/%012d", start+i), fmt.Sprintf("%0100d", i), lease)
		}
		h.applyCommands(commands...)
	}
	require.NoError(b, h.Flush())
	return h
}

// measureApply applies one entry and returns its duration in milliseconds.
func (h *harness) measureApply(commands ...command.Command) float64 {
	start := time.Now()
	h.requireApplied(commands...)
	return time.Since(start).Seconds() * 1000
}
