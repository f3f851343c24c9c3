package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// Problem is an object that is missing or damaged.
type Problem struct {
	Key string `json:"key"`
	// Description completes the sentence that starts with the key.
	Description string `json:"description"`
	// Position is that of a log object.
	Position uint64 `json:"position,omitempty"`
	// IsSuperseded is set if newer checkpoints have made the object unnecessary for the current state.
	IsSuperseded bool `json:"superseded"`
}

func (p Problem) String() string {
	if p.IsSuperseded {
		return p.Key + " " + p.Description + " (only an earlier state can need it)"
	}
	return p.Key + " " + p.Description
}

// restorePoints are the positions of the two newest usable checkpoints. Without
// a second checkpoint they are equal, and without any they are 0.
type restorePoints struct {
	newest, fallback checkpoint.Description
}

func findRestorePoints(descriptions []checkpoint.Description) (points restorePoints) {
	for _, described := range descriptions {
		if !described.IsDamaged {
			points = restorePoints{newest: described, fallback: cmp.Or(points.newest, described)}
		}
	}
	return points
}

// gap is a run of positions without an entry.
type gap struct{ first, last uint64 }

func (g gap) describe() string {
	if g.last > g.first {
		return fmt.Sprintf("and the next %d entries are missing or empty", g.last-g.first)
	}
	return "is missing or empty"
}

// listGaps returns the runs from first through last that objects lack. An empty object is no entry.
func listGaps(objects []logstore.ObjectInfo, first, last uint64) (gaps []gap) {
	for _, object := range objects {
		if object.Size == 0 || object.Position < first || object.Position > last {
			continue
		}
		if object.Position > first {
			gaps = append(gaps, gap{first, object.Position - 1})
		}
		first = object.Position + 1
	}
	if first <= last {
		gaps = append(gaps, gap{first, last})
	}
	return gaps
}

// findWitness returns the highest position that checkpoints, member records or the last entry show as committed.
func (b *Bucket) findWitness(ctx context.Context, descriptions []checkpoint.Description, records []registry.Record, objects []logstore.ObjectInfo) (integrity.Witness, error) {
	var witnesses []integrity.Witness
	for _, described := range descriptions {
		witnesses = append(witnesses, integrity.Witness{Position: described.ProvenPosition, Key: checkpoint.FormatVerifiedKey(described.ID)})
	}
	positions := make([]uint64, len(objects))
	for index, object := range objects {
		positions[index] = object.Position
	}
	return b.FindWitness(ctx, witnesses, records, positions)
}

// errCollected reports that the collector has removed what a check was reading.
var errCollected = errors.New("the cluster replaced its checkpoints and truncated its log during the check")

// findGaps returns the committed entries that the log lacks, or errCollected.
//
// A hole in a listing is normal, because positions are claimed in parallel. It is a gap
// only if it remains in a listing that began after a witness covered it, and if its
// segment is not retired after that.
func (b *Bucket) findGaps(ctx context.Context, descriptions []checkpoint.Description, records []registry.Record, objects []logstore.ObjectInfo) ([]Problem, error) {
	witness, err := b.findWitness(ctx, descriptions, records, objects)
	if err != nil {
		return nil, err
	}
	points := findRestorePoints(descriptions)
	first := points.fallback.Position + 1
	if len(objects) > 0 {
		first = min(first, objects[0].Position)
	}
	if isTruncated, err := b.IsRetired(ctx, points.newest.Position+1); err != nil {
		return nil, err
	} else if isTruncated {
		return b.reportTruncation(ctx, descriptions, points.newest.Position+1)
	}
	problems := []Problem{}
	for _, object := range objects {
		// No member can read or claim such a position, whether or not it was committed.
		if object.Size == 0 && object.Position > witness.Position {
			problems = append(problems, Problem{Key: logformat.FormatName(object.Position), Position: object.Position, Description: "is empty"})
		}
	}
	if len(listGaps(objects, first, witness.Position)) == 0 {
		return problems, ctx.Err()
	}
	objects, err = b.listLog(ctx, descriptions)
	if err != nil {
		return nil, err
	}
	for _, missing := range listGaps(objects, first, witness.Position) {
		if missing.first, err = b.skipRetired(ctx, missing); err != nil {
			return nil, err
		} else if missing.first > missing.last {
			continue
		}
		problems = append(problems, Problem{
			Key: logformat.FormatName(missing.first), Position: missing.first, IsSuperseded: missing.last <= points.fallback.Position,
			Description: fmt.Sprintf("%s, but %s shows that position %d is committed", missing.describe(), witness.Key, witness.Position),
		})
	}
	return problems, nil
}

// skipRetired returns the first position of missing that is not retired, or the one after it.
func (b *Bucket) skipRetired(ctx context.Context, missing gap) (uint64, error) {
	low, high := missing.first, missing.last+1
	for low < high {
		middle := low + (high-low)/2
		isRetired, err := b.IsRetired(ctx, middle)
		switch {
		case err != nil:
			return 0, err
		case isRetired:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, nil
}

// reportTruncation is for a retired position that no usable checkpoint in descriptions covers.
func (b *Bucket) reportTruncation(ctx context.Context, descriptions []checkpoint.Description, position uint64) ([]Problem, error) {
	ids, err := b.Repository.ListVerified(ctx)
	if err != nil {
		return nil, err
	}
	if len(ids) > 0 && (len(descriptions) == 0 || ids[0] > descriptions[len(descriptions)-1].ID) {
		return nil, errCollected
	}
	retirementKey, err := b.LogStore.FindLastRetirementKey(ctx)
	return []Problem{{Key: logformat.FormatName(position), Position: position, Description: "is truncated, and no usable checkpoint replaces it (the last retirement marker is " + retirementKey + ")"}}, err
}

// findStops returns a problem for each member that reports a stop.
func (b *Bucket) findStops(ctx context.Context) (problems []Problem, err error) {
	reports, err := audit.ReadStopReports(ctx, b.Store, b.Identity.ClusterID)
	for _, report := range reports {
		problems = append(problems, Problem{Key: report.Key, Description: report.Describe()})
	}
	return problems, err
}

// repeatWhileCollected calls check until the collector has left it enough time.
func repeatWhileCollected[T any](check func() (T, error)) (result T, err error) {
	const maxAttemptCount = 10
	for range maxAttemptCount {
		if result, err = check(); !errors.Is(err, errCollected) {
			return result, err
		}
	}
	return result, fmt.Errorf("%w, %d times (raise the members' --log-retention)", err, maxAttemptCount)
}
