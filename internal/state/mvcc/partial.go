package mvcc

import (
	"errors"
	"fmt"
)

// PartialMarkerName is the file that marks a directory whose blob files have holes. Pebble
// takes it for a malformed marker of its own, so no release opens such a directory by mistake.
const PartialMarkerName = "marker.partial-download"

var (
	// ErrPartial reports an operation that needs all of a database whose download has not ended.
	ErrPartial = errors.New("the database is partial, because the download of its checkpoint has not ended")
	// ErrValueUnavailable fails one read of a value that is not local. It is no failure of the store.
	ErrValueUnavailable = errors.New("this member is still downloading its data, and cannot fetch the value now")
	// ErrFetchBudgetExceeded is the ErrValueUnavailable of an overload, which an immediate retry would increase.
	ErrFetchBudgetExceeded = fmt.Errorf("%w: the cluster's budget of ranged GETs is used up", ErrValueUnavailable)
	// ErrDownloadStopped fails a store whose writer needed a value after the download had stopped. Its files are intact.
	ErrDownloadStopped = errors.New("the download of the database has stopped")
)

// FetchPriority orders the fetches of a partial database, the most urgent first.
type FetchPriority int

const (
	// FetchForWriter blocks the writer, Open or maintenance. It outlasts any outage.
	FetchForWriter FetchPriority = iota
	// FetchAhead is for what the writer will probably need.
	FetchAhead
	// FetchForProposal is for what the writer will need once a command is proposed. It may fail with ErrValueUnavailable.
	FetchForProposal
	// FetchForClient may fail with ErrValueUnavailable.
	FetchForClient
	// FetchInBackground only changes the order of the download.
	FetchInBackground
)

// Extent is a non-empty part of the blob file called Name. End may lie beyond the file.
type Extent struct {
	Name       string
	Start, End int64
}

// PartialFiles fills the holes of a database's blob files. An extent that is local stays so, and has been verified.
type PartialFiles interface {
	// IsComplete reports whether all files are local and durable.
	IsComplete() bool
	IsLocal(extent Extent) bool
	// StartFetch does not block, and may do nothing.
	StartFetch(extent Extent, priority FetchPriority)
	// Fetch returns nil once extent is local, ErrValueUnavailable except with FetchForWriter, or ErrDownloadStopped.
	Fetch(extent Extent, priority FetchPriority) error
	// ForgetFile precedes the removal of a file.
	ForgetFile(name string)
}

// IsPartial reports whether a read of a value may have to wait for the object store.
func (s *Store) IsPartial() bool { return s.options.Partial != nil && !s.options.Partial.IsComplete() }

// checkMarker gives a clearer error than Pebble would.
func (o Options) checkMarker() error {
	if o.Partial != nil {
		return nil
	}
	if _, err := o.FS.Stat(o.FS.PathJoin(o.Directory, PartialMarkerName)); err == nil {
		return ErrPartial
	}
	return nil
}

// getTargetGarbageRatio turns blob rewrites off while they would read holes.
func (s *Store) getTargetGarbageRatio() float64 {
	if s.IsPartial() {
		return 1
	} else if s.isReclaiming() {
		return reclaimGarbageRatio
	}
	return 0.25
}

func (f *blobFile) getExtent(blockIndex int) Extent {
	return Extent{f.name, int64(f.index.boundaries[blockIndex]), int64(f.index.boundaries[blockIndex+1])}
}

// findRemoteExtent returns the block of the value at location, if it is known not to be local.
func (r *blobReader) findRemoteExtent(location valueLocation) (extent Extent, isRemote bool) {
	if location == 0 || !r.store.IsPartial() {
		return Extent{}, false
	}
	fileID, blockID, valueID := location.decode()
	file := r.getFile(fileID)
	if file == nil {
		return Extent{}, false
	}
	blockIndex, _, found := file.index.findValue(blockID, valueID)
	if !found {
		return Extent{}, false
	}
	extent = file.getExtent(blockIndex)
	return extent, !r.store.options.Partial.IsLocal(extent)
}

func (r *blobReader) startFetch(location valueLocation, priority FetchPriority) {
	if extent, isRemote := r.findRemoteExtent(location); isRemote {
		r.store.options.Partial.StartFetch(extent, priority)
	}
}

// fetchAtLocation sets the value of v for a reader of source, if the store is partial and the location of v yields it.
// That saves a lookup in the index, which would be most of the cost of a read that the budget of fetches then refuses.
func (s *Store) fetchAtLocation(v *version, source rowSource) error {
	if v.location == 0 || !s.IsPartial() {
		return nil
	}
	if extent, isRemote := s.blobs.findRemoteExtent(v.location); isRemote {
		// No iterator keeps the file from being removed meanwhile, so only the caller's lookup can tell whether the download has stopped.
		if err := s.options.Partial.Fetch(extent, getFetchPriority(source)); errors.Is(err, ErrValueUnavailable) {
			return err
		}
	}
	s.blobs.loadValue(v)
	return nil
}

// getFetchPriority lets only the reads of a snapshot fail, because the writer's results must not depend on this member.
func getFetchPriority(source rowSource) FetchPriority {
	switch source := source.(type) {
	case *pacedSource, dryRunSource:
		return FetchForClient
	case *waitingSource:
		if source.rows == nil {
			return FetchForClient
		}
	}
	return FetchForWriter
}

// MayFetchValue reports whether a read of key at revision may wait for the object store.
func (s *Store) MayFetchValue(key []byte, revision int64) bool {
	if !s.IsPartial() {
		return false
	}
	current, err := s.acquireSnapshot()
	if err != nil {
		return false
	}
	defer current.release()
	newest, found := s.heads.lookup(s.heads.computeFingerprint(key), false, nil)
	_, isRemote := s.blobs.findRemoteExtent(newest.location)
	return !found || isRemote || revision > 0 || newest.validFrom > current.stats.Revision
}
