package mvcc

import "errors"

func (b *Batch) resetMetadata() {
	b.closeMetadataIterator()
	b.metadata = b.store.database.NewIndexedBatch()
	b.metadataSource = b.store.newWaitingSource(b.metadata)
}

// finishMetadataWrite follows each write to b.metadata, whose result is err.
func (b *Batch) finishMetadataWrite(err error) {
	if err == nil && b.metadata.Len() >= b.store.limits.maxMetadataBytes {
		err = b.spillMetadata()
	}
	_ = b.store.fail(err) // Commit returns the failure.
}

// spillMetadata applies the metadata before Commit, because Pebble panics on a
// batch of 4 GiB, which the revocation of one lease can reach.
//
// Views read snapshots, and so do not see it. Open could not undo it, so the
// state row stays empty until Commit, and Open refuses such a directory as
// damaged: a crash meanwhile costs a restore.
func (b *Batch) spillMetadata() error {
	rows := b.store.newRowBatch()
	defer rows.Close()
	if err := errors.Join(rows.Apply(b.metadata, nil), rows.Set([]byte{tableState}, nil, nil)); err != nil {
		return err
	}
	// The old batch is left to the garbage collector, because a scan may still read it.
	b.resetMetadata()
	b.hasSpilledMetadata = true
	return b.store.applyRows(rows)
}
