package api

import "github.com/nilvane/tailrace/internal/base/cacheline"

// prefetchCallCount is the number of released calls whose cache misses overlap.
const prefetchCallCount = 16

// prefetchCalls loads what reads need for their answers, which has left the processor's caches during their wait.
// Each loop follows the pointers that the one before has loaded. Other workers may resume the calls meanwhile, so it reads only constant fields.
func prefetchCalls(calls []continuation) {
	reads := make([]*asyncRead, 0, prefetchCallCount)
	for _, call := range calls {
		if read, isRead := call.(*asyncRead); isRead {
			cacheline.PrefetchObject(read)
			reads = append(reads, read)
		}
	}
	for _, read := range reads {
		cacheline.PrefetchObject(read.transport)
		cacheline.PrefetchObject(read.rangeRequest)
	}
	keys := make([][]byte, 0, prefetchCallCount)
	for _, read := range reads {
		if read.transport != nil && read.isSingleKey() {
			read.transport.PrefetchConnection()
			cacheline.PrefetchSlice(read.rangeRequest.Key[:1])
			keys = append(keys, read.rangeRequest.Key)
		}
	}
	if len(keys) > 1 {
		reads[0].server.state.Store().PrefetchCacheLines(keys)
	}
}
