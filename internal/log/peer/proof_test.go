package peer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// memoryPrefix is a set of keys. Its replica, if any, receives each write without delay.
type memoryPrefix struct {
	keys    sync.Map
	replica *memoryPrefix
}

// memoryClient has the methods of objectstore.Store that a proof uses.
type memoryClient struct {
	objectstore.Store
	prefix             *memoryPrefix
	isUnreachable      atomic.Bool
	putCount, getCount atomic.Int64
}

var errUnreachable = errors.New("store is unreachable")

func (c *memoryClient) Put(_ context.Context, key string, _ []byte) error {
	if c.isUnreachable.Load() {
		return errUnreachable
	}
	c.putCount.Add(1)
	for prefix := c.prefix; prefix != nil; prefix = prefix.replica {
		prefix.keys.Store(key, true)
	}
	return nil
}

func (c *memoryClient) Get(_ context.Context, key string) ([]byte, error) {
	if c.isUnreachable.Load() {
		return nil, errUnreachable
	}
	c.getCount.Add(1)
	if _, exists := c.prefix.keys.Load(key); !exists {
		return nil, objectstore.ErrNotFound
	}
	return nil, nil
}

func (c *memoryClient) Delete(_ context.Context, keys ...string) error {
	for _, key := range keys {
		c.prefix.keys.Delete(key)
	}
	return nil
}

func startProver(t testing.TB, client *memoryClient) *prover {
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	return newProver(t.Context(), &goroutines, client, cluster.Incarnation{}, waitTimeout)
}

func newPlainStream(socket net.Conn) stream {
	return stream{reader: bufio.NewReader(socket), writer: bufio.NewWriter(socket)}
}

// runProof returns the results of the two ends.
func runProof(t *testing.T, left, right *prover) (errs [2]error) {
	listener, _ := listen(t, 1)
	outbound, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	inbound, err := listener.Accept()
	require.NoError(t, err)
	var ends sync.WaitGroup
	for index, socket := range []net.Conn{outbound, inbound} {
		ends.Go(func() {
			defer socket.Close()
			errs[index] = []*prover{left, right}[index].provePrefix(t.Context(), newPlainStream(socket))
		})
	}
	ends.Wait()
	return errs
}

func TestBothEndsRefuseCopyAndReplica(t *testing.T) {
	replica := &memoryPrefix{}
	for name, prefixes := range map[string][2]*memoryPrefix{"copy": {{}, {}}, "replica": {{replica: replica}, replica}} {
		client := &memoryClient{prefix: prefixes[0]}
		original, other := startProver(t, client), startProver(t, &memoryClient{prefix: prefixes[1]})
		for _, err := range runProof(t, original, other) {
			assert.ErrorIs(t, err, errOtherPrefix, name)
		}
		for _, err := range runProof(t, other, original) {
			assert.ErrorIs(t, err, errStillRefused, name)
		}
		assert.EqualValues(t, 2, client.putCount.Load()+client.getCount.Load(), name)
	}
}

func TestProofOutlastsStoreOutageAndExtendsToRestartedPeer(t *testing.T) {
	prefix := &memoryPrefix{}
	client := &memoryClient{prefix: prefix}
	isolated, connected := startProver(t, client), startProver(t, &memoryClient{prefix: prefix})
	require.Zero(t, runProof(t, isolated, connected))
	client.isUnreachable.Store(true)
	assert.Zero(t, runProof(t, connected, isolated))

	restarted := startProver(t, &memoryClient{prefix: prefix})
	for _, err := range runProof(t, restarted, isolated) {
		require.Error(t, err)
		require.NotErrorIs(t, err, errOtherPrefix)
	}
	require.Zero(t, runProof(t, restarted, connected))
	assert.Zero(t, runProof(t, restarted, isolated))
}

func TestDeletedChallengeIsNoEvidence(t *testing.T) {
	prefix := &memoryPrefix{}
	paused, other := startProver(t, &memoryClient{prefix: prefix}), startProver(t, &memoryClient{prefix: prefix})
	expired := paused.getChallenge()
	<-expired.created
	expired.isDeleted.Store(true)
	prefix.keys.Clear()
	for _, err := range runProof(t, paused, other) {
		require.Error(t, err)
		require.NotErrorIs(t, err, errOtherPrefix)
	}
	paused.challenge = nil
	assert.Zero(t, runProof(t, paused, other))
}

func TestIntroductionFitsAfterManyPeers(t *testing.T) {
	prefix := &memoryPrefix{}
	old := startProver(t, &memoryClient{prefix: prefix})
	for index := range uint64(10 * maxProvenCount) {
		old.recordProof(^index)
	}
	assert.Zero(t, runProof(t, old, startProver(t, &memoryClient{prefix: prefix})))
}

func TestTransportPassesNothingBetweenPrefixes(t *testing.T) {
	identity, prefix := generateIdentity(t), &memoryPrefix{}
	original := startConfiguredPeer(t, 1, Config{Identity: identity, Store: &memoryClient{prefix: prefix}})
	copied := startConfiguredPeer(t, 2, Config{Identity: identity, Store: &memoryClient{prefix: &memoryPrefix{}}})
	original.SetPeers([]Member{copied.self})
	copied.SetPeers([]Member{original.self})
	testassert.WaitUntil(t, "both ends have dropped messages", func() bool {
		original.Send(2, nil)
		copied.Send(1, nil)
		return original.prover.isRefused(copied.prover.processID) && min(original.Stats().DroppedMessageCount, copied.Stats().DroppedMessageCount) > 2
	})
	require.NoError(t, errors.Join(original.Close(), copied.Close()))
	assert.Zero(t, len(original.deliveries)+len(copied.deliveries)+len(original.dialers)+len(copied.dialers))
	for key := range prefix.keys.Range {
		assert.Fail(t, "Close left a challenge", key)
	}
}

func TestLinkReturnsToRemainingProcessOfAnID(t *testing.T) {
	identity, earlier, receiver := startPair(t)
	later := startPeer(t, identity, 1, waitTimeout)
	later.SetPeers([]Member{receiver.self})
	require.Equal(t, later.self, receive(t, receiver.dialers))
	require.NoError(t, later.Close())
	testassert.WaitUntil(t, "a message reaches the earlier process", func() bool {
		receiver.Send(1, nil)
		return len(earlier.deliveries) > 0
	})
}

func TestIsListeningNeedsTheMemberID(t *testing.T) {
	identity := generateIdentity(t)
	running := startPeer(t, identity, 1, waitTimeout)
	assert.True(t, IsListening(t.Context(), identity, running.self))
	assert.False(t, IsListening(t.Context(), identity, Member{ID: 2, URL: running.self.URL}))
	_, paused := listen(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	assert.False(t, IsListening(ctx, identity, paused))
	assert.Empty(t, running.dialers)
}

// replayConn discards what is written to it.
type replayConn struct {
	net.Conn
	input io.Reader
}

func (c replayConn) Read(buffer []byte) (int, error)  { return c.input.Read(buffer) }
func (c replayConn) Write(buffer []byte) (int, error) { return len(buffer), nil }

func FuzzProvePrefix(f *testing.F) {
	f.Add([]byte(`{"process_id":1,"proven_ids":[2]}`), []byte(`{"challenge_id":3}`), []byte(`{"found":true}`))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		var input bytes.Buffer
		writer := bufio.NewWriter(&input)
		for _, message := range [][]byte{first, second, third} {
			writeMessage(writer, message)
		}
		require.NoError(t, writer.Flush())
		// The other end has written nothing to the prefix.
		require.Error(t, startProver(t, &memoryClient{prefix: &memoryPrefix{}}).provePrefix(t.Context(), newPlainStream(replayConn{input: &input})))
	})
}
