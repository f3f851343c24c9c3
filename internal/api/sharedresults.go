package api

import (
	"context"
	"sync/atomic"
)

// sharedResults computes one result at a time, and gives it to all callers that were waiting when the
// computation began. Any number of callers thus use one processor, and none gets a result from before its call.
type sharedResults[Key comparable, Value any] struct {
	// turn holds a token while a caller uses results.
	turn chan struct{}
	// startedCount counts the computations.
	startedCount atomic.Int64
	// results keeps the last one of each key, so the keys must be few.
	results map[Key]sharedResult[Value]
}

type sharedResult[Value any] struct {
	value Value
	// number is the startedCount of its computation.
	number int64
}

func newSharedResults[Key comparable, Value any]() *sharedResults[Key, Value] {
	return &sharedResults[Key, Value]{turn: make(chan struct{}, 1), results: map[Key]sharedResult[Value]{}}
}

// getResult returns a value that the caller must not change, or the error of ctx.
func (s *sharedResults[Key, Value]) getResult(ctx context.Context, key Key, compute func() Value) (value Value, err error) {
	startedBefore := s.startedCount.Load()
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return value, ctx.Err()
	}
	if s.results[key].number <= startedBefore {
		number := s.startedCount.Add(1)
		s.results[key] = sharedResult[Value]{compute(), number}
	}
	return s.results[key].value, nil
}
