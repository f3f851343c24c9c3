package api

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"time"
)

const (
	// tagKeyMessagePrefix names the format and its version. The log's peer
	// protocol has no such message, so a member that lacks this code ignores it.
	tagKeyMessagePrefix = "\x7ftag-key/1"
	tagKeyTimeBytes     = 8
	tagKeyBytes         = 32
)

// TagKey is the key of the password tags in tokens. With it and a token, guessing
// a password needs no bcrypt, so it is never in the bucket or on a disk. Each
// member draws one and adopts the oldest that a peer sends. A tag that was made
// with another key only costs a hash.
type TagKey struct {
	mutex sync.Mutex
	// message is the prefix, the time of creation and the key, so the oldest sorts first.
	message []byte
}

func newTagKey(now time.Time) *TagKey {
	key := make([]byte, tagKeyBytes)
	rand.Read(key)
	return &TagKey{message: append(binary.BigEndian.AppendUint64([]byte(tagKeyMessagePrefix), uint64(now.UnixNano())), key...)}
}

// GetMessage returns the read-only message that shares the key with a peer.
func (k *TagKey) GetMessage() []byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.message
}

// ReceiveMessage reports whether message came from GetMessage, and if so may retain it.
func (k *TagKey) ReceiveMessage(message []byte) bool {
	if len(message) != len(tagKeyMessagePrefix)+tagKeyTimeBytes+tagKeyBytes || !bytes.HasPrefix(message, []byte(tagKeyMessagePrefix)) {
		return false
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if bytes.Compare(message, k.message) < 0 {
		k.message = message
	}
	return true
}

func (k *TagKey) getKey() []byte { return k.GetMessage()[len(tagKeyMessagePrefix)+tagKeyTimeBytes:] }

// GetTagKey returns the key that this process shares with its peers.
func (l *Listener) GetTagKey() *TagKey { return l.tagKey }
