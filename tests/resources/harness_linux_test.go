package resources

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const (
	mebibyte       = 1 << 20
	containerBytes = 512 * mebibyte
)

// restartAfter starts member again, in a shell that first runs setup.
func restartAfter(t testing.TB, member *testcluster.Member, setup string) {
	wrapExecutable(t, member, setup)
	member.Restart()
}

func wrapExecutable(t testing.TB, member *testcluster.Member, setup string) {
	script := filepath.Join(t.TempDir(), "tailrace")
	// A child process writes it, because a descriptor that a parallel test's fork inherits would fail the exec.
	write := exec.Command("sh", "-c", `cat > "$0" && chmod +x "$0"`, script)
	write.Stdin = strings.NewReader(fmt.Sprintf("#!/bin/sh\nset -e\n%s\nexec '%s' \"$@\"\n", setup, member.Executable))
	require.NoError(t, write.Run())
	member.Executable = script
}

// newCgroup returns a child of this process's cgroup with a memory limit. It
// must precede the cluster, so that it is removed after the members have ended.
func newCgroup(t testing.TB, limitBytes int64) (directory string) {
	membership := string(testassert.RequireOK(os.ReadFile("/proc/self/cgroup"))(t))
	root, limitName, pattern := "/sys/fs/cgroup/memory", "memory.limit_in_bytes", `(?m)^\d+:memory:(.*)$`
	if !strings.Contains(membership, ":memory:") {
		root, limitName, pattern = "/sys/fs/cgroup", "memory.max", `(?m)^0::(.*)$`
	}
	directory, err := os.MkdirTemp(filepath.Join(root, regexp.MustCompile(pattern).FindStringSubmatch(membership)[1]), "tailrace-test-")
	if err == nil {
		t.Cleanup(func() { require.NoError(t, os.Remove(directory)) })
		err = os.WriteFile(filepath.Join(directory, limitName), fmt.Append(nil, limitBytes), 0o600)
	}
	if err != nil {
		testtool.SkipOutsideCI(t, "cannot create a memory cgroup: %v", err)
	}
	return directory
}

func restartInCgroup(t testing.TB, member *testcluster.Member, cgroup string) {
	restartAfter(t, member, formatCgroupEntry(cgroup))
}

// formatCgroupEntry returns the command with which a shell enters cgroup.
func formatCgroupEntry(cgroup string) string {
	return "echo $$ > '" + filepath.Join(cgroup, "cgroup.procs") + "'"
}

// startContainedMember returns a member with default flags in containerBytes. A kill fails the test.
func startContainedMember(t *testing.T) *testcluster.Member {
	t.Parallel()
	cgroup := newCgroup(t, containerBytes)
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1}).Members[0]
	restartInCgroup(t, member, cgroup)
	t.Cleanup(func() { t.Logf("peak resident memory: %.0f MiB", readPeakMiB(t, member)) })
	return member
}

func readPeakMiB(t testing.TB, member *testcluster.Member) float64 {
	status := testassert.RequireOK(os.ReadFile(fmt.Sprintf("/proc/%d/status", member.PID())))(t)
	match := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	require.NotNil(t, match, "%s has ended", member.Name)
	return testassert.RequireOK(strconv.ParseFloat(string(match[1]), 64))(t) / 1024
}

// restartOnDisk wipes member and starts it on a file system of diskBytes.
func restartOnDisk(t *testing.T, member *testcluster.Member, diskBytes int) {
	mountDisk(t, member, diskBytes)
	member.Restart()
}

func resizeDisk(t *testing.T, member *testcluster.Member, diskBytes int) {
	require.NoError(t, syscall.Mount("tmpfs", member.DataDirectory, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", diskBytes)))
}

func mountDisk(t *testing.T, member *testcluster.Member, diskBytes int) {
	member.Wipe()
	require.NoError(t, os.MkdirAll(member.DataDirectory, 0o700))
	if err := syscall.Mount("tmpfs", member.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", diskBytes)); err != nil {
		testtool.SkipOutsideCI(t, "cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() {
		defer func() { require.NoError(t, syscall.Unmount(member.DataDirectory, syscall.MNT_DETACH)) }()
		member.Kill()
	})
}

// readMetric returns 0 for a metric that is absent, as between generations.
func readMetric(t testing.TB, member *testcluster.Member, name string) float64 {
	return readAnyMetric(t, member, "tailrace_"+name)
}

func readAnyMetric(t testing.TB, member *testcluster.Member, name string) float64 {
	response, err := http.Get(member.Endpoint() + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindSubmatch(testassert.RequireOK(io.ReadAll(response.Body))(t))
	if match == nil {
		return 0
	}
	return testassert.RequireOK(strconv.ParseFloat(string(match[1]), 64))(t)
}

func waitForLog(t *testing.T, member *testcluster.Member, text string) {
	t.Helper()
	testassert.WaitUntil(t, member.Name+" logs "+text, func() bool { return strings.Contains(member.ReadLog(), text) })
}

func requireDatabaseKept(t *testing.T, members ...*testcluster.Member) {
	t.Helper()
	for _, member := range members {
		require.Zero(t, readMetric(t, member, "restores_total"), member.Name)
		require.NotContains(t, member.ReadLog(), "discarding a local state")
	}
}

func newValue(size int) string {
	value := make([]byte, size)
	rand.Read(value)
	return string(value)
}

func formatKey(index int) string { return fmt.Sprintf("data/%06d", index) }

// putValues writes incompressible values and returns the last revision.
func putValues(t testing.TB, client *clientv3.Client, keyCount, valueBytes int) (revision int64) {
	var writers errgroup.Group
	writers.SetLimit(4)
	for index := range keyCount {
		writers.Go(func() error {
			_, err := client.Put(t.Context(), formatKey(index), newValue(valueBytes))
			return err
		})
	}
	require.NoError(t, writers.Wait())
	return testassert.RequireOK(client.Get(t.Context(), "none"))(t).Header.Revision
}
