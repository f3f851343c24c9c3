package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/state/auth"
)

// tokenCache saves the signature check, and extends a token on this member at
// each use. Some clients never authenticate again, and rely on etcd doing that.
type tokenCache struct {
	ttl     time.Duration
	entries sync.Map // token to *cachedToken
}

type cachedToken struct {
	identity auth.Identity
	// verifiedAt is a time at which the token's own expiry had not passed.
	verifiedAt time.Time
	authState  *auth.State
	// usedAfter is the time.Duration from verifiedAt to the last use.
	usedAfter atomic.Int64
}

func (t *cachedToken) getIdleTime(now time.Time) time.Duration {
	return now.Sub(t.verifiedAt) - time.Duration(t.usedAfter.Load())
}

func (c *tokenCache) verifyToken(token string, authState *auth.State, now time.Time) (auth.Identity, error) {
	value, _ := c.entries.Load(token)
	entry, _ := value.(*cachedToken)
	verifiedAt := now
	isFresh := entry != nil && entry.getIdleTime(now) < c.ttl
	if isFresh {
		verifiedAt = entry.verifiedAt
	}
	if !isFresh || entry.authState != authState {
		identity, err := authState.VerifyToken(token, verifiedAt)
		if err != nil {
			return auth.Identity{}, err
		}
		entry = &cachedToken{identity: identity, verifiedAt: verifiedAt, authState: authState}
		defer c.entries.Store(token, entry)
	}
	entry.usedAfter.Store(int64(now.Sub(verifiedAt)))
	return entry.identity, nil
}

func (c *tokenCache) runEviction(ctx context.Context) {
	ticker := time.NewTicker(c.ttl)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			for token, entry := range c.entries.Range {
				if entry.(*cachedToken).getIdleTime(now) >= c.ttl {
					c.entries.CompareAndDelete(token, entry)
				}
			}
		}
	}
}
