package checkpoint

import (
	"cmp"
	"time"
)

// Policy decides when and how fast checkpoints are taken. A zero field selects
// its default, and none may be negative. Members of one cluster may differ.
type Policy struct {
	// Interval is the longest time between checkpoints while the log grows.
	Interval time.Duration
	// LogBytes and LogEntries limit the log since the last checkpoint, and so
	// the replay after a restore.
	LogBytes   int64
	LogEntries uint64
	// UploadRate is the highest rate, in bytes a second. Reading back uses as much downstream.
	UploadRate int64
	// ChunkSize is the size of an object, and so of a burst on the link.
	ChunkSize int64
	// BufferBytes limits the chunks that an upload holds in memory, but not below those of minUploadConcurrency files.
	BufferBytes int64
}

// The defaults are explained in journal/checkpoints.md.
const (
	DefaultInterval   = 10 * time.Minute
	DefaultLogBytes   = 256 << 20
	DefaultLogEntries = 4096
	// DefaultSeparateLogEntries is for a log in its own, faster stores, which has several times as many entries and replays them sooner.
	DefaultSeparateLogEntries = 4 * DefaultLogEntries
	DefaultUploadRate         = 512 << 20
	DefaultChunkSize          = 2 << 20
)

// An upload exceeds nominalUploadRate only to finish within targetUploadTime.
const (
	nominalUploadRate = 32 << 20
	targetUploadTime  = 30 * time.Second
)

func (p Policy) applyDefaults() Policy {
	return Policy{
		Interval:    cmp.Or(p.Interval, DefaultInterval),
		LogBytes:    cmp.Or(p.LogBytes, DefaultLogBytes),
		LogEntries:  cmp.Or(p.LogEntries, DefaultLogEntries),
		UploadRate:  cmp.Or(p.UploadRate, DefaultUploadRate),
		ChunkSize:   cmp.Or(p.ChunkSize, DefaultChunkSize),
		BufferBytes: cmp.Or(p.BufferBytes, maxUploadConcurrency*buffersPerFile*DefaultChunkSize),
	}
}

// GetPollInterval returns how often background work looks at local state.
func (p Policy) GetPollInterval() time.Duration {
	return min(max(cmp.Or(p.Interval, DefaultInterval)/4, 100*time.Millisecond), time.Second)
}

// getStallTimeout returns how long a pending checkpoint may show no progress
// before another replaces it.
func (p Policy) getStallTimeout() time.Duration {
	return min(max(4*p.Interval, 6*time.Second), 30*time.Second)
}

// restartTimeoutFactor multiplies the stall timeout for an upload that is worth waiting for.
const restartTimeoutFactor = 10

func (p Policy) estimateUploadTime(byteCount uint64) time.Duration {
	return time.Duration(byteCount/uint64(min(p.UploadRate, nominalUploadRate))) * time.Second
}

// getTakeoverDelay returns how long the member at rank leaves a due checkpoint
// to those before it. Any but the first must upload all fullSize bytes, so it
// first waits for a fraction of the time that this would take.
func (p Policy) getTakeoverDelay(rank int, fullSize uint64) time.Duration {
	if rank == 0 {
		return 0
	}
	return time.Duration(rank)*p.getStallTimeout()/6 + p.estimateUploadTime(fullSize)/8
}
