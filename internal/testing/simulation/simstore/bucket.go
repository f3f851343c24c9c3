// Package simstore is an in-memory objectstore.Store on simulated time, with
// injectable latency and faults.
package simstore

import (
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

// StartTime is the store's wall-clock time at simulated time 0.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Operation is a kind of request.
type Operation int

// The operations. OperationGet includes ranged reads.
const (
	OperationGet Operation = iota
	OperationPut
	OperationCreate
	OperationList
	OperationDelete
	operationCount
)

func (o Operation) String() string {
	return [operationCount]string{"GET", "PUT", "create-only PUT", "LIST", "DELETE"}[o]
}

// RequestCounts holds the number of requests sent, indexed by Operation.
type RequestCounts [operationCount]int

// Mutation is a change that took effect in the bucket.
type Mutation struct {
	Operation Operation
	Key       string
	Body      []byte
}

// Policy returns the error with which a bucket refuses a request, or nil. key is that of Client.Intercept.
type Policy func(operation Operation, key string, bodyBytes int) error

type object struct {
	body         []byte
	lastModified time.Time
}

// Bucket holds the objects. Its exported fields may change at any time.
type Bucket struct {
	// DrawLatency returns the round-trip time of one request.
	DrawLatency func() time.Duration
	// DrawGetLatency, if set, replaces DrawLatency for GETs.
	DrawGetLatency func() time.Duration
	// SplitLatency puts the commit at a random point of the round trip
	// instead of at its end.
	SplitLatency bool
	// Preset, if set, replaces the three fields above.
	Preset latency.Preset
	// Link carries the requests and responses of every client.
	Link *simlink.Link
	// The bodies of the objects under UnmeteredPrefix, unless it is empty, use no bandwidth.
	UnmeteredPrefix string
	// Faults applies to every client.
	Faults Faults
	// Outage applies to every client that has no outage of its own.
	Outage Outage
	// LastModifiedOffset shifts the date of each object that is written.
	LastModifiedOffset time.Duration
	// Policy, if set, applies to the requests that no fault has failed.
	Policy Policy
	// IgnoresCreateOnly lets a create-only PUT overwrite an object.
	IgnoresCreateOnly bool
	// SkipsNamedDirectory makes a LIST after "a/b" omit the keys under "a/b/", as SeaweedFS does.
	SkipsNamedDirectory bool
	// ListPageSize is the number of keys in one LIST response. Only a single
	// page is a consistent snapshot.
	ListPageSize int
	// OnMutation, if set, observes each change as it takes effect. It must not block.
	OnMutation func(Mutation)
	// RequestCounts covers all clients.
	RequestCounts RequestCounts

	simulation *simscheduler.Simulation
	objects    map[string]object
	sortedKeys []string
	model      latency.Model
}

// NewBucket returns an empty bucket with a uniform latency of 20-80 ms and no faults.
func NewBucket(simulation *simscheduler.Simulation) *Bucket {
	return &Bucket{
		DrawLatency:  func() time.Duration { return simulation.DrawDuration(20*time.Millisecond, 80*time.Millisecond) },
		ListPageSize: 1000,
		Link:         simlink.New(simulation),
		simulation:   simulation,
		objects:      map[string]object{},
	}
}

// drawCourse returns the round-trip time of a request, when it commits, and the error with which a Preset refuses it.
func (b *Bucket) drawCourse(operation Operation, key string, outcome Outcome) (roundTrip, commitTime time.Duration, err error) {
	if b.Preset != "" {
		kind := [operationCount]latency.RequestKind{OperationPut: latency.Overwrite, OperationCreate: latency.Create}[operation]
		if outcome.DropRequest {
			key = "" // It never reaches its key.
		}
		roundTrip, rejection := b.model.SampleRequest(b.Preset, kind, key, b.simulation.Now(), b.simulation)
		return roundTrip, roundTrip, map[latency.Rejection]error{latency.Conflict: objectstore.ErrConflict, latency.TooManyRequests: objectstore.ErrTooManyRequests}[rejection]
	}
	if operation == OperationGet && b.DrawGetLatency != nil {
		roundTrip = b.DrawGetLatency()
	} else {
		roundTrip = b.DrawLatency()
	}
	if b.SplitLatency {
		return roundTrip, b.simulation.DrawDuration(0, roundTrip), nil
	}
	return roundTrip, roundTrip, nil
}

// Now returns the store's true wall-clock time.
func (b *Bucket) Now() time.Time { return StartTime.Add(b.simulation.Now()) }

// Lookup returns an object's body, without a request. The caller must not modify it.
func (b *Bucket) Lookup(key string) (body []byte, exists bool) {
	stored, exists := b.objects[key]
	return stored.body, exists
}

// ListKeys returns the keys under prefix in order, without a request.
func (b *Bucket) ListKeys(prefix string) []string {
	return slices.Clone(b.findKeys(prefix, prefix))
}

// Set stores an object, without a request.
func (b *Bucket) Set(key string, body []byte) {
	b.applyMutation(Mutation{Operation: OperationPut, Key: key, Body: body})
}

// Remove deletes an object, without a request.
func (b *Bucket) Remove(key string) {
	b.applyMutation(Mutation{Operation: OperationDelete, Key: key})
}

// findKeys returns the part of sortedKeys that is under prefix and not below firstKey.
func (b *Bucket) findKeys(prefix, firstKey string) []string {
	start, _ := slices.BinarySearch(b.sortedKeys, firstKey)
	end := start
	for end < len(b.sortedKeys) && strings.HasPrefix(b.sortedKeys[end], prefix) {
		end++
	}
	return b.sortedKeys[start:end]
}

func (b *Bucket) listPage(prefix, firstKey string, limit int) (page []objectstore.ObjectInfo, isTruncated bool) {
	keys := b.findKeys(prefix, firstKey)
	for _, key := range keys[:min(limit, len(keys))] {
		stored := b.objects[key]
		page = append(page, objectstore.ObjectInfo{Key: key, Size: int64(len(stored.body)), LastModified: stored.lastModified})
	}
	return page, len(keys) > limit
}

// applyMutation reports whether mutation changed the bucket.
func (b *Bucket) applyMutation(mutation Mutation) bool {
	index, exists := slices.BinarySearch(b.sortedKeys, mutation.Key)
	switch {
	case mutation.Operation == OperationCreate && exists && !b.IgnoresCreateOnly, mutation.Operation == OperationDelete && !exists:
		return false
	case mutation.Operation == OperationDelete:
		b.sortedKeys = slices.Delete(b.sortedKeys, index, index+1)
		delete(b.objects, mutation.Key)
	default:
		if !exists {
			b.sortedKeys = slices.Insert(b.sortedKeys, index, mutation.Key)
		}
		b.objects[mutation.Key] = object{body: mutation.Body, lastModified: b.Now().Add(b.LastModifiedOffset).Truncate(time.Second)}
	}
	if b.OnMutation != nil {
		b.OnMutation(mutation)
	}
	return true
}
