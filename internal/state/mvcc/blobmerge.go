package mvcc

import "math"

// Each flush writes a blob file, which stays for as long as one of its values does. Pebble's
// rewrites shrink it, but only a compaction that copies the values merges it with others.
// Such a compaction also makes the next checkpoints upload the values again, so it is
// allowed only while the files are both many and small. See journal/many-keys.md.
const (
	minMeanBlobFileSize = 8 << 20
	// blobFilesPerMergeDepth exceeds the number of levels, so that one of them has reached the depth of a merge.
	blobFilesPerMergeDepth = 4
)

// checkBlobFileCount follows a flush. It must not run under Pebble's mutex.
func (s *Store) checkBlobFileCount() {
	files := s.database.Metrics().BlobFiles
	s.needsBlobMerge.Store(files.LiveCount > max(uint64(blobFilesPerMergeDepth*s.limits.blobMergeDepth), files.LiveSize/minMeanBlobFileSize))
}

// getMaxBlobReferenceDepth returns the number of overlapping blob files above which a compaction copies their values.
func (s *Store) getMaxBlobReferenceDepth() int {
	if s.needsBlobMerge.Load() && !s.IsPartial() {
		return s.limits.blobMergeDepth
	}
	return math.MaxInt32
}
