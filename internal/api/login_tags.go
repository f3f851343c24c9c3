package api

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/state/auth"
)

// maxSuspendedTags bounds the memory of a tagChecker, and the guesses that need no hash, for each user.
const maxSuspendedTags = 8

// tagChecker checks the password of a caller that has a token, without a hash (journal/logins.md).
//
// The holder of a stolen token could guess quickly, by abandoning each login that is not answered at
// once. So every mismatch suspends the caller's tag, maxSuspendedTags suspend all of the user's, and a caller
// with a suspended tag never matches. Each hash that matches resumes one, so guesses never outpace
// hashes. The user's other clients have other tags, so one stolen token does not force hashes on them.
type tagChecker struct {
	tagKey *TagKey

	mutex sync.Mutex
	// suspendedTags is by user, and has the oldest first. They did not match under suspensionKey.
	suspendedTags map[string][]string
	suspensionKey []byte
	// verifiedClaims has, by user, the claims that were issued to a caller whose own tag did not
	// replace the hash. Their tag serves the user's other callers, whose tags may be of a lost key too.
	verifiedClaims map[string]auth.Claims
}

func newTagChecker(tagKey *TagKey) *tagChecker {
	return &tagChecker{tagKey: tagKey, suspendedTags: map[string][]string{}, verifiedClaims: map[string]auth.Claims{}}
}

// matchPassword requires that claims have the user's current credential revision.
func (c *tagChecker) matchPassword(claims *auth.Claims, password string) bool {
	if !claims.HasPasswordTag() {
		return false
	}
	key := c.tagKey.getKey()
	isMatch := claims.MatchesPassword(key, password)
	if verified, found := c.getVerifiedClaims(claims.User); found && verified.CredentialRevision == claims.CredentialRevision {
		isMatch = verified.MatchesPassword(key, password) || isMatch
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !bytes.Equal(key, c.tagKey.getKey()) {
		return false // The result is discarded, so it was no guess.
	}
	// A process that has just started suspends every tag, until it adopts the key that made them.
	if !bytes.Equal(key, c.suspensionKey) {
		clear(c.suspendedTags)
		c.suspensionKey = key
	}
	tag, suspended := claims.GetPasswordTag(), c.suspendedTags[claims.User]
	if len(suspended) == maxSuspendedTags || slices.Contains(suspended, tag) {
		return false
	}
	if !isMatch {
		c.suspendedTags[claims.User] = append(suspended, tag)
	}
	return isMatch
}

func (c *tagChecker) getVerifiedClaims(user string) (claims auth.Claims, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	claims, found = c.verifiedClaims[user]
	return claims, found
}

// addVerifiedClaims keeps issued for maxLoginWave at most.
func (c *tagChecker) addVerifiedClaims(issued auth.Claims) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	user := issued.User
	if _, hasTimer := c.verifiedClaims[user]; !hasTimer {
		time.AfterFunc(maxLoginWave, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			delete(c.verifiedClaims, user)
		})
	}
	c.verifiedClaims[user] = issued
}

// resumeTag follows a hash that matched. It resumes the caller's tag, or else the oldest if all of user's are suspended.
func (c *tagChecker) resumeTag(user, tag string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	suspended := c.suspendedTags[user]
	switch index := slices.Index(suspended, tag); {
	case index >= 0 && len(suspended) == 1:
		delete(c.suspendedTags, user)
	case index >= 0:
		c.suspendedTags[user] = slices.Delete(suspended, index, index+1)
	case len(suspended) == maxSuspendedTags:
		c.suspendedTags[user] = slices.Delete(suspended, 0, 1)
	}
}
