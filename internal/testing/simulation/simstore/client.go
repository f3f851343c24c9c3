package simstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storeclock"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
)

const (
	// headerBytes is the size of a request or response without a body.
	headerBytes = 500
	// listedObjectBytes is the size of one object's element in a listing.
	listedObjectBytes = 250
)

// Client is one process's connection to a Bucket. A request that was sent whole takes
// its course even if the caller's context ends or its process is killed.
type Client struct {
	objectstore.Clock
	// Link carries the client's requests and responses. Replace it to share it with other traffic.
	Link *simlink.Link
	// Outage cuts this client off.
	Outage Outage
	// Intercept, if set, sees each request before it is sent. A non-nil result
	// replaces the outcome drawn from outages and Faults. For LIST, key is the
	// prefix; for DELETE, the first key.
	Intercept func(operation Operation, key string) *Outcome
	// RequestCounts covers this client.
	RequestCounts RequestCounts
	// OnResponse, if set, is called when a response that is no injected error arrives.
	OnResponse func()

	bucket    *Bucket
	scheduler scheduler.Scheduler
	clock     *storeclock.Clock
}

var _ objectstore.Store = (*Client)(nil)

// NewClient returns a client for the tasks of process.
func (b *Bucket) NewClient(process scheduler.Scheduler) *Client {
	clock := &storeclock.Clock{GetMonotonicTime: process.Now}
	return &Client{Clock: clock, Link: simlink.New(b.simulation), bucket: b, scheduler: process, clock: clock}
}

// Get implements objectstore.Store.
func (c *Client) Get(ctx context.Context, key string) ([]byte, error) {
	body, err := c.getSharedBody(ctx, key, math.MaxInt)
	return bytes.Clone(body), err
}

// GetRange implements objectstore.Store.
func (c *Client) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	body, err := c.getSharedBody(ctx, key, len(buffer))
	if err != nil {
		return err
	}
	if offset+int64(len(buffer)) > int64(len(body)) {
		return fmt.Errorf("read %d bytes at offset %d of %s, which has %d: %w", len(buffer), offset, key, len(body), io.ErrUnexpectedEOF)
	}
	copy(buffer, body[offset:])
	return nil
}

// GetPrefix implements objectstore.Store.
func (c *Client) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	body, err := c.getSharedBody(ctx, key, maxBytes)
	return bytes.Clone(body[:min(len(body), maxBytes)]), err
}

// Put implements objectstore.Store.
func (c *Client) Put(ctx context.Context, key string, body []byte) error {
	return c.writeObject(ctx, OperationPut, key, body)
}

// Create implements objectstore.Store.
func (c *Client) Create(ctx context.Context, key string, body []byte) error {
	return c.writeObject(ctx, OperationCreate, key, body)
}

// List implements objectstore.Store.
func (c *Client) List(ctx context.Context, prefix string, limit int) ([]objectstore.ObjectInfo, error) {
	return c.ListAfter(ctx, prefix, "", limit)
}

// ListAfter implements objectstore.Store.
func (c *Client) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	var objects []objectstore.ObjectInfo
	if c.bucket.SkipsNamedDirectory && afterKey != "" && !strings.HasSuffix(afterKey, "/") && len(c.bucket.findKeys(afterKey+"/", afterKey+"/")) > 0 {
		afterKey += "/\xff"
	}
	for firstKey := max(prefix, afterKey+"\x00"); ; firstKey = objects[len(objects)-1].Key + "\x00" {
		pageSize := c.bucket.ListPageSize
		if limit > 0 {
			pageSize = min(pageSize, limit-len(objects))
		}
		var page []objectstore.ObjectInfo
		var isTruncated bool
		err := c.sendRequest(ctx, OperationList, prefix, 0, func(outcome Outcome) (int, error) {
			if !outcome.IsListingEmpty {
				page, isTruncated = c.bucket.listPage(prefix, firstKey, pageSize)
			}
			return len(page) * listedObjectBytes, nil
		})
		if err != nil {
			return nil, err
		}
		if objects = append(objects, page...); !isTruncated || len(objects) == limit {
			return objects, nil
		}
	}
}

// Delete implements objectstore.Store. A failed request of several keys may
// delete any subset of them.
func (c *Client) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	keys = slices.Clone(keys)
	return c.sendRequest(ctx, OperationDelete, keys[0], 0, func(outcome Outcome) (int, error) {
		isPartial := outcome.Err != nil && len(keys) > 1 && c.bucket.simulation.DrawChance(0.5)
		for _, key := range keys {
			if !isPartial || c.bucket.simulation.DrawChance(0.5) {
				c.bucket.applyMutation(Mutation{Operation: OperationDelete, Key: key})
			}
		}
		return 0, nil
	})
}

// getSharedBody returns the whole object, of which up to maxBytes use the links.
func (c *Client) getSharedBody(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	var body []byte
	err := c.sendRequest(ctx, OperationGet, key, 0, func(Outcome) (int, error) {
		var exists bool
		if body, exists = c.bucket.Lookup(key); !exists {
			return 0, objectstore.ErrNotFound
		}
		return min(len(body), maxBytes), nil
	})
	if err != nil {
		return nil, err
	}
	return body, nil
}

func (c *Client) writeObject(ctx context.Context, operation Operation, key string, body []byte) error {
	mutation := Mutation{Operation: operation, Key: key, Body: bytes.Clone(body)}
	return c.sendRequest(ctx, operation, key, len(body), func(Outcome) (int, error) {
		if !c.bucket.applyMutation(mutation) {
			return 0, objectstore.ErrExists
		}
		return 0, nil
	})
}

func (c *Client) observeResponse() {
	c.clock.Observe(c.bucket.drawResponseDate(), c.bucket.Now().Add(c.bucket.Faults.HostDateOffset), c.scheduler.Now())
	if c.OnResponse != nil {
		c.OnResponse()
	}
}

func (c *Client) getOutage() Outage { return cmp.Or(c.Outage, c.bucket.Outage) }

func (c *Client) chooseOutcome(operation Operation, key string) Outcome {
	if c.Intercept != nil {
		if outcome := c.Intercept(operation, key); outcome != nil {
			return *outcome
		}
	}
	return c.bucket.drawOutcome(operation, c.getOutage())
}

func (b *Bucket) countLinkBytes(key string, bodyBytes int) int {
	if b.UnmeteredPrefix != "" && strings.HasPrefix(key, b.UnmeteredPrefix) {
		return headerBytes
	}
	return headerBytes + bodyBytes
}

// sendRequest schedules commit, the request's atomic step in the bucket, and
// waits for the response. The end of ctx stops the transfers in both directions.
func (c *Client) sendRequest(ctx context.Context, operation Operation, key string, bodyBytes int, commit func(Outcome) (responseBytes int, err error)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	bucket, simulation := c.bucket, c.bucket.simulation
	bucket.RequestCounts[operation]++
	c.RequestCounts[operation]++
	outcome := c.chooseOutcome(operation, key)
	latency, commitTime, rejection := bucket.drawCourse(operation, key, outcome)
	if rejection == nil && bucket.Policy != nil {
		rejection = bucket.Policy(operation, key, bodyBytes)
	}
	if rejection != nil {
		outcome.DropRequest, outcome.Err = true, cmp.Or(outcome.Err, rejection)
	}
	responseTime := latency + outcome.ResponseDelay
	if outcome.Err == nil {
		responseTime += outcome.CommitDelay
	}

	var commitErr error
	var responseBytes int
	upload, download := simlink.NewStream(c.Link, bucket.Link), simlink.NewStream(bucket.Link, c.Link)
	responded, sentAt := c.scheduler.NewLatch(), c.scheduler.Now()
	sendResponse := func() {
		if ctx.Err() != nil {
			responseBytes = 0
		}
		if report := objectstore.GetProgressFunc(ctx); report != nil && operation == OperationGet && outcome.Err == nil {
			download.OnProgress = func(deliveredBytes int) {
				if deliveredBytes > headerBytes && ctx.Err() == nil {
					report(int64(deliveredBytes-headerBytes), int64(responseBytes))
				}
			}
		}
		download.Write(bucket.countLinkBytes(key, responseBytes), func() {
			if outcome.Err == nil {
				c.clock.ObserveLatency(sentAt, c.scheduler.Now())
				c.observeResponse()
			}
			responded.Open()
		})
	}
	upload.Write(bucket.countLinkBytes(key, bodyBytes), func() {
		if !outcome.DropRequest {
			simulation.AfterFunc(commitTime+outcome.CommitDelay, func() { responseBytes, commitErr = commit(outcome) })
		}
		if !outcome.DropResponse {
			// Timers with equal deadlines expire in the order of their start, so the commit comes first.
			simulation.AfterFunc(responseTime, sendResponse)
		}
	})
	if err := responded.Wait(ctx); err != nil {
		upload.DiscardUnsent()
		download.DiscardUnsent()
		return err
	}
	if err := cmp.Or(outcome.Err, commitErr); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}
