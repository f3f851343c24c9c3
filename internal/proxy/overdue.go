package proxy

import (
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

const (
	// overdueAge keeps bursts of prompt calls from counting against maxOverdueBytes.
	overdueAge      = 2 * time.Second
	maxOverdueBytes = 512 << 20
	// callOverheadBytes covers the goroutines and streams of one call.
	callOverheadBytes = 48 << 10
	// requestCopyCount counts the decoded request, and its encodings for two attempts.
	requestCopyCount = 3
)

// overdueCalls limits the memory of the calls that wait, as in an outage of the store.
type overdueCalls struct {
	mutex         sync.Mutex
	byteCount     int
	bytesByCaller map[uint64]int
}

// admitCall refuses a caller whose overdue calls hold as much as is still free, which leaves room for the other callers.
func (o *overdueCalls) admitCall(callerNumber uint64, request proto.Message) (release func(), err error) {
	o.mutex.Lock()
	isFull := o.bytesByCaller[callerNumber] >= maxOverdueBytes-o.byteCount
	o.mutex.Unlock()
	if isFull {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	size := callOverheadBytes + requestCopyCount*proto.Size(request)
	timer := time.AfterFunc(overdueAge, func() { o.addBytes(callerNumber, size) })
	return func() {
		if !timer.Stop() {
			o.addBytes(callerNumber, -size)
		}
	}, nil
}

func (o *overdueCalls) addBytes(callerNumber uint64, size int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.bytesByCaller == nil {
		o.bytesByCaller = map[uint64]int{}
	}
	// A burst is admitted before any of it is overdue. What exceeds its caller's share must not cause the refusal of others.
	heldBytes := o.bytesByCaller[callerNumber]
	o.byteCount += min(heldBytes+size, maxOverdueBytes/2) - min(heldBytes, maxOverdueBytes/2)
	if o.bytesByCaller[callerNumber] += size; o.bytesByCaller[callerNumber] == 0 {
		delete(o.bytesByCaller, callerNumber)
	}
}
