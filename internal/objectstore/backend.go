package objectstore

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
)

// Admin holds the operations that only the creation and the administration of a cluster need.
type Admin interface {
	Location() Location
	OpenParent() (parent Backend, segment string)
	ReplaceObject(ctx context.Context, key string, update func(body []byte) ([]byte, error)) error
	CheckLifecycle(ctx context.Context) error
	IsVersioned(ctx context.Context) (bool, error)
	CheckForNewCluster(ctx context.Context) error
	CreateBucket(ctx context.Context) error
}

// Backend is one provider's client for one bucket prefix.
type Backend interface {
	Store
	Clock
	Admin
	Collector() prometheus.Collector
	CountRequests() RequestCounts
	CloseConnections()
}
