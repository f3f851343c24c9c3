package netpoll

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBatchesHoldOnlyTheLastSmallInput(t *testing.T) {
	f := newFixture(t, func() bool { return true }, false)
	pair := f.connect()
	pair.socket.consume = func([]byte) bool { return true }
	countUnreadBytes := func() (count int) {
		pair.socket.Control(func(descriptor int) { count, _ = unix.IoctlGetInt(descriptor, unix.SIOCINQ) })
		return count
	}
	sendAndRead := func(length int) (heldBytes int) {
		expected := countUnreadBytes() + length
		_, err := pair.client.Write(make([]byte, length))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return countUnreadBytes() == expected }, testTimeout, batchInterval)
		require.True(t, pair.socket.readAvailable(readMode{holdsInput: true}))
		return countUnreadBytes()
	}
	assert.Equal(t, 10, sendAndRead(10))
	assert.Equal(t, 3, sendAndRead(3))
	assert.Zero(t, sendAndRead(maxRetainedBytes-1))
	assert.Zero(t, sendAndRead(readBufferBytes+1))
	assert.Equal(t, 5, sendAndRead(5))
	pair.socket.ReleaseInput()
	assert.Zero(t, countUnreadBytes())

	sendAndRead(5)
	pair.closeSocket()
	_, err := pair.client.Read(make([]byte, 1))
	assert.ErrorIs(t, err, io.EOF, "held input must not turn the close into a reset")
}
