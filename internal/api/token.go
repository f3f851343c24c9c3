package api

import (
	"context"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// tokenCache saves the signature check, and extends a token on this member at
// each use. Some clients never authenticate again, and rely on etcd doing that.
type tokenCache struct {
	ttl time.Duration
	// outside is nil unless --auth-token names a key.
	outside *jwtVerifier
	// estimateStoreTime, unless nil, is a clock that all members share.
	estimateStoreTime func() time.Time
	entries           sync.Map // token to *cachedToken
	// expiredTokens maps an expiredToken to the time of its first recordExpiry.
	expiredTokens sync.Map
	// unverifiedCount is the number of expiredTokens with isUnverified.
	unverifiedCount atomic.Int64
}

type cachedToken struct {
	identity auth.Identity
	// verifiedAt is a time at which the token, or an extension of it, had not expired.
	verifiedAt time.Time
	authState  *auth.State
	// expiresAt is set for an outside token, which no use extends.
	expiresAt time.Time
	// usedAfter is the time.Duration from verifiedAt to the last use.
	usedAfter atomic.Int64
}

func (t *cachedToken) getIdleTime(now time.Time) time.Duration {
	return now.Sub(t.verifiedAt) - time.Duration(t.usedAfter.Load())
}

// readClocks orders the local time now and the store's time. A token is issued by the later
// and checked by the earlier, so that skew between members does not shorten its life.
func (c *tokenCache) readClocks(now time.Time) (earlier, later time.Time) {
	if c.estimateStoreTime == nil {
		return now, now
	}
	storeTime := c.estimateStoreTime()
	if storeTime.Before(now) {
		return storeTime, now
	}
	return now, storeTime
}

// computeExpiry returns the expiry of a new token or extension, in whole seconds.
func (c *tokenCache) computeExpiry(now time.Time) time.Time {
	_, later := c.readClocks(now)
	return later.Add(c.ttl + time.Second).Truncate(time.Second)
}

func (c *tokenCache) verifyToken(token string, authState *auth.State, now time.Time) (auth.Identity, error) {
	value, _ := c.entries.Load(token)
	entry, _ := value.(*cachedToken)
	verifiedAt := now
	isFresh := entry != nil && entry.getIdleTime(now) < c.ttl && (entry.expiresAt.IsZero() || now.Before(entry.expiresAt))
	if isFresh {
		verifiedAt = entry.verifiedAt
	}
	if !isFresh || entry.authState != authState {
		var err error
		if entry = (&cachedToken{verifiedAt: verifiedAt, authState: authState}); c.outside != nil && isJWT(token) {
			entry.identity, entry.expiresAt, err = c.outside.verifyToken(token, authState, now)
		} else {
			var expiryClock time.Time // A use has replaced the expiry of a fresh token.
			if !isFresh {
				expiryClock, _ = c.readClocks(now)
			}
			entry.identity, err = authState.VerifyToken(token, expiryClock)
			entry.identity.Conditions.TokenKeyID = authState.GetTokenKeyID()
		}
		if err != nil {
			return auth.Identity{}, err
		}
		defer c.entries.Store(token, entry)
	}
	entry.usedAfter.Store(int64(now.Sub(verifiedAt)))
	return entry.identity, nil
}

// expiredTokenRetryPeriod covers all of a proxy's callers with one token: a user's logins within one second get the same one.
const expiredTokenRetryPeriod = 3 * time.Second

// maxUnverifiedTokenCount bounds the records of expired tokens of another key, because anyone can forge those.
const maxUnverifiedTokenCount = 4096

type expiredToken struct {
	token, remoteAddress string
	// isUnverified means that token is the digest of a token of another key.
	isUnverified bool
}

// recordExpiry takes a refused token. If it has another key, or only its expiry is the cause, it returns true for expiredTokenRetryPeriod.
func (c *tokenCache) recordExpiry(refused expiredToken, authState *auth.State, now time.Time) (isRetryable bool) {
	if _, err := authState.ReadClaims(refused.token); err != nil {
		if !authState.IsUnexpiredTokenOfOtherKey(refused.token, time.Time{}) || c.unverifiedCount.Load() >= maxUnverifiedTokenCount {
			return false
		}
		digest := sha256.Sum256([]byte(refused.token))
		refused.token, refused.isUnverified = string(digest[:]), true
	}
	recordedAt, exists := c.expiredTokens.LoadOrStore(refused, now)
	if !exists && refused.isUnverified {
		c.unverifiedCount.Add(1)
	}
	return now.Sub(recordedAt.(time.Time)) < expiredTokenRetryPeriod
}

func (c *tokenCache) runEviction(ctx context.Context) {
	wakeup.RunPeriodically(ctx, c.ttl, func(now time.Time) {
		for token, recordedAt := range c.expiredTokens.Range {
			if now.Sub(recordedAt.(time.Time)) >= expiredTokenRetryPeriod+c.ttl {
				c.expiredTokens.Delete(token)
				if token.(expiredToken).isUnverified {
					c.unverifiedCount.Add(-1)
				}
			}
		}
		for token, entry := range c.entries.Range {
			if entry.(*cachedToken).getIdleTime(now) >= c.ttl {
				c.entries.CompareAndDelete(token, entry)
			}
		}
	})
}
