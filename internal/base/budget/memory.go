// Package budget divides a member's memory and file descriptors among their
// uses, and gives each client connection a share. It changes no setting of the process.
package budget

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// MinMemoryBytes is the smallest budget.
	MinMemoryBytes = 256 << 20
	// maxDefaultCacheBytes holds the heads of 60 million keys.
	maxDefaultCacheBytes = 7 << 30
	// minWorkingBytes lets the largest request and the largest value through.
	minWorkingBytes = 128 << 20
	// idleConnectionBytes is the memory of an idle gRPC connection with TLS, and extraHTTPBytes what HTTP/1.1 adds.
	idleConnectionBytes = 16 << 10
	extraHTTPBytes      = 32 << 10
	// allowanceAccountCount of a connection's accounts have an allowance.
	allowanceAccountCount = 3
	activeConnectionBytes = idleConnectionBytes + allowanceAccountCount*allowanceBytes
	// At the limit on connections, one of minAllowanceDivisor parts of their memory is left for allowances.
	minAllowanceDivisor = 16
	// workingBytesPerLease lets leases, at about 300 bytes each, take less than a third of the memory beside the caches.
	workingBytesPerLease = 1 << 10
)

// Memory is one member's budget and its parts, in bytes. The parts are limits,
// not allocations.
type Memory struct {
	TotalBytes int64
	// ProcessBytes is TotalBytes without the executable, the kernel's socket
	// buffers and a minimal page cache.
	ProcessBytes int64
	CacheBytes   int64
	// ApplyBytes covers log entries from their download until they are committed, also in a replay.
	ApplyBytes int64
	// WatchWindowBytes covers the recent events that watchers share.
	WatchWindowBytes int64
	// LeaseCount is the number of leases for which Clients.FitPools can make room.
	LeaseCount int64
	Clients    ClientLimits
}

// GetAvailableMemory returns the limit of the process's cgroup, but at most
// three quarters of the machine's memory.
func GetAvailableMemory() (int64, error) {
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the size of the machine's memory: %w", err)
	}
	availableBytes := machineBytes / 4 * 3
	switch cgroupBytes, err := memlimit.FromCgroup(); {
	case err == nil:
		availableBytes = min(availableBytes, cgroupBytes)
	case !errors.Is(err, memlimit.ErrNoLimit) && !errors.Is(err, memlimit.ErrNoCgroup) && !errors.Is(err, memlimit.ErrCgroupsNotSupported):
		return 0, fmt.Errorf("read the memory limit of the cgroup: %w", err)
	}
	return int64(availableBytes), nil
}

// DivideMemory divides totalBytes, which is at least MinMemoryBytes. A
// cacheBytes of zero selects the default. Caches that do not fit are reduced.
func DivideMemory(totalBytes, cacheBytes int64) Memory {
	processBytes := totalBytes - totalBytes/16 - 48<<20
	defaultCacheBytes := min(max(totalBytes*3/8-96<<20, totalBytes-4<<30, 32<<20), totalBytes/2, maxDefaultCacheBytes)
	cacheBytes = min(cmp.Or(cacheBytes, defaultCacheBytes), processBytes-max(minWorkingBytes, processBytes/8))
	// The parts add up to all of workingBytes. Clients.FitPools makes room for leases and for the garbage collector.
	workingBytes := processBytes - cacheBytes
	connectionBytes := workingBytes / 4
	return Memory{
		TotalBytes: totalBytes, ProcessBytes: processBytes, CacheBytes: cacheBytes,
		ApplyBytes:       min(workingBytes/8, 1<<30),
		WatchWindowBytes: min(workingBytes/32, 64<<20),
		LeaseCount:       workingBytes / workingBytesPerLease,
		Clients: ClientLimits{
			RequestBytes: workingBytes / 8, StreamBytes: workingBytes / 8, ResponseBytes: workingBytes / 3,
			ConnectionBytes: connectionBytes, ConnectionCount: int((connectionBytes - connectionBytes/minAllowanceDivisor) / idleConnectionBytes),
		},
	}
}
