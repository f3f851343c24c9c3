package logstore

import (
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// Condition compares the store with an entry that is known to be committed.
type Condition int

// The zero Condition accompanies an error.
const (
	// EntryIntact is the expected entry. Its segment may be retired.
	EntryIntact Condition = iota + 1
	// EntryRetired is any other content in a retired segment, where it proves nothing.
	EntryRetired
	// EntryMissing is KindVacant.
	EntryMissing
	// EntryDamaged is KindUndecodable or KindTombstone.
	EntryDamaged
	// EntryReplaced is an entry with another checksum than the expected one.
	EntryReplaced
	// EntryUnreadable is retry.ErrUnreadable, which is no evidence against the store or the caller.
	EntryUnreadable
)

// AuditEntry reads the object at a committed position. expectedChecksum is 0 if it is unknown.
// It needs no pin: a segment that is not retired after the read has not been truncated.
// It returns retry.ErrUnreadable only if the retirement record is unreadable.
func (s *Store) AuditEntry(ctx context.Context, position uint64, expectedChecksum uint32) (Condition, Object, error) {
	var condition Condition
	object, err := s.ReadEntry(ctx, position)
	switch {
	case errors.Is(err, retry.ErrUnreadable):
		condition = EntryUnreadable
	case err != nil:
		return 0, Object{}, err
	case object.Kind == KindVacant:
		condition = EntryMissing
	case !object.IsDecoded():
		condition = EntryDamaged
	case expectedChecksum != 0 && object.Entry.Checksum != expectedChecksum:
		condition = EntryReplaced
	default:
		return EntryIntact, object, nil
	}
	switch isRetired, err := s.MayBeRemoved(ctx, position); {
	case err != nil:
		return 0, Object{}, err
	case isRetired:
		return EntryRetired, object, nil
	default:
		return condition, object, nil
	}
}
