package mvcc

import "math"

// NoRetention is the argument of RetainHistory that retains nothing.
const NoRetention = math.MaxInt64

// retention holds the revisions from which history stays on disk even if it is compacted.
type retention struct {
	// durable is stored in tableRetention, and effective is the lower of it and the local revision.
	durable, effective int64
}

func loadRetention(source rowSource) (retention, error) {
	data, found, err := readRow(source, []byte{tableRetention})
	if !found {
		return retention{NoRetention, NoRetention}, err
	}
	fields := decoder{data: data}
	revision := fields.readInteger()
	return retention{revision, revision}, fields.err
}

// RetainHistory keeps ExtendHistory working for both revisions and all later ones,
// until the next call. durable also holds after Open and in checkpoints. A
// revision must be readable now, or be retained already. Stats are not affected.
func (b *Batch) RetainHistory(durable, local int64) {
	switch durable {
	case b.retention.durable:
	case NoRetention:
		b.finishMetadataWrite(b.metadata.Delete([]byte{tableRetention}, nil))
	default:
		b.finishMetadataWrite(b.metadata.Set([]byte{tableRetention}, appendInteger(nil, durable), nil))
	}
	b.retention = retention{durable, min(durable, local)}
}

// getRetainedRevision returns the revision below which the collector removes events.
func (r *reader) getRetainedRevision() int64 {
	return min(r.getCollectableRevision(), r.retention.effective)
}

// ExtendHistory returns a Reader, valid until Close, that also reads the compacted
// revisions from revision on. It returns ErrCompacted if they are not retained.
func (v *View) ExtendHistory(revision int64) (Reader, error) {
	if revision < v.getRetainedRevision() {
		return nil, ErrCompacted
	}
	extended := v.reader
	extended.stats.CompactedRevision = min(extended.stats.CompactedRevision, revision)
	return &extended, nil
}
