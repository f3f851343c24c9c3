package inspect

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// boundarySettlingTime precedes any deletion of earlier entries. A member that has not seen the end of the log for
// integrity.TailTimeout asks whether its chain is dispensable, and one that has seen it since has passed the boundary.
const boundarySettlingTime = 2 * integrity.TailTimeout

// LogStoreStatus describes a log that has buckets of its own.
type LogStoreStatus struct {
	// ExpectedURLs are the configured log stores, and ActiveURLs those that take the entries from Boundary on.
	ExpectedURLs []string `json:"expected"`
	ActiveURLs   []string `json:"active"`
	Boundary     uint64   `json:"boundary"`
	// IsBoundaryRecent is set until boundarySettlingTime after the log has reached Boundary.
	IsBoundaryRecent bool `json:"boundary_recent,omitzero"`
	// IsComplete is set if ActiveURLs are the expected ones, and no change of them is pending.
	IsComplete bool `json:"complete"`
	// MissingCopies are the entries above the older checkpoint that only one log store of a mirror has.
	MissingCopies []mirror.MissingCopies `json:"missing_copies,omitempty"`
	// NeededURLs are replaced log stores that alone have a part of the recovery window.
	NeededURLs []string `json:"needed_for_recovery,omitempty"`
	// Loss is empty unless the end of the log is in none of the log stores.
	Loss string `json:"loss,omitempty"`
	// Requests has the log stores' list prices, with their charges for bytes.
	Requests RequestStatus `json:"requests"`
}

// describeLogStores returns nil if the log is in the cluster's own prefix.
func (b *Bucket) describeLogStores(ctx context.Context) (*LogStoreStatus, error) {
	if b.LogLoss != nil {
		return &LogStoreStatus{ExpectedURLs: b.Identity.Log.ListURLs(), Loss: b.LogLoss.Error()}, nil //nolint:nilerr // The loss is the status.
	} else if !b.Identity.Log.IsSeparate() {
		return nil, nil
	}
	status, err := b.LogStore.ReadMirrorStatus(ctx)
	described := &LogStoreStatus{ExpectedURLs: status.ExpectedURLs, ActiveURLs: status.ActiveURLs, Boundary: status.Boundary, IsComplete: status.IsComplete()}
	if err == nil && status.Boundary != 0 {
		described.IsBoundaryRecent, err = b.isEntryRecent(ctx, status.Boundary)
	}
	if err == nil {
		described.NeededURLs, err = b.LogStore.ListNeededURLs(ctx)
	}
	return described, err
}

// findMissingCopies takes the result of listLog, and compares the log stores as far as that shows the log to be committed.
func (b *Bucket) findMissingCopies(ctx context.Context, descriptions []checkpoint.Description, records []registry.Record, objects []logstore.ObjectInfo) ([]mirror.MissingCopies, error) {
	if !b.LogStore.IsSeparate() || len(objects) == 0 {
		return nil, nil
	}
	committed, err := b.FindWitness(ctx, nil, records, []uint64{objects[len(objects)-1].Position})
	if err != nil {
		return nil, err
	}
	return b.LogStore.FindMissingCopies(ctx, max(objects[0].Position, findRestorePoints(descriptions).fallback.Position+1), committed.Position)
}

// isEntryRecent reports whether the log has reached position within boundarySettlingTime, or has yet to.
func (b *Bucket) isEntryRecent(ctx context.Context, position uint64) (bool, error) {
	if isRetired, err := b.IsRetired(ctx, position); err != nil || isRetired {
		return false, err
	}
	isRecent := true
	err := b.ScanLog(ctx, position, func(object logstore.ObjectInfo) bool {
		isRecent = b.Store.Clock.EstimateTime().Sub(object.LastModified) < boundarySettlingTime
		return false
	})
	return isRecent, err
}

func (l *LogStoreStatus) addRequests(record registry.Record) {
	l.Requests.PutsPerSecond += record.Statistics[registry.LogPutRateStatistic]
	l.Requests.GetsPerSecond += record.Statistics[registry.LogGetRateStatistic]
	l.Requests.DollarsPerMonth += record.Statistics[registry.LogCostRateStatistic] * pricing.SecondsPerMonth
}

// NeedsEarlierLogStores reports whether a member may have to replay entries from before the last change of the log stores.
func (s Status) NeedsEarlierLogStores() bool {
	if s.LogStores == nil || s.LogStores.Boundary == 0 {
		return false
	}
	coveringCount := 0
	for _, described := range s.Checkpoints {
		if described.Position >= s.LogStores.Boundary && !described.IsDamaged {
			coveringCount++
		}
	}
	return coveringCount < 2 || s.LogStores.IsBoundaryRecent
}

func (s Status) writeLogStores(output io.Writer) {
	l := s.LogStores
	if l == nil {
		return
	}
	formatURLs := func(urls []string) string { return commandline.EscapeText(strings.Join(urls, " and ")) }
	switch {
	case l.Loss != "":
		fmt.Fprintf(output, "\nLog stores\tLOST: %s", commandline.EscapeText(l.Loss))
	case !l.IsComplete && slices.Equal(l.ActiveURLs, l.ExpectedURLs):
		fmt.Fprintf(output, "\nLog stores\tCHANGING: new entries go to %s, but members have yet to confirm the last `tailrace log-stores`", formatURLs(l.ActiveURLs))
	case !l.IsComplete:
		fmt.Fprintf(output, "\nLog stores\tDEGRADED: new entries go to %s, expected %s", formatURLs(l.ActiveURLs), formatURLs(l.ExpectedURLs))
	case len(l.MissingCopies) > 0:
		fmt.Fprintf(output, "\nLog stores\tDEGRADED: new entries go to %s", formatURLs(l.ActiveURLs))
		for _, copies := range l.MissingCopies {
			fmt.Fprintf(output, "; %s", commandline.EscapeText(copies.String()))
		}
	case len(l.ActiveURLs) == 1:
		fmt.Fprintf(output, "\nLog stores\t%s, without a mirror", formatURLs(l.ActiveURLs))
	default:
		fmt.Fprintf(output, "\nLog stores\t%s, mirrored", formatURLs(l.ActiveURLs))
	}
	if s.NeedsEarlierLogStores() {
		fmt.Fprintf(output, " from position %d; the earlier log stores are needed until two checkpoints are above it", l.Boundary)
	}
	if len(l.NeededURLs) > 0 {
		fmt.Fprintf(output, "\nReplaced stores\tkeep %s: no current log store has that part of the recovery window", formatURLs(l.NeededURLs))
	}
	fmt.Fprintf(output, "\nLog requests\t%.1f PUT/s, %.1f GET/s: about $%.0f a month", l.Requests.PutsPerSecond, l.Requests.GetsPerSecond, l.Requests.DollarsPerMonth)
}
