package archive

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// Every byte that a call decodes, applies or writes to the disk comes from the store, so these limits also bound its use of the processors.
const (
	maxPendingRequests = 16
	// requestInterval allows 400 GETs a second, and listInterval 20 LISTs, which cost about as much.
	requestInterval, listInterval = 2500 * time.Microsecond, 50 * time.Millisecond
	// The byte rates are for each processor, up to maxProcessorCount. A replay of the log takes more time for a byte than a download.
	logBytesPerSecond, checkpointBytesPerSecond = 2 << 20, 8 << 20
	maxProcessorCount                           = 8
	// maxCredit is the unused time that later requests may spend, so that a short call never waits.
	maxCredit        = 500 * time.Millisecond
	busyPollInterval = 50 * time.Millisecond
)

// pacedStore limits the reads of all calls together.
type pacedStore struct {
	objectstore.Store
	isBusy func() bool
	slots  chan struct{}

	mutex sync.Mutex
	// paidAt is when the requests so far have been paid for.
	paidAt time.Time
}

func newPacedStore(store objectstore.Store, isBusy func() bool) *pacedStore {
	return &pacedStore{Store: store, isBusy: isBusy, slots: make(chan struct{}, maxPendingRequests)}
}

// addCost returns the time until the earlier costs are paid for.
func (s *pacedStore) addCost(cost time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	debt := max(time.Until(s.paidAt), -maxCredit)
	s.paidAt = time.Now().Add(debt + cost)
	return max(debt, 0)
}

func getByteCost(key string, byteCount int) time.Duration {
	rate := checkpointBytesPerSecond
	if strings.HasPrefix(key, "log/") {
		rate = logBytesPerSecond
	}
	return time.Duration(byteCount) * time.Second / time.Duration(rate*min(runtime.GOMAXPROCS(0), maxProcessorCount))
}

// sendRequest pays cost beforehand, and what send returns afterwards.
func (s *pacedStore) sendRequest(ctx context.Context, cost time.Duration, send func() (time.Duration, error)) error {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for s.isBusy() {
		if err := (scheduler.System{}).Sleep(ctx, busyPollInterval); err != nil {
			return err
		}
	}
	if err := (scheduler.System{}).Sleep(ctx, s.addCost(cost)); err != nil {
		return err
	}
	remainingCost, err := send()
	s.addCost(remainingCost)
	return err
}

func (s *pacedStore) readBody(ctx context.Context, key string, read func() ([]byte, error)) (body []byte, err error) {
	err = s.sendRequest(ctx, requestInterval, func() (_ time.Duration, err error) {
		body, err = read()
		return max(getByteCost(key, len(body))-requestInterval, 0), err
	})
	return body, err
}

func (s *pacedStore) Get(ctx context.Context, key string) ([]byte, error) {
	return s.readBody(ctx, key, func() ([]byte, error) { return s.Store.Get(ctx, key) })
}

func (s *pacedStore) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	return s.readBody(ctx, key, func() ([]byte, error) { return s.Store.GetPrefix(ctx, key, maxBytes) })
}

func (s *pacedStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	_, err := s.readBody(ctx, key, func() ([]byte, error) { return buffer, s.Store.GetRange(ctx, key, offset, buffer) })
	return err
}

func (s *pacedStore) List(ctx context.Context, prefix string, limit int) ([]objectstore.ObjectInfo, error) {
	return s.ListAfter(ctx, prefix, "", limit)
}

func (s *pacedStore) ListAfter(ctx context.Context, prefix, afterKey string, limit int) (objects []objectstore.ObjectInfo, err error) {
	err = s.sendRequest(ctx, listInterval, func() (_ time.Duration, err error) {
		objects, err = s.Store.ListAfter(ctx, prefix, afterKey, limit)
		return 0, err
	})
	return objects, err
}

// pacedLogBucket paces only the reads of entries, because a delayed read of its marker would pass for an outage.
type pacedLogBucket struct {
	mirror.Bucket
	pacer *pacedStore
}

func (a *Archive) openPacedLogBucket(ctx context.Context, storeURL string) (mirror.Bucket, error) {
	bucket, err := a.config.OpenLogBucket(ctx, storeURL)
	return pacedLogBucket{bucket, a.store}, err
}

func (b pacedLogBucket) Get(ctx context.Context, key string) ([]byte, error) {
	if !strings.HasPrefix(key, "log/") {
		return b.Bucket.Get(ctx, key)
	}
	return b.pacer.readBody(ctx, key, func() ([]byte, error) { return b.Bucket.Get(ctx, key) })
}
