package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, prefix string, limit int) ([]objectstore.ObjectInfo, error) {
	return s.ListAfter(ctx, prefix, "", limit)
}

// ListAfter implements objectstore.Store. The log can only be listed as a whole, and after the key of a position.
func (s *Store) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	return s.listObjects(ctx, prefix, afterKey, limit, (*chain).listEntries)
}

// IncludeCopies returns the same store, whose listings also have the objects that only a bucket which does not decide holds.
func (s *Store) IncludeCopies() objectstore.Store { return copyListingStore{s} }

type copyListingStore struct{ *Store }

func (s copyListingStore) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	return s.listObjects(ctx, prefix, afterKey, limit, (*chain).listCopies)
}

// pageLister returns a chain's first limit objects above afterKey. They may include those of later chains in the same bucket.
type pageLister func(c *chain, ctx context.Context, afterKey string, limit int) ([]objectstore.ObjectInfo, error)

// listObjects omits a chain with errOmitted, but only if later objects show the gap. Otherwise the log would seem to end before it.
func (s *Store) listObjects(ctx context.Context, prefix, afterKey string, limit int, listPage pageLister) (objects []objectstore.ObjectInfo, err error) {
	if prefix != logformat.KeyPrefix {
		return s.Store.ListAfter(ctx, prefix, afterKey, limit)
	}
	afterPosition, _ := logformat.ParseKey(afterKey) // Without afterKey, the listing starts after position 0.
	var omission error
	for segment := s.getSegment(afterPosition + 1); ; {
		c, err := s.findChain(ctx, segment)
		if errors.Is(err, errNoRoute) {
			return objects, omission
		} else if err != nil {
			return nil, err
		}
		var page []objectstore.ObjectInfo
		pageLimit := max(limit-len(objects), 0)
		if err = c.checkAvailable(ctx); err == nil {
			page, err = listPage(c, ctx, afterKey, pageLimit)
		}
		var chainOmission error
		if errors.Is(err, errUnavailable) {
			page, chainOmission, err = c.listUnavailable(ctx, afterKey, pageLimit, err)
		}
		if err != nil {
			return nil, err
		}
		// A full page that ends at a known route needs no search for the end of the chain.
		isPageFull, lastSegment, isClosed := len(page) == pageLimit && limit > 0, segment, false
		if isPageFull {
			lastPosition, _ := logformat.ParseKey(page[len(page)-1].Key)
			lastSegment = max(lastSegment, s.getSegment(lastPosition))
		}
		if known, _, _ := s.lookUpChain(lastSegment); !isPageFull || known != c {
			if lastSegment, isClosed, err = s.findLastSegment(ctx, c); err != nil {
				return nil, err
			}
		}
		endKey := logformat.FormatKey((lastSegment+1)*s.config.Identity.SegmentSize - 1)
		for _, object := range page {
			if _, isEntry := logformat.ParseKey(object.Key); isEntry && object.Key <= endKey {
				objects, omission = append(objects, object), nil
			}
		}
		omission = cmp.Or(chainOmission, omission)
		switch {
		case limit > 0 && len(objects) == limit:
			return objects, nil
		case isPageFull && page[len(page)-1].Key <= endKey:
			afterKey = page[len(page)-1].Key // Foreign objects have taken a part of the page.
		case isClosed:
			segment, afterKey = lastSegment+1, endKey
		default:
			return objects, omission
		}
	}
}

// listUnavailable follows cause, an errUnavailable. It returns what a command finds in the former mirror,
// and as omission the error for the rest of the chain, if the process does without that.
func (c *chain) listUnavailable(ctx context.Context, afterKey string, limit int, cause error) (page []objectstore.ObjectInfo, omission, err error) {
	s, mirroredEnd := c.store, c.getMirroredEnd()
	if endKey := logformat.FormatKey(mirroredEnd); s.config.Role != RoleMember && mirroredEnd != 0 && afterKey < endKey {
		lastSegment, _, err := s.findLastSegment(ctx, c)
		if err != nil {
			return nil, nil, err
		}
		isRead, err := c.readFormerMirror(ctx, newListRequest(afterKey, limit, &page))
		if err != nil {
			return nil, nil, err
		}
		page = slices.DeleteFunc(page, func(object objectstore.ObjectInfo) bool { return object.Key >= endKey })
		if isRead && (s.getSegment(mirroredEnd) > lastSegment || limit > 0 && len(page) == limit) {
			return page, nil, nil
		}
	}
	if !errors.Is(cause, errOmitted) {
		return nil, nil, cause
	}
	c.reportOmission()
	return page, cause, nil
}

func newListRequest(afterKey string, limit int, objects *[]objectstore.ObjectInfo) request {
	return func(ctx context.Context, store objectstore.Store) (err error) {
		*objects, err = store.ListAfter(ctx, logformat.KeyPrefix, afterKey, limit)
		return err
	}
}

// listEntries lists the deciding bucket. For a process that cannot copy, it adds the head of a mirrored chain, as readUncopiedEntry does.
// For any command, it adds what readFormerMirror would find.
func (c *chain) listEntries(ctx context.Context, afterKey string, limit int) (objects []objectstore.ObjectInfo, err error) {
	list := newListRequest(afterKey, limit, &objects)
	err = c.execute(ctx, checkAtOnce, func(ctx context.Context) (bool, error) {
		var headObjects []objectstore.ObjectInfo
		if c.store.config.Role == RoleReader {
			if err := c.getHead().sendUnlessFailed(ctx, newListRequest(afterKey, limit, &headObjects)); err != nil {
				return false, err
			}
		}
		err := c.getTail().sendUnlessLost(ctx, list)
		objects = mergePages(objects, headObjects, limit)
		return false, err
	}, func(ctx context.Context, sole link) error { return sole.sendUnlessLost(ctx, list) })
	if endKey := logformat.FormatKey(c.getMirroredEnd()); err == nil && c.store.config.Role != RoleMember && c.getMirroredEnd() != 0 && afterKey < endKey {
		// The outage of that bucket is the usual reason for the survivor. A GET confirms the end of each scan, and fails at a lost entry.
		if err := c.waitForFirstCheck(ctx, c.getFormerMirror()); err != nil || !c.getFormerMirror().isReadable() {
			return objects, err
		}
		var copies []objectstore.ObjectInfo
		_, err = c.readFormerMirror(ctx, newListRequest(afterKey, limit, &copies))
		objects = mergePages(objects, slices.DeleteFunc(copies, func(object objectstore.ObjectInfo) bool { return object.Key >= endKey }), limit)
	}
	return objects, err
}

// listCopies lists each bucket that works.
func (c *chain) listCopies(ctx context.Context, afterKey string, limit int) (objects []objectstore.ObjectInfo, err error) {
	for _, l := range c.links {
		var page []objectstore.ObjectInfo
		if err := l.sendUnlessFailed(ctx, newListRequest(afterKey, limit, &page)); err != nil {
			return nil, err
		}
		objects = mergePages(objects, page, limit)
	}
	return objects, nil
}

// mergePages returns the first limit keys of two pages. Of two objects at one position it keeps the larger, so an entry hides a tombstone.
func mergePages(first, second []objectstore.ObjectInfo, limit int) []objectstore.ObjectInfo {
	objects := slices.Concat(first, second)
	slices.SortStableFunc(objects, func(a, b objectstore.ObjectInfo) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(b.Size, a.Size))
	})
	objects = slices.CompactFunc(objects, func(a, b objectstore.ObjectInfo) bool { return a.Key == b.Key })
	return objects[:min(len(objects), cmp.Or(limit, len(objects)))]
}
