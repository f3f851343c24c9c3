package storehttp

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// queueingServer is a store whose connections wait in an accept queue, also after the client has closed them.
type queueingServer struct {
	t     *testing.T
	ctx   context.Context
	queue chan net.Conn
	// acceptInterval and latency are durations. While isDown, no request is answered.
	acceptInterval, latency atomic.Int64
	isDown                  atomic.Bool
	dialCount               atomic.Int64
}

func runQueueingServer(t *testing.T, test func(server *queueingServer)) {
	synctest.Test(t, func(t *testing.T) {
		s := &queueingServer{t: t, ctx: t.Context(), queue: make(chan net.Conn, 100_000)}
		s.latency.Store(int64(50 * time.Millisecond))
		server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			answered := time.After(time.Duration(s.latency.Load()))
			if s.isDown.Load() {
				answered = nil
			}
			select {
			case <-answered:
			case <-request.Context().Done():
			}
		})}
		go func() { _ = server.Serve(s) }()
		t.Cleanup(func() { _ = server.Close() })
		test(s)
	})
}

func (s *queueingServer) Accept() (net.Conn, error) {
	select {
	case <-time.After(time.Duration(s.acceptInterval.Load())):
	case <-s.ctx.Done():
	}
	select {
	case connection := <-s.queue:
		return connection, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (s *queueingServer) Close() error   { return nil }
func (s *queueingServer) Addr() net.Addr { return &net.TCPAddr{} }

func (s *queueingServer) newClient() *connectionTracker {
	client := newConnectionTracker(func(configure func(*http.Transport)) Doer {
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			s.dialCount.Add(1)
			s.queue <- serverEnd
			return clientEnd, nil
		}}
		configure(transport)
		return &http.Client{Transport: transport}
	})
	s.t.Cleanup(client.closeConnections)
	return client
}

func (s *queueingServer) sendRequest(client Doer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://store.invalid/", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// sendRequests starts count requests, interval apart, and returns their highest latency once all have ended.
func (s *queueingServer) sendRequests(client Doer, count int, interval, timeout time.Duration) (maxLatency time.Duration) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for range count {
		group.Go(func() {
			startTime := time.Now()
			_ = s.sendRequest(client, timeout)
			mutex.Lock()
			defer mutex.Unlock()
			maxLatency = max(maxLatency, time.Since(startTime))
		})
		time.Sleep(interval)
	}
	group.Wait()
	return maxLatency
}

// overload has client send 200 requests a second on 4 connections that carry 20, while the server accepts 10 a second.
func (s *queueingServer) overload(client Doer, duration time.Duration) {
	const interval = 5 * time.Millisecond
	s.latency.Store(int64(200 * time.Millisecond))
	s.sendRequests(client, 4, 0, time.Second)
	s.acceptInterval.Store(int64(100 * time.Millisecond))
	s.sendRequests(client, int(duration/interval), interval, time.Second)
}

func TestBusyClientLeavesRoomInTheAcceptQueue(t *testing.T) {
	runQueueingServer(t, func(s *queueingServer) {
		s.overload(s.newClient(), 20*time.Second)
		assert.Less(t, s.dialCount.Load(), int64(300))
		require.NoError(t, s.sendRequest(s.newClient(), 2*time.Second))
	})
}

func TestSlowStoreGetsAllConnectionsAtOnce(t *testing.T) {
	for _, latency := range []time.Duration{50 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
		runQueueingServer(t, func(s *queueingServer) {
			s.latency.Store(int64(latency))
			client := s.newClient()
			assert.Equal(t, latency, s.sendRequests(client, 500, 10*time.Millisecond, time.Minute))
			assert.Equal(t, latency, s.sendRequests(client, 500, 0, time.Minute))
		})
	}
}

func TestOutageEndsTheLimitOnDials(t *testing.T) {
	runQueueingServer(t, func(s *queueingServer) {
		client := s.newClient()
		s.overload(client, 2*time.Second)
		s.isDown.Store(true)
		s.acceptInterval.Store(0)
		s.sendRequests(client, 200, 10*time.Millisecond, time.Second)
		s.isDown.Store(false)
		require.NoError(t, s.sendRequest(client, time.Second))
		assert.Equal(t, 200*time.Millisecond, s.sendRequests(client, 500, 0, time.Second))
	})
}
