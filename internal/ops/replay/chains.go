package replay

import (
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const chainConcurrency = 16

// ErrWindowUnreachable reports entries that may still exist.
var ErrWindowUnreachable = errors.New("the log stores with a part of the recovery window are unreachable")

// CheckEarlierLogStores reads one retained entry of each chain but the last. It returns ErrWindowUnreachable unless the operator has accepted the gap.
func (s *Source) CheckEarlierLogStores(ctx context.Context) error {
	chains, err := s.LogStore.ListChains(ctx)
	if err != nil || len(chains) < 2 {
		return err
	}
	return scheduler.ForEach(ctx, s.Store.Scheduler, len(chains)-1, chainConcurrency, func(ctx context.Context, index int) error {
		lastPosition := chains[index+1].FirstSegment*s.Identity.SegmentSize - 1
		if isRetired, err := s.IsRetired(ctx, lastPosition); err != nil || isRetired {
			return err
		}
		_, err := s.LogStore.IsOccupied(ctx, lastPosition)
		if errors.Is(err, retry.ErrUnreadable) {
			return fmt.Errorf("%w: %w", ErrWindowUnreachable, err)
		}
		return err
	})
}
