package budget

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxDescriptorLimit stands for a higher or infinite limit.
	maxDescriptorLimit = 1 << 20
	// fixedDescriptorCount is for connections to the store, outgoing peer links,
	// listeners, and the files that are being written or uploaded.
	fixedDescriptorCount = 256
	minConnectionCount   = 16
	// descriptorTableSize entries take 512 KiB of the kernel's memory.
	descriptorTableSize = 1 << 16
)

// Descriptors divides the process's limit on open files, so that no use can exhaust it for another.
type Descriptors struct {
	ClientCount, MonitoringCount, PeerCount int
	// TableCount and BlobFileCount are for the two caches of open database files.
	TableCount, BlobFileCount int
}

// GetDescriptors divides the present limit.
func GetDescriptors() Descriptors { return divideDescriptors(getDescriptorLimit()) }

func getDescriptorLimit() int {
	limit := syscall.Rlimit{Cur: maxDescriptorLimit}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, maxDescriptorLimit))
}

// GrowDescriptorTable has the kernel allocate the process's table of open files now. Linux doubles it on demand, and each
// time blocks the opening of files and connections for an RCU grace period of about 30 ms, just when many clients arrive.
func GrowDescriptorTable() {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return // The table then grows on demand.
	}
	defer file.Close()
	if highest, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, min(getDescriptorLimit(), descriptorTableSize)-1); err == nil {
		_ = unix.Close(highest)
	}
}

func divideDescriptors(limit int) Descriptors {
	d := Descriptors{
		MonitoringCount: min(max(limit/64, minConnectionCount), 256),
		PeerCount:       min(max(limit/16, minConnectionCount), 1024),
		TableCount:      min(limit/12, 8192),
		// Rewrites shrink blob files but never merge them, so there can be many.
		BlobFileCount: min(limit/12, 32<<10),
	}
	d.ClientCount = max(limit-fixedDescriptorCount-d.MonitoringCount-d.PeerCount-d.TableCount-d.BlobFileCount, minConnectionCount)
	return d
}
