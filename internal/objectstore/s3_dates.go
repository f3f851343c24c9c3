package objectstore

import (
	"slices"
	"strings"
	"sync"
	"time"
)

// datedPut is a successful PUT, with the earliest time at which it can have begun according to the Date of its response.
type datedPut struct {
	key       string
	startDate time.Time
	// sentAt is on the DateEstimator's monotonic time.
	sentAt time.Duration
	// createdSize is the length of the body if the key was new and the PUT took less than MaxClockStep/2, or else -1.
	createdSize int64
}

// recentPutCount covers a self-test, which lists some of its objects.
const recentPutCount = 32

// recentPuts holds the last PUTs. A later listing shows the store's own time for
// them, and so whether the Date header comes from a gateway whose clock is wrong.
type recentPuts struct {
	mutex sync.Mutex
	puts  []datedPut
}

func (r *recentPuts) addPut(put datedPut) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.puts = append(r.puts[max(len(r.puts)+1-recentPutCount, 0):], put)
}

// getPuts returns a slice whose elements never change.
func (r *recentPuts) getPuts() []datedPut {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.puts
}

// observeListing takes the objects of a listing that began after puts had ended.
func (c *DateEstimator) observeListing(puts []datedPut, objects []ObjectInfo) {
	for _, put := range slices.Backward(puts) {
		if index, isListed := slices.BinarySearchFunc(objects, put.key, func(object ObjectInfo, key string) int { return strings.Compare(object.Key, key) }); isListed {
			c.observeModification(put, objects[index])
			return
		}
	}
}

// observeModification corrects the Date headers if both the store's time for
// the object of put and the local clock say that they are wrong.
func (c *DateEstimator) observeModification(put datedPut, object ObjectInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	headerOrigin, storeOrigin := put.startDate.Add(-put.sentAt), object.LastModified.Add(-put.sentAt)
	lead := headerOrigin.Sub(storeOrigin)
	if lead < -MaxClockStep && object.Size != put.createdSize {
		return // A slow PUT or an overwrite also makes LastModified later.
	}
	if lead.Abs() <= MaxClockStep || storeOrigin.Sub(c.localOrigin).Abs() >= headerOrigin.Sub(c.localOrigin).Abs() {
		if c.isFromWrongClock(headerOrigin) {
			c.headerLead = 0
		}
		return
	}
	c.wrongOrigin, c.headerLead = headerOrigin, lead
	c.origin = c.correctOrigin(c.origin)
	for index, origin := range c.origins {
		c.origins[index] = c.correctOrigin(origin)
	}
}

func (c *DateEstimator) isFromWrongClock(origin time.Time) bool {
	return origin.Sub(c.wrongOrigin).Abs() < min(MaxClockStep, c.headerLead.Abs()/2)
}

func (c *DateEstimator) correctOrigin(origin time.Time) time.Time {
	if c.isFromWrongClock(origin) {
		return origin.Add(-c.headerLead)
	}
	return origin
}
