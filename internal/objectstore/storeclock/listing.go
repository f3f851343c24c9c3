package storeclock

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// datedPut is a successful PUT, with the earliest time at which it can have begun according to the Date of its response.
type datedPut struct {
	key       string
	startDate time.Time
	// sentAt is on the Estimator's monotonic time.
	sentAt time.Duration
	// createdSize is the length of the body if the key was new and the PUT took less than MaxClockStep/2, or else -1.
	createdSize int64
}

// recentPutCount covers a self-test, which lists some of its objects.
const recentPutCount = 32

// RecentPuts holds the last PUTs under one prefix. A later listing shows the store's own time
// for them, and so whether the Date header comes from a gateway whose clock is wrong.
type RecentPuts struct {
	clock *Clock
	mutex sync.Mutex
	// The elements of puts never change, so a listing can keep the slice.
	puts []datedPut
}

// NewRecentPuts returns an empty RecentPuts that corrects clock.
func NewRecentPuts(clock *Clock) *RecentPuts { return &RecentPuts{clock: clock} }

// BeginPut precedes a PUT of size bytes. If that succeeds, call finish with the Date of its response.
func (r *RecentPuts) BeginPut(key string, size int, isCreateOnly bool) (finish func(date time.Time)) {
	sentAt := r.clock.GetMonotonicTime()
	return func(date time.Time) {
		duration := r.clock.GetMonotonicTime() - sentAt
		put := datedPut{key: key, startDate: date.Add(-duration), sentAt: sentAt, createdSize: -1}
		if (isCreateOnly || objectstore.IsSelfTestKey(key)) && duration < objectstore.MaxClockStep/2 {
			put.createdSize = int64(size)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.puts = append(r.puts[max(len(r.puts)+1-recentPutCount, 0):], put)
	}
}

// BeginListing precedes a listing. Call finish with its objects, in key order.
func (r *RecentPuts) BeginListing() (finish func(objects []objectstore.ObjectInfo)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	earlierPuts := r.puts
	return func(objects []objectstore.ObjectInfo) {
		for _, put := range slices.Backward(earlierPuts) {
			if index, isListed := slices.BinarySearchFunc(objects, put.key, func(object objectstore.ObjectInfo, key string) int { return strings.Compare(object.Key, key) }); isListed {
				r.clock.observeModification(put, objects[index])
				return
			}
		}
	}
}

// observeModification corrects the Date headers if both the store's time for
// the object of put and the local clock say that they are wrong.
func (e *Estimator) observeModification(put datedPut, object objectstore.ObjectInfo) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	headerOrigin, storeOrigin := put.startDate.Add(-put.sentAt), object.LastModified.Add(-put.sentAt)
	lead := headerOrigin.Sub(storeOrigin)
	if lead < -objectstore.MaxClockStep && object.Size != put.createdSize {
		return // A slow PUT or an overwrite also makes LastModified later.
	}
	if lead.Abs() <= objectstore.MaxClockStep || storeOrigin.Sub(e.localOrigin).Abs() >= headerOrigin.Sub(e.localOrigin).Abs() {
		if e.isFromWrongClock(headerOrigin) {
			e.headerLead = 0
		}
		return
	}
	e.wrongOrigin, e.headerLead = headerOrigin, lead
	e.origin = e.correctOrigin(e.origin)
	for index, origin := range e.origins {
		e.origins[index] = e.correctOrigin(origin)
	}
}

func (e *Estimator) isFromWrongClock(origin time.Time) bool {
	return origin.Sub(e.wrongOrigin).Abs() < min(objectstore.MaxClockStep, e.headerLead.Abs()/2)
}

func (e *Estimator) correctOrigin(origin time.Time) time.Time {
	if e.isFromWrongClock(origin) {
		return origin.Add(-e.headerLead)
	}
	return origin
}
