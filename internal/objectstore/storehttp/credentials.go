package storehttp

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"
)

const (
	// credentialLoadInterval is the least time from the end of one load to the start of the next.
	credentialLoadInterval = time.Second
	// maxRejectionInterval bounds the time between loads while the store keeps rejecting requests, which a missing permission also causes.
	maxRejectionInterval = 4 * time.Second
	// maxFailureInterval bounds the time between failed renewals.
	maxFailureInterval = 30 * time.Second
)

// TrimCredential removes the white space, byte order mark and quotes that a pasted value may have.
func TrimCredential(text string) string { return strings.Trim(text, " \t\r\n\"'\ufeff") }

// LoadFunc fetches a credential from its source. A zero expiry means that the source does not know it.
type LoadFunc[Credential any] func(ctx context.Context) (credential Credential, expiry time.Time, err error)

// CredentialCache renews a credential in the background, after half of its remaining lifetime or after a rejection.
// At most one load runs at a time. It keeps the last credential while loads fail, because only the store can judge it.
type CredentialCache[Credential any] struct {
	load   LoadFunc[Credential]
	logger *slog.Logger

	mutex               sync.Mutex
	credential          Credential
	expiry, renewalTime time.Time
	// loaded is nil unless a load runs, and is closed when that ends.
	loaded       chan struct{}
	loadErr      error
	lastLoadTime time.Time
	isRejected   bool
	// rejectionInterval doubles with each load that a rejection causes, until one comes after a quiet period.
	rejectionInterval time.Duration
}

// NewCredentialCache fails if the first load does.
func NewCredentialCache[Credential any](ctx context.Context, logger *slog.Logger, load LoadFunc[Credential]) (*CredentialCache[Credential], error) {
	c := &CredentialCache[Credential]{load: load, logger: logger}
	select {
	case <-c.startLoad(ctx):
		return c, c.loadErr
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// NewLazyCredentialCache leaves the first load to GetUnexpired, which its caller must use instead of Get.
func NewLazyCredentialCache[Credential any](logger *slog.Logger, load LoadFunc[Credential]) *CredentialCache[Credential] {
	return &CredentialCache[Credential]{load: load, logger: logger, expiry: time.Now(), renewalTime: time.Now()}
}

// Get returns the current credential. It waits only for the first attempt to renew an expired one.
func (c *CredentialCache[Credential]) Get(ctx context.Context) (Credential, error) {
	return c.getCredential(ctx, false)
}

// GetUnexpired is Get for a credential whose expiry is certain. Once that has passed, it waits for any running load, and returns the last one's error.
func (c *CredentialCache[Credential]) GetUnexpired(ctx context.Context) (Credential, error) {
	return c.getCredential(ctx, true)
}

func (c *CredentialCache[Credential]) getCredential(ctx context.Context, isExpiryCertain bool) (credential Credential, err error) {
	c.mutex.Lock()
	c.startDueLoad(ctx)
	if loaded := c.loaded; loaded != nil && (c.loadErr == nil || isExpiryCertain) && hasPassed(c.expiry) {
		c.mutex.Unlock()
		select {
		case <-loaded:
		case <-ctx.Done():
			return credential, fmt.Errorf("wait for the renewal of expired credentials: %w", ctx.Err())
		}
		c.mutex.Lock()
	}
	defer c.mutex.Unlock()
	if isExpiryCertain && hasPassed(c.expiry) {
		return c.credential, c.loadErr
	}
	return c.credential, nil
}

// NoteRejection starts a load, now or in a later Get. It follows every denial, because
// stores and gateways report a revoked credential and a missing permission alike.
func (c *CredentialCache[Credential]) NoteRejection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRejected = true
	c.startDueLoad(context.Background())
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *CredentialCache[Credential]) startDueLoad(ctx context.Context) {
	elapsed := time.Since(c.lastLoadTime)
	if c.loaded == nil && elapsed >= credentialLoadInterval && (hasPassed(c.renewalTime) || c.isRejected && elapsed >= c.rejectionInterval) {
		c.startLoad(ctx)
	}
}

// startLoad needs exclusive access to c. The load outlives ctx, because a source may be slower than the timeout of any request.
func (c *CredentialCache[Credential]) startLoad(ctx context.Context) <-chan struct{} {
	if c.isRejected && time.Since(c.lastLoadTime) < 2*maxRejectionInterval {
		c.rejectionInterval = min(2*c.rejectionInterval, maxRejectionInterval)
	} else {
		c.rejectionInterval = credentialLoadInterval
	}
	loaded, isRenewal := make(chan struct{}), !c.lastLoadTime.IsZero()
	c.loaded, c.isRejected = loaded, false
	go func() {
		defer close(loaded)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ResponseHeaderTimeout)
		defer cancel()
		credential, expiry, err := c.load(ctx)
		if err != nil && isRenewal {
			c.logger.Warn("cannot renew the store's credentials", "error", err)
		}
		c.finishLoad(credential, expiry, err)
	}()
	return loaded
}

func (c *CredentialCache[Credential]) finishLoad(credential Credential, expiry time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loaded, c.loadErr, c.lastLoadTime = nil, err, time.Now()
	if hasPassed(expiry) { // The local clock is wrong, or the source is stale. Only a rejection can tell.
		expiry = time.Time{}
	}
	if err == nil {
		c.credential, c.expiry = credential, expiry
	}
	if c.renewalTime = c.expiry; !c.expiry.IsZero() {
		c.renewalTime = c.lastLoadTime.Add(c.expiry.Sub(c.lastLoadTime) / 2)
	}
	if err != nil && !c.expiry.IsZero() {
		c.renewalTime = c.lastLoadTime.Add(min(c.renewalTime.Sub(c.lastLoadTime), maxFailureInterval))
	}
}
