package mvcc

const (
	minMemtableSize = 2 << 20
	maxMemtableSize = 64 << 20
	// maxMemtableCount is the number of full memtables at which writes wait.
	maxMemtableCount = 8
	// memtablesPerDisk keeps a flush of all memtables from filling a small disk.
	memtablesPerDisk = 128
	// Each compaction of level 0 rewrites the whole base level. So a store with full memtables and minDeepDiskBytes
	// merges twice the flushes, whose superseded values take up to 0.5 GiB more meanwhile (journal/request-cost.md).
	minDeepDiskBytes = 16 << 30
	// loadCacheSize gives Load memtables of maxMemtableSize, and so few files. It reads nothing into the caches.
	loadCacheSize = 2 << 30
)

type memtableLimits struct {
	size, backlogBytes int64
	// mergedFlushCount is the depth of level 0 at which a compaction starts.
	mergedFlushCount int
}

func getPebbleCacheSize(cacheSize int64) int64 {
	return cacheSize * (100 - headCachePercent - valueCachePercent - keyListCachePercent) / 100
}

// GetHeapCacheSize returns the part of Options.CacheSize that is on the Go heap.
func GetHeapCacheSize(cacheSize int64) int64 {
	if isPebbleCacheOnHeap {
		return cacheSize
	}
	return cacheSize - getPebbleCacheSize(cacheSize)
}

// selectMemtableLimits fits the memtables into Pebble's cache, to which they are charged.
func (s *Store) selectMemtableLimits() memtableLimits {
	size, mergedFlushCount := int64(maxMemtableSize), s.limits.mergedFlushCount
	if !s.options.Deterministic {
		size = min(size, getPebbleCacheSize(s.options.CacheSize)/maxMemtableCount)
		// A directory that Open is about to create has no usage yet.
		if usage, err := s.options.FS.GetDiskUsage(s.options.FS.PathDir(s.options.Directory)); err == nil && usage.TotalBytes > 0 {
			if size = min(size, int64(usage.TotalBytes/memtablesPerDisk)); size == maxMemtableSize && usage.TotalBytes >= minDeepDiskBytes {
				mergedFlushCount *= 2
			}
		}
	}
	size = max(size, minMemtableSize)
	return memtableLimits{size: size, backlogBytes: maxMemtableCount * size, mergedFlushCount: mergedFlushCount}
}

// PrefetchCacheLines brings the heads of keys into the cache of the caller's processor.
func (s *Store) PrefetchCacheLines(keys [][]byte) {
	s.heads.visitFingerprints(len(keys), func(index int) []byte { return keys[index] }, func(int, fingerprint) {})
}

// IsValueLarge reports whether the head cache knows that key's newest value
// exceeds maxBytes. It loads nothing, so a reader can reserve memory first.
func (s *Store) IsValueLarge(key []byte, maxBytes int64) bool {
	newest, found := s.heads.lookup(s.heads.computeFingerprint(key), false, nil)
	return found && int64(newest.valueSize) > maxBytes
}
