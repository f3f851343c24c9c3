package api

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/crypto/nacl/box"
)

const (
	// tagKeyMessagePrefix names the format and its version. The log's peer
	// protocol has no such message, so a member that lacks this code ignores it.
	tagKeyMessagePrefix = "\x7ftag-key/1"
	tagKeyTimeBytes     = 8
	tagKeyBytes         = 32
	boxKeyBytes         = 32
	boxNonceBytes       = 24
)

// TagKey is the key of the password tags in tokens. With it and a token, guessing
// a password needs no bcrypt, so it is never in the bucket or on a disk. Each
// member draws one and adopts the oldest that a peer sends. A tag that was made
// with another key only costs a hash.
//
// A copy of the bucket suffices to open a peer link. Messages are therefore encrypted and
// authenticated with the public keys in the member records, which need write access to the live bucket.
type TagKey struct {
	publicKey, privateKey *[boxKeyBytes]byte

	mutex sync.Mutex
	// datedKey is the time of creation and the key, so the oldest sorts first.
	datedKey []byte
}

func newTagKey(now time.Time) *TagKey {
	key := make([]byte, tagKeyBytes)
	rand.Read(key)
	publicKey, privateKey, _ := box.GenerateKey(rand.Reader) // crypto/rand does not fail.
	return &TagKey{publicKey: publicKey, privateKey: privateKey, datedKey: append(binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())), key...)}
}

// GetPublicKey returns the read-only key that peers need for SealMessage and ReceiveMessage.
func (k *TagKey) GetPublicKey() []byte { return k.publicKey[:] }

// SealMessage returns the message that shares the key with one peer, or nil if peerPublicKey is invalid.
func (k *TagKey) SealMessage(peerPublicKey []byte) []byte {
	if len(peerPublicKey) != boxKeyBytes {
		return nil
	}
	var nonce [boxNonceBytes]byte
	rand.Read(nonce[:])
	return box.Seal(append([]byte(tagKeyMessagePrefix), nonce[:]...), k.getDatedKey(), &nonce, (*[boxKeyBytes]byte)(peerPublicKey), k.privateKey)
}

// IsTagKeyMessage reports whether a peer's message is for ReceiveMessage.
func IsTagKeyMessage(message []byte) bool {
	return bytes.HasPrefix(message, []byte(tagKeyMessagePrefix))
}

// ReceiveMessage ignores a message that the owner of peerPublicKey did not seal for this process.
func (k *TagKey) ReceiveMessage(peerPublicKey, message []byte) {
	sealed, found := bytes.CutPrefix(message, []byte(tagKeyMessagePrefix))
	if !found || len(sealed) != boxNonceBytes+box.Overhead+tagKeyTimeBytes+tagKeyBytes || len(peerPublicKey) != boxKeyBytes {
		return
	}
	datedKey, isAuthentic := box.Open(nil, sealed[boxNonceBytes:], (*[boxNonceBytes]byte)(sealed), (*[boxKeyBytes]byte)(peerPublicKey), k.privateKey)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if isAuthentic && bytes.Compare(datedKey, k.datedKey) < 0 {
		k.datedKey = datedKey
	}
}

func (k *TagKey) getDatedKey() []byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.datedKey
}

func (k *TagKey) getKey() []byte { return k.getDatedKey()[tagKeyTimeBytes:] }

// GetTagKey returns the key that this process shares with its peers.
func (l *Listener) GetTagKey() *TagKey { return l.tagKey }
