package replay

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
)

// AdvancePastHoles continues a replay to point that has ended at a vacant position below later entries. It returns a
// *GapError if the position stays vacant: a crash leaves the same objects as a replica that lacks an acknowledged entry.
func (s *State) AdvancePastHoles(ctx context.Context, point Point) error {
	// A running cluster always has new holes, so only those of the first listing count.
	for lastPosition := s.tailPosition; s.nextDate == 0 && point.Revision == 0 && s.Position() < lastPosition; {
		hole := s.Position() + 1
		laterPosition, err := s.source.findEntryAbove(ctx, hole)
		if err != nil || laterPosition == 0 {
			return err
		}
		isOccupied, err := s.source.waitUntilOccupied(ctx, hole)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if !isOccupied {
			return &GapError{Position: hole, Revision: s.Revision(), Time: s.GetTime(), Description: fmt.Sprintf(
				"is missing below %s: a copy may lack acknowledged writes there, but in the cluster's own bucket a crash leaves such a hole without any loss",
				logformat.FormatName(laterPosition))}
		}
		if err := s.Advance(ctx, point, nil); err != nil {
			return err
		}
	}
	return nil
}

// findEntryAbove returns the lowest position above hole with an entry of this cluster, or 0.
func (s *Source) findEntryAbove(ctx context.Context, hole uint64) (foundPosition uint64, err error) {
	scanErr := s.ScanLog(ctx, hole+1, func(object logstore.ObjectInfo) bool {
		var isValid bool
		if _, isValid, err = s.ReadEntry(ctx, object.Position); isValid {
			foundPosition = object.Position
		}
		return !isValid && err == nil
	})
	return foundPosition, cmp.Or(err, scanErr)
}
