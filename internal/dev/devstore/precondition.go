package devstore

import (
	"crypto/md5"
	"io"
	"maps"
	"os"
	"strconv"
	"sync"
	"time"
)

// keyChangeInterval is the least time between two changes of one object on GCS.
const keyChangeInterval = time.Second

// precondition restricts a write or a deletion. The zero value is always true.
type precondition struct {
	isVacant, isOccupied bool
	// etag and generation, unless empty, must be those of the object.
	etag, generation string
	// isRateLimited requires keyChangeInterval since the key's last change with this flag. GCS may report
	// either the limit or another false precondition. This store reports the limit, which tells a client less.
	isRateLimited bool
}

// formatGeneration returns a number that each write of the key changes. A restart of the store may change it too.
func (o object) formatGeneration() string { return strconv.FormatInt(o.modifiedAt, 10) }

// admitChange returns nil if the caller, which holds the lock of key, may change the object.
func (b *bucket) admitChange(key string, p precondition) error {
	switch current, exists := b.findObject(key); {
	case p.isOccupied && !exists:
		return errNoSuchKey
	case p.isRateLimited && b.recentChanges.hasKey(key):
		return errKeyRateLimit
	case p.isVacant && exists:
		return errPreconditionFailed
	case p.generation != "" && (!exists || p.generation != current.formatGeneration()):
		return errETagMismatch
	case p.isRateLimited:
		b.recentChanges.addKey(key)
	}
	return b.checkETag(key, p.etag)
}

// checkETag accepts any object if expectedETag is empty. The caller holds the lock of key.
func (b *bucket) checkETag(key, expectedETag string) error {
	if expectedETag == "" {
		return nil
	} else if !b.hasKey(key) {
		return errNoSuchKey
	}
	file, err := os.Open(b.getPath(key))
	if err != nil {
		return err
	}
	defer file.Close()
	digest := md5.New()
	if _, err := io.Copy(digest, file); err != nil || formatETag(digest) == expectedETag {
		return err
	}
	return errETagMismatch
}

// recentChanges is the set of keys that have changed within keyChangeInterval. The zero value is empty.
type recentChanges struct {
	mutex         sync.Mutex
	changeTimes   map[string]time.Time
	lastSweepTime time.Time
}

func (r *recentChanges) hasKey(key string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.changeTimes[key]) < keyChangeInterval
}

func (r *recentChanges) addKey(key string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if r.changeTimes == nil {
		r.changeTimes = map[string]time.Time{}
	} else if now.Sub(r.lastSweepTime) > keyChangeInterval {
		maps.DeleteFunc(r.changeTimes, func(_ string, changeTime time.Time) bool { return now.Sub(changeTime) >= keyChangeInterval })
		r.lastSweepTime = now
	}
	r.changeTimes[key] = now
}
