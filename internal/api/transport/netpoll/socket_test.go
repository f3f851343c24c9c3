package netpoll

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcert"
)

const testTimeout = time.Minute

type fixture struct {
	*testing.T
	poller   *Poller
	listener net.Listener
	// The configurations are nil without TLS.
	serverConfig, clientConfig *tls.Config
}

// runInAllModes runs test with and without TLS, and with batches off, on and alternating.
func runInAllModes(t *testing.T, test func(*fixture)) {
	var pollCount atomic.Int64
	const interval = 2 * time.Millisecond
	for mode, getBatchInterval := range map[string]func() time.Duration{
		"immediate":   func() time.Duration { return 0 },
		"batched":     func() time.Duration { return interval },
		"alternating": func() time.Duration { return time.Duration(pollCount.Add(1)%3/2) * interval },
	} {
		for _, usesTLS := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/tls=%v", mode, usesTLS), func(t *testing.T) {
				t.Parallel()
				test(newFixture(t, getBatchInterval, usesTLS))
			})
		}
	}
}

func newFixture(t *testing.T, getBatchInterval func() time.Duration, usesTLS bool) *fixture {
	poller, err := NewPoller(getBatchInterval)
	require.NoError(t, err)
	t.Cleanup(poller.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	f := &fixture{T: t, poller: poller, listener: listener}
	if usesTLS {
		authority := testcert.NewAuthority(t)
		f.serverConfig = &tls.Config{Certificates: []tls.Certificate{authority.Issue(t, "server").Certificate}, SessionTicketsDisabled: true}
		f.clientConfig = authority.NewClientConfig(nil)
		f.clientConfig.ServerName = "127.0.0.1"
	}
	return f
}

// splittingConn sends each write as two segments, so that TLS records arrive in parts.
type splittingConn struct{ net.Conn }

func (c splittingConn) Write(data []byte) (int, error) {
	firstCount, err := c.Conn.Write(data[:len(data)/2])
	if err != nil {
		return firstCount, err
	}
	time.Sleep(time.Millisecond)
	secondCount, err := c.Conn.Write(data[firstCount:])
	return firstCount + secondCount, err
}

type connectionPair struct {
	client      net.Conn
	clientTCP   *net.TCPConn
	socket      *Socket
	closeSocket func()
}

func (f *fixture) connect() connectionPair {
	dialed, err := net.Dial("tcp", f.listener.Addr().String())
	require.NoError(f, err)
	f.Cleanup(func() { dialed.Close() })
	require.NoError(f, dialed.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err := f.listener.Accept()
	require.NoError(f, err)
	pair := connectionPair{client: dialed, clientTCP: dialed.(*net.TCPConn)}
	if f.serverConfig != nil {
		client, server := tls.Client(splittingConn{dialed}, f.clientConfig), tls.Server(NewTLSTransport(accepted.(*net.TCPConn)), f.serverConfig)
		handshake := startTask(func() { assert.NoError(f, client.Handshake()) })
		require.NoError(f, server.Handshake())
		f.waitFor(handshake)
		pair.client, accepted = client, server
	}
	pair.socket, err = f.poller.Add(accepted)
	require.NoError(f, err)
	pair.closeSocket = sync.OnceFunc(pair.socket.Close)
	f.Cleanup(pair.closeSocket)
	return pair
}

func startTask(run func()) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		run()
	}()
	return done
}

func (f *fixture) waitFor(done <-chan struct{}) {
	f.Helper()
	select {
	case <-done:
	case <-time.After(testTimeout):
		f.Fatal("the task did not end within testTimeout")
	}
}

// funcHandler closes ended at the end of the input.
type funcHandler struct {
	consume func([]byte) bool
	ended   chan struct{}
}

func (h funcHandler) ConsumeInput(data []byte) bool { return h.consume(data) }

func (funcHandler) ExpectInput() {}

func (funcHandler) PauseInput(int) {}

func (h funcHandler) EndInput() { close(h.ended) }

func readAll(socket *Socket, consume func([]byte) bool) {
	handler := funcHandler{consume, make(chan struct{})}
	socket.Start(handler)
	<-handler.ended
}

func (p connectionPair) startEcho() <-chan struct{} {
	return startTask(func() {
		readAll(p.socket, func(data []byte) bool {
			needsFlush, err := p.socket.Write(data)
			return err == nil && (!needsFlush || p.socket.Flush() == nil)
		})
	})
}

func (f *fixture) assertEcho(pair connectionPair, message []byte) {
	written := startTask(func() {
		_, err := pair.client.Write(message)
		assert.NoError(f, err)
	})
	actual := make([]byte, len(message))
	_, err := io.ReadFull(pair.client, actual)
	assert.NoError(f, err)
	assert.True(f, bytes.Equal(message, actual), "the echo of %d bytes differs", len(message))
	<-written
}

// fillSocket writes until the kernel takes no more, and returns what it wrote.
func (f *fixture) fillSocket(socket *Socket) (written []byte) {
	source, chunk := rand.NewChaCha8([32]byte{}), make([]byte, 100_000)
	for needsFlush := false; !needsFlush; written = append(written, chunk...) {
		_, err := source.Read(chunk)
		require.NoError(f, err)
		needsFlush, err = socket.Write(chunk)
		require.NoError(f, err)
	}
	return written
}

func TestConcurrentConnectionsEchoEveryByte(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		var clients sync.WaitGroup
		for index := range 16 {
			pair, source := f.connect(), rand.NewChaCha8([32]byte{byte(index)})
			pair.startEcho()
			clients.Go(func() {
				for range 5 {
					for _, length := range []int{1, 100, readBufferBytes - 1, readBufferBytes, readBufferBytes + 1, 1 + rand.New(source).IntN(200_000)} {
						message := make([]byte, length)
						_, _ = source.Read(message)
						f.assertEcho(pair, message)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestEndOfInputThatArrivesWithDataIsNoticed(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
			pair := f.connect()
			_, err := pair.client.Write([]byte("last"))
			require.NoError(f, err)
			require.NoError(f, pair.clientTCP.CloseWrite())
			time.Sleep(delay) // The poller then takes both events before the first read.
			var received []byte
			f.waitFor(startTask(func() {
				readAll(pair.socket, func(data []byte) bool {
					received = append(received, data...)
					return true
				})
			}))
			assert.Equal(f, "last", string(received))
		}
	})
}

func TestBlockedConsumerDelaysNoOtherSocket(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		var pairs []connectionPair
		var consumers sync.WaitGroup
		for range 8 {
			pair := f.connect()
			pairs = append(pairs, pair)
			consumers.Add(1)
			go readAll(pair.socket, func([]byte) bool {
				consumers.Done()
				<-f.Context().Done()
				return false
			})
		}
		for _, pair := range pairs {
			_, err := pair.client.Write([]byte{1})
			require.NoError(f, err)
		}
		f.waitFor(startTask(consumers.Wait))
	})
}

func TestFlushSendsTheRestOnceTheClientReads(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		pair := f.connect()
		expected := f.fillSocket(pair.socket)
		flushed := startTask(func() {
			assert.NoError(f, pair.socket.Flush())
			assert.NoError(f, pair.socket.CloseWrite())
		})
		actual, err := io.ReadAll(pair.client)
		require.NoError(f, err)
		assert.True(f, bytes.Equal(expected, actual), "received %d bytes, expected %d", len(actual), len(expected))
		f.waitFor(flushed)
	})
}

func TestCloseAndResetEndInputAndFlush(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		for _, end := range []func(connectionPair){
			func(pair connectionPair) { pair.closeSocket() },
			func(pair connectionPair) { pair.clientTCP.Close() },
		} {
			pair := f.connect()
			read := pair.startEcho()
			needsFlush, err := pair.socket.Write(make([]byte, maxUnsentBytes))
			require.NoError(f, err)
			require.True(f, needsFlush)
			flushed := startTask(func() { assert.Error(f, pair.socket.Flush()) })
			time.Sleep(10 * time.Millisecond)
			end(pair)
			f.waitFor(read)
			f.waitFor(flushed)
		}
	})
}

func TestUnsentOutputIsBounded(t *testing.T) {
	pair := newFixture(t, func() time.Duration { return 0 }, false).connect()
	_, err := pair.socket.Write(make([]byte, 3*maxUnsentBytes))
	require.NoError(t, err)
	_, err = pair.socket.Write([]byte{1})
	assert.ErrorIs(t, err, errUnsentLimit)
}

func TestAddRefusesTLSWithoutTransport(t *testing.T) {
	_, err := newFixture(t, func() time.Duration { return 0 }, false).poller.Add(tls.Server(new(net.TCPConn), nil))
	assert.ErrorContains(t, err, "*tls.Conn")
}

func TestIdleTLSConnectionReleasesItsRecordBuffer(t *testing.T) {
	f := newFixture(t, func() time.Duration { return 0 }, true)
	pair := f.connect()
	require.NotNil(t, pair.socket.buffers, "the fields of tls.Conn have changed")
	ended := pair.startEcho()
	f.assertEcho(pair, make([]byte, 100_000))
	f.assertEcho(pair, []byte{1})
	require.NoError(t, pair.clientTCP.Close())
	f.waitFor(ended)
	assert.LessOrEqual(t, pair.socket.buffers.records.Cap(), maxIdleBufferBytes)
}
