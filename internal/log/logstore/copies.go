package logstore

import (
	"context"
	"slices"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
)

// FindMissingCopies returns, for each log store of a mirror, the entries from first through last that only the other one has.
// Those positions must be committed. It may return retry.ErrUnreadable.
func (s *Store) FindMissingCopies(ctx context.Context, first, last uint64) (missing []mirror.MissingCopies, err error) {
	bucket := s.bucket
	bucket.CountsAnyFailure = true
	for first = max(first, 1); s.mirror != nil && first <= last; {
		var found []mirror.MissingCopies
		var coveredPosition uint64
		if err := bucket.DoRead(ctx, logformat.KeyPrefix, func(ctx context.Context) (err error) {
			found, coveredPosition, err = s.mirror.CompareCopies(ctx, first, last, PageSize)
			return err
		}); err != nil {
			return nil, err
		}
		for _, copies := range found {
			// The collector deletes in one bucket after the other.
			if isRetired, err := s.IsRetired(ctx, copies.LastPosition); err != nil {
				return nil, err
			} else if isRetired {
				continue
			}
			if index := slices.IndexFunc(missing, func(m mirror.MissingCopies) bool { return m.URL == copies.URL }); index >= 0 {
				missing[index].AddCopies(copies)
			} else {
				missing = append(missing, copies)
			}
		}
		first = coveredPosition + 1
	}
	return missing, nil
}
