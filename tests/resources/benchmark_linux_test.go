package resources

import (
	"flag"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var (
	limitMiB = flag.Int64("limit-mib", 512, "memory limit of the member in BenchmarkContainer")
	dataSize = flag.String("data-size", "100MB", "live data in BenchmarkContainer")
	scale    = flag.Float64("scale", 0.1, "multiple of the reference load's rates, connections and watches in BenchmarkContainer")
)

// BenchmarkContainer loads one member with default flags in a cgroup, runs the
// reference workload on it, and restores it from an empty disk. A kill fails it.
func BenchmarkContainer(b *testing.B) {
	cgroup := newCgroup(b, *limitMiB*mebibyte)
	member := testcluster.Start(b, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--log-retention", "10s"}}).Members[0]
	restartInCgroup(b, member, cgroup)
	runBench := func(arguments ...string) {
		command := testcluster.NewCommand(b, time.Hour, append(arguments, "--endpoints", member.Address, "--data-size", *dataSize)...)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		require.NoError(b, command.Run())
	}
	for b.Loop() {
		runBench("bench", "preload")
		b.ReportMetric(readPeakMiB(b, member), "preload-peak-MiB")
		runBench("bench", "--duration", "30s", "--warm-up", "5s", "--scale", strconv.FormatFloat(*scale, 'f', -1, 64),
			"--clients", strconv.Itoa(int(4000**scale)), "--watches", strconv.Itoa(int(250_000**scale)))
		b.ReportMetric(readPeakMiB(b, member), "load-peak-MiB")
		member.Wipe()
		member.Start()
		for !member.IsReady() {
			readPeakMiB(b, member) // It fails after a kill.
			time.Sleep(time.Second)
		}
		b.ReportMetric(readPeakMiB(b, member), "restore-peak-MiB")
	}
}
