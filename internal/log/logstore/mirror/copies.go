package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// MissingCopies describes the entries that a failover to one bucket of a mirrored chain would lose.
type MissingCopies struct {
	URL string `json:"log_store"`
	// The bucket lacks Count entries that the other one has, or has them with another size. They lie from FirstPosition through LastPosition.
	Count         uint64 `json:"count"`
	FirstPosition uint64 `json:"first_position"`
	LastPosition  uint64 `json:"last_position"`
}

func (m MissingCopies) String() string {
	return fmt.Sprintf("%s lacks %d entries of the other log store, from position %d through %d", m.URL, m.Count, m.FirstPosition, m.LastPosition)
}

// AddCopies adds other, which lies above the positions of m, to m.
func (m *MissingCopies) AddCopies(other MissingCopies) {
	m.Count, m.FirstPosition, m.LastPosition = m.Count+other.Count, cmp.Or(m.FirstPosition, other.FirstPosition), other.LastPosition
}

// CompareCopies makes one attempt to compare the listings of both buckets from first on, through at most last, which must be committed.
// It returns the last position that it has covered. It skips a chain that has a survivor or a failed bucket, for which Status is incomplete.
func (s *Store) CompareCopies(ctx context.Context, first, last uint64, pageSize int) (missing []MissingCopies, coveredPosition uint64, err error) {
	c, err := s.findChain(ctx, s.getSegment(first))
	if err != nil {
		return nil, 0, err
	}
	lastSegment, isClosed, err := s.findLastSegment(ctx, c)
	if err != nil {
		return nil, 0, err
	} else if isClosed {
		last = min(last, (lastSegment+1)*s.config.Identity.SegmentSize-1)
	}
	if err := c.readRegister(ctx); err != nil || c.getSole() != nil || slices.ContainsFunc(c.links, link.hasFailed) {
		return nil, last, err
	}
	var pages [2][]objectstore.ObjectInfo
	if err := scheduler.ForEach(ctx, s.tasks, len(pages), len(pages), func(ctx context.Context, index int) error {
		return c.links[index].sendUnlessLost(ctx, newListRequest(logformat.FormatKey(first-1), pageSize, &pages[index]))
	}); err != nil {
		return nil, 0, err
	}
	for _, page := range pages {
		if len(page) == pageSize {
			if position, isEntry := logformat.ParseKey(page[len(page)-1].Key); isEntry {
				last = min(last, position)
			}
		}
	}
	for index, l := range c.links {
		found := findMissingCopies(pages[index], pages[1-index], last, index == headIndex)
		if found.URL = l.url; found.Count == 0 {
			continue
		}
		// A faulty listing can end early.
		if !slices.ContainsFunc(pages[index], func(object objectstore.ObjectInfo) bool { return object.Key == logformat.FormatKey(found.LastPosition) }) {
			if err := l.probeKey(ctx, logformat.FormatKey(found.LastPosition)); !errors.Is(err, objectstore.ErrNotFound) {
				return nil, 0, cmp.Or(err, fmt.Errorf("the listing of log store %s omits position %d", l.url, found.LastPosition))
			}
		}
		missing = append(missing, found)
	}
	return missing, last, nil
}

// findMissingCopies returns the entries of other, through last, that page lacks. If comparesSizes, that includes those with another size.
func findMissingCopies(page, other []objectstore.ObjectInfo, last uint64, comparesSizes bool) (missing MissingCopies) {
	sizes := make(map[string]int64, len(page))
	for _, object := range page {
		sizes[object.Key] = object.Size
	}
	for _, object := range other {
		size, isListed := sizes[object.Key]
		// The collector writes its tombstones in turn.
		isDifferent := comparesSizes && size != 0 && size != object.Size
		if position, isEntry := logformat.ParseKey(object.Key); isEntry && position <= last && object.Size != 0 && (!isListed || isDifferent) {
			missing.AddCopies(MissingCopies{Count: 1, FirstPosition: position, LastPosition: position})
		}
	}
	return missing
}
