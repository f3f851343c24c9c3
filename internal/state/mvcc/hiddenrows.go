package mvcc

import "github.com/cockroachdb/pebble/v2"

const (
	// stepsPerVisibleRow allows for the internal steps that an iterator takes without any removed row.
	stepsPerVisibleRow = 4
	// minHiddenSteps is the waste below which a scan is ignored, because it is about the cost of its seek.
	minHiddenSteps = 128
	// hiddenStepsPerFlush take about 50 ms.
	hiddenStepsPerFlush = 512 << 10
	// maxExcessSublevelsForFlush replaces maxExcessSublevels for such a flush.
	maxExcessSublevelsForFlush = 4
)

// hiddenRows limits how often the writer steps over removed rows.
//
// Pebble keeps a removed row and its tombstone until a flush or a compaction drops both,
// and an iterator steps over each. That work differs between members, so no limit of apply can count
// it, and a cheap command can repeat it. So the writer starts a flush once it has wasted
// about as much as one costs. Pebble then compacts the tables that are dense with tombstones.
// A gapSet saves most such steps, but not the first pass over rows that it does not know, nor short runs.
type hiddenRows struct {
	// stepCount is the waste since the last flush ended.
	stepCount int
	// flushed is closed at the end of that flush, and nil before the first.
	flushed <-chan struct{}
}

// writerSource is the rowSource of a Batch, whose scans skip its gaps and call noteHiddenRows.
type writerSource struct {
	rowSource
	batch *Batch
}

func countHiddenSteps(iterator *pebble.Iterator) int {
	stats := iterator.Stats()
	return stats.ForwardStepCount[pebble.InternalIterCall] - stepsPerVisibleRow*stats.ForwardStepCount[pebble.InterfaceCall]
}

// noteHiddenRows records the steps of one of the writer's scans, and reports whether it met many removed rows.
func (s *Store) noteHiddenRows(iterator *pebble.Iterator) bool {
	defer iterator.ResetStats()
	return s.noteHiddenSteps(countHiddenSteps(iterator))
}

func (s *Store) noteHiddenSteps(stepCount int) bool {
	if stepCount < minHiddenSteps {
		return false
	}
	s.writeBuffers.work.HiddenRowCount += int64(stepCount)
	hidden := &s.writeBuffers.hiddenRows
	if s.options.Deterministic || hidden.isFlushing() {
		return true
	}
	if hidden.stepCount += stepCount; hidden.stepCount < hiddenStepsPerFlush {
		return true
	}
	hidden.stepCount = 0
	// A snapshot can keep the rows, and the flushes must then not fill level 0.
	if int(s.database.Metrics().Levels[0].Sublevels) < s.memtables.mergedFlushCount+maxExcessSublevelsForFlush {
		var err error
		hidden.flushed, err = s.database.AsyncFlush()
		_ = s.fail(err) // Commit returns the failure.
	}
	return true
}

func (h *hiddenRows) isFlushing() bool {
	select {
	case <-h.flushed:
		return false
	default:
		return h.flushed != nil
	}
}
