// Package logbuckets holds one process's clients of log stores.
package logbuckets

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// OpenFunc opens storeURL with the process's own endpoints and credentials.
type OpenFunc func(ctx context.Context, storeURL string) (objectstore.Backend, error)

// Client is a back end that counts the bytes of log entries, for which a log store may charge.
type Client struct {
	objectstore.Backend
	UploadedBytes, DownloadedBytes atomic.Uint64
}

// Create implements objectstore.Store.
func (c *Client) Create(ctx context.Context, key string, body []byte) error {
	c.UploadedBytes.Add(uint64(len(body)))
	return c.Backend.Create(ctx, key, body)
}

// Get implements objectstore.Store.
func (c *Client) Get(ctx context.Context, key string) ([]byte, error) {
	body, err := c.Backend.Get(ctx, key)
	c.DownloadedBytes.Add(uint64(len(body)))
	return body, err
}

// Pool has at most one Client for each URL, and never drops one. It is safe for concurrent use.
type Pool struct {
	// Open may be nil in a process that supports no separate log.
	Open OpenFunc

	mutex   sync.Mutex
	clients []*Client
}

// OpenBucket is a mirror.Opener.
func (p *Pool) OpenBucket(ctx context.Context, storeURL string) (mirror.Bucket, error) {
	client, err := p.openClient(ctx, storeURL)
	if err != nil {
		return nil, err
	}
	return client, nil
}

// CheckLifecycle is objectstore.Backend.CheckLifecycle for the log store at storeURL.
func (p *Pool) CheckLifecycle(ctx context.Context, storeURL string) error {
	client, err := p.openClient(ctx, storeURL)
	if err != nil {
		return err
	}
	return client.CheckLifecycle(ctx)
}

func (p *Pool) openClient(ctx context.Context, storeURL string) (*Client, error) {
	if client := p.findOrAdd(storeURL, nil); client != nil {
		return client, nil
	}
	if p.Open == nil {
		return nil, fmt.Errorf("this process cannot open the log store %q", storeURL)
	}
	backend, err := p.Open(ctx, storeURL) // It may wait for credentials, so the mutex is not held.
	if err != nil {
		return nil, err
	}
	return p.findOrAdd(backend.Location().String(), backend), nil
}

// findOrAdd returns nil if storeURL has no client and backend is nil. An unused back end has no connection to close.
func (p *Pool) findOrAdd(storeURL string, backend objectstore.Backend) *Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, client := range p.clients {
		if client.Location().String() == storeURL {
			return client
		}
	}
	if backend == nil {
		return nil
	}
	p.clients = append(p.clients, &Client{Backend: backend})
	return p.clients[len(p.clients)-1]
}

// ListClients returns the clients that have been opened.
func (p *Pool) ListClients() []*Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.clients)
}

// CloseConnections closes those of all clients.
func (p *Pool) CloseConnections() {
	for _, client := range p.ListClients() {
		client.CloseConnections()
	}
}
