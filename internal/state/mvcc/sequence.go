package mvcc

import (
	"fmt"
	"slices"
)

// checkSequenceNumber refuses a database whose tables hold rows from its future.
//
// Pebble takes a damaged manifest record for a torn write, and ignores it and
// all later ones. The first record lists the tables but not the last sequence
// number, so their rows would be invisible at first and reappear during writes.
func (s *Store) checkSequenceNumber() error {
	// Pebble exports the next sequence number only as that of a snapshot.
	snapshot := s.database.NewSnapshot()
	next := s.database.Metrics().Snapshots.EarliestSeqNum
	if err := snapshot.Close(); err != nil {
		return err
	}
	levels, err := s.database.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next {
			return fmt.Errorf("manifest is damaged: table %s has sequence number %d, expected less than %d", table.FileNum, table.LargestSeqNum, next)
		}
	}
	return err
}
