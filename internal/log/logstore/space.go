package logstore

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// fullnessLifetime is how long one refused claim shows that the bucket is full.
const fullnessLifetime = 10 * time.Second

// spaceMonitor observes the results of claims.
type spaceMonitor struct {
	objectstore.Store
	scheduler scheduler.Scheduler
	// fullUntil is nil unless a claim was refused with objectstore.ErrFull after the last successful one.
	fullUntil atomic.Pointer[time.Duration]
}

func (m *spaceMonitor) Create(ctx context.Context, key string, body []byte) error {
	err := m.Store.Create(ctx, key, body)
	if err == nil {
		m.fullUntil.Store(nil)
	} else if errors.Is(err, objectstore.ErrFull) {
		m.fullUntil.Store(new(m.scheduler.Now() + fullnessLifetime))
	}
	return err
}

// IsBucketFull reports whether the store refuses this member's claims for lack of space. It sends no request.
func (s *Store) IsBucketFull() bool {
	fullUntil := s.space.fullUntil.Load()
	return fullUntil != nil && s.space.scheduler.Now() < *fullUntil
}
