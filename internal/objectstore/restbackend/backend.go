package restbackend

import (
	"context"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storeclock"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// backend implements objectstore.Backend. Its fields never change, and all calls of driver pass through sendRequest.
type backend struct {
	objectstore.Clock
	*storehttp.Meter
	driver     Driver
	client     *Client
	location   objectstore.Location
	recentPuts *storeclock.RecentPuts
}

// NewBackend returns the back end of location. driver sends its requests through client.
func NewBackend(location objectstore.Location, client *Client, driver Driver) objectstore.Backend {
	clock := client.transport.Clock()
	return &backend{Clock: clock, Meter: storehttp.NewMeter(), driver: driver, client: client, location: location, recentPuts: storeclock.NewRecentPuts(clock)}
}

// sendRequest runs one request and records it.
func (b *backend) sendRequest(operation storehttp.Operation, key string, request func() error) error {
	if err := b.MeasureRequest(operation, request); err != nil {
		return fmt.Errorf("%s %s/%s: %w", operation, b.location, key, err)
	}
	return nil
}

func (b *backend) qualifyKey(key string) string { return b.location.Prefix + key }

// Location implements objectstore.Backend.
func (b *backend) Location() objectstore.Location { return b.location }

// Capabilities implements objectstore.Backend.
func (b *backend) Capabilities() objectstore.Capabilities { return b.driver.Capabilities() }

// CloseConnections implements objectstore.Backend.
func (b *backend) CloseConnections() { b.client.transport.CloseConnections() }

// OpenParent implements objectstore.Admin.
func (b *backend) OpenParent() (objectstore.Backend, string) {
	location, segment := b.location.SplitLastSegment()
	if segment == "" {
		return nil, ""
	}
	parent := *b
	parent.location, parent.recentPuts = location, storeclock.NewRecentPuts(b.client.transport.Clock())
	return &parent, segment
}

// CheckDurability implements objectstore.Admin.
func (b *backend) CheckDurability(ctx context.Context) error {
	return b.sendRequest(storehttp.OperationGetSettings, "", func() error { return b.driver.CheckDurability(ctx, b.location.Prefix) })
}

// CheckLifecycle implements objectstore.Admin.
func (b *backend) CheckLifecycle(ctx context.Context) error {
	return b.sendRequest(storehttp.OperationGetSettings, "", func() error { return b.driver.CheckLifecycle(ctx, b.location.Prefix) })
}

// CheckSettings implements objectstore.Admin.
func (b *backend) CheckSettings(ctx context.Context) (advice []string, err error) {
	err = b.sendRequest(storehttp.OperationGetSettings, "", func() (err error) {
		advice, err = b.driver.CheckSettings(ctx, b.location.Prefix)
		return err
	})
	return advice, err
}

// CreateBucket implements objectstore.Admin.
func (b *backend) CreateBucket(ctx context.Context) error {
	return b.sendRequest(storehttp.OperationCreateBucket, "", func() error { return b.driver.CreateBucket(ctx) })
}
