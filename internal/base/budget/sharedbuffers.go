package budget

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"
)

// minSharedBytes is the size from which a buffer is worth the lookup of its other holders.
const minSharedBytes = 2 << 10

// sharedBuffers counts the references to large buffers, such as one event that thousands of watch streams send.
type sharedBuffers struct {
	mutex           sync.Mutex
	referenceCounts map[bufferKey]int
}

// bufferKey identifies a buffer in the total of a pool or a host.
type bufferKey struct {
	start  *byte
	length int
	total  *atomic.Int64
}

// ChargeBuffers is Charge for the length of buffers. Each reference counts toward the
// account's share, but a buffer counts only once in the pool and for each host.
func (a *Account) ChargeBuffers(buffers mem.BufferSlice) {
	a.changeReferences(buffers, 1)
	a.Charge(int64(buffers.Len()))
}

// ReleaseBuffers undoes ChargeBuffers, in any parts. It precedes the freeing of buffers.
func (a *Account) ReleaseBuffers(buffers mem.BufferSlice) {
	a.Release(int64(buffers.Len()))
	a.changeReferences(buffers, -1)
}

// changeReferences keeps all but one reference to each buffer out of the totals.
func (a *Account) changeReferences(buffers mem.BufferSlice, change int) {
	shared := &a.pool.sharedBuffers
	for _, buffer := range buffers {
		data := buffer.ReadOnlyData()
		if len(data) < minSharedBytes {
			continue
		}
		shared.mutex.Lock()
		for _, total := range [...]*atomic.Int64{&a.pool.usedBytes, a.hostBytes} {
			key := bufferKey{&data[0], len(data), total}
			previous := shared.referenceCounts[key]
			if shared.referenceCounts[key] = previous + change; previous+change == 0 {
				delete(shared.referenceCounts, key)
			} else if previous > 0 {
				total.Add(int64(-change * len(data)))
			}
		}
		shared.mutex.Unlock()
	}
}
