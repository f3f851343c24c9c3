//go:build linux

package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// createLimits returns the command prefix that runs a program under the memory and disk caps.
func (b *bed) createLimits() (prefix []string, err error) {
	settings := map[string]map[string]string{}
	if b.memoryLimit > 0 {
		settings["memory"] = map[string]string{"memory.limit_in_bytes": b.memoryLimit.String()}
	}
	if b.diskRate > 0 || b.diskIOPS > 0 {
		disk, err := findDisk(b.directory)
		if err != nil {
			return nil, err
		}
		rate, iops := fmt.Sprintf("%s %d", disk, b.diskRate), fmt.Sprintf("%s %d", disk, b.diskIOPS) // 0 is no cap.
		settings["blkio"] = map[string]string{
			"blkio.throttle.read_bps_device": rate, "blkio.throttle.write_bps_device": rate,
			"blkio.throttle.read_iops_device": iops, "blkio.throttle.write_iops_device": iops,
		}
	}
	for controller, values := range settings {
		group, err := b.createCgroup(controller)
		if err != nil {
			return nil, err
		}
		for name, value := range values {
			if err := os.WriteFile(filepath.Join(group, name), []byte(value), 0); err != nil {
				return nil, err
			}
		}
		// The program joins before it starts, so that it can read its limit.
		prefix = append(prefix, "sh", "-c", `echo $$ > "$0" && exec "$@"`, filepath.Join(group, "cgroup.procs"))
	}
	return prefix, nil
}

// createCgroup creates a child of this process's own group, whose limits therefore still apply.
func (b *bed) createCgroup(controller string) (string, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	for line := range strings.Lines(string(memberships)) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), controller) {
			group, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup", controller, fields[2]), "tailrace-testbed-")
			if err == nil {
				b.addCleanup(func() error { return os.Remove(group) })
			}
			return group, err
		}
	}
	return "", fmt.Errorf("--memory-limit, --disk-rate and --disk-iops need cgroup v1, but its %s controller is not mounted", controller)
}

// evictFiles drops the files below directory, which must be synced, from the page cache.
func evictFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	})
}

// findDisk returns MAJOR:MINOR of the whole disk that holds directory.
func findDisk(directory string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return "", err
	}
	device, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if err != nil {
		return "", fmt.Errorf("--dir is not on a block device: %w", err)
	}
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		device = filepath.Dir(device)
	}
	number, err := os.ReadFile(filepath.Join(device, "dev"))
	return strings.TrimSpace(string(number)), err
}
