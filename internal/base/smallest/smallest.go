// Package smallest selects one page of an ordered list from items that arrive in any order.
package smallest

import "slices"

// Selector keeps the smallest distinct items, in memory for twice its limit.
type Selector[T any] struct {
	limit   int
	compare func(a, b T) int
	merge   func(kept *T, added T)
	items   []T
	// hasMore is set once an item has been dropped. items[limit-1] then bounds the selection.
	hasMore bool
}

// NewSelector takes a positive limit. merge, unless nil, combines items that compare as equal.
func NewSelector[T any](limit int, compare func(a, b T) int, merge func(kept *T, added T)) *Selector[T] {
	return &Selector[T]{limit: limit, compare: compare, merge: merge}
}

// Add retains item, unless it is known to follow the selection.
func (s *Selector[T]) Add(item T) {
	if s.hasMore && s.compare(item, s.items[s.limit-1]) > 0 {
		return
	}
	if s.items = append(s.items, item); len(s.items) > 2*s.limit {
		s.prune()
	}
}

// ListItems returns the selection in order, and whether other items follow it.
func (s *Selector[T]) ListItems() (items []T, hasMore bool) {
	s.prune()
	return s.items, s.hasMore
}

func (s *Selector[T]) prune() {
	slices.SortFunc(s.items, s.compare)
	distinct := s.items[:0]
	for _, item := range s.items {
		if len(distinct) == 0 || s.compare(distinct[len(distinct)-1], item) != 0 {
			distinct = append(distinct, item)
		} else if s.merge != nil {
			s.merge(&distinct[len(distinct)-1], item)
		}
	}
	s.items, s.hasMore = distinct[:min(len(distinct), s.limit)], s.hasMore || len(distinct) > s.limit
}
