package objectstore

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
)

// Backend is one provider's client for one bucket prefix. It is safe for concurrent use.
//
// No method is optional, so a back end that lacks a check does not compile. Only code that
// opens a store or creates a cluster takes a Backend. Other code takes a Store, a Clock or both.
type Backend interface {
	Store
	Clock
	Admin
	// Location returns the bucket and prefix.
	Location() Location
	// Capabilities returns the same value at each call, and sends no request.
	Capabilities() Capabilities
	// Collector returns the counts and durations of requests, by operation and outcome.
	Collector() prometheus.Collector
	// CountRequests returns the requests sent so far.
	CountRequests() RequestCounts
	// CloseConnections closes all connections to the store. Later requests fail.
	CloseConnections()
}

// Admin holds the operations that create, check and administer a cluster, and that its log never needs.
// As in Store, a method makes one attempt. A check that fails with another error than the one it names has no result.
type Admin interface {
	// OpenParent returns the back end one path segment above this one, and that segment. At the root of the bucket, parent is nil.
	OpenParent() (parent Backend, segment string)
	// GetWithVersion is Store.Get, and also returns the version of the object.
	GetWithVersion(ctx context.Context, key string) ([]byte, Version, error)
	// Replace overwrites the object only if it has the expected version when the request takes effect, else returns
	// ErrModified. A server may refuse the condition, with ErrRejected or ErrAccessDenied, or ignore it: see selftest.CheckReplace.
	Replace(ctx context.Context, key string, body []byte, expected Version) error
	// CheckDurability returns ErrNotDurable if the server is known to acknowledge a write before it syncs. It needs no permission beyond those of Store.
	CheckDurability(ctx context.Context) error
	// CheckLifecycle returns ErrUnsafeLifecycle if a rule expires or archives current objects under the prefix.
	CheckLifecycle(ctx context.Context) error
	// CheckSettings returns ErrUnsupportedBucket if the bucket's other settings break the contract, and advice if they only cost money or time.
	CheckSettings(ctx context.Context) (advice []string, err error)
	// CreateBucket creates the bucket on a local store. It may fail if the bucket exists.
	CreateBucket(ctx context.Context) error
}

// Version identifies the content of an object, as an ETag or a generation. Only its back end interprets it.
type Version string

// Capabilities describes what the methods of Store cost on a provider. Their results are the same on all.
type Capabilities struct {
	// HasOrderedListing is false if a listing must fetch and sort whole directories, whatever its limit and afterKey.
	// Such a back end divides the keys of log entries, and only those, into small directories.
	HasOrderedListing bool
	// Zone is empty unless the bucket lies in that one zone, with which its objects can be lost.
	Zone string
	// HasCopy is false if Copy always returns ErrCopyUnsupported. If it is true, a server or its policy may still refuse.
	HasCopy bool
	// MaxKeysPerPage and MaxKeysPerDelete are the most keys in one request of List and of Delete.
	MaxKeysPerPage, MaxKeysPerDelete int
}

// RequestCounts counts requests by price class: a LIST counts as a PUT, and a DELETE is free.
type RequestCounts struct{ PutCount, GetCount uint64 }
