package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func sendTagKey(sender, receiver *TagKey) {
	receiver.ReceiveMessage(sender.GetPublicKey(), sender.SealMessage(receiver.GetPublicKey()))
}

// The outsider has a peer link under a member's ID, but the member's record has another public key.
func TestTagKeyPassesOnlyBetweenOwnersOfPublishedKeys(t *testing.T) {
	now := time.Now()
	older, newer := newTagKey(now), newTagKey(now.Add(time.Second))
	olderKey, newerKey, message := older.getKey(), newer.getKey(), older.SealMessage(newer.GetPublicKey())
	require.NotContains(t, string(message), string(olderKey))
	outsider := newTagKey(now.Add(time.Hour))
	outsider.ReceiveMessage(older.GetPublicKey(), message)
	require.NotEqual(t, olderKey, outsider.getKey())

	newer.ReceiveMessage(older.GetPublicKey(), newTagKey(now.Add(-time.Hour)).SealMessage(newer.GetPublicKey()))
	newer.ReceiveMessage(nil, message)
	for length := range message {
		newer.ReceiveMessage(older.GetPublicKey(), message[:length])
	}
	require.Equal(t, newerKey, newer.getKey())
	require.Nil(t, older.SealMessage(nil))

	sendTagKey(newer, older)
	sendTagKey(older, newer)
	require.Equal(t, olderKey, older.getKey())
	require.Equal(t, olderKey, newer.getKey())
}
