package member

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const slowValueTimeout = 100 * time.Millisecond

// slowValue is a figure whose source waits for the disk. Metrics and heartbeats must go on while that is stalled.
type slowValue struct {
	reads singleflight.Group
	last  atomic.Int64
}

// get returns the previous value if read takes longer than slowValueTimeout.
func (v *slowValue) get(read func() int64) int64 {
	select {
	case <-v.reads.DoChan("", func() (any, error) {
		v.last.Store(read())
		return struct{}{}, nil
	}):
	case <-time.After(slowValueTimeout):
	}
	return v.last.Load()
}
