package budget

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newHost(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)})
}

// testConnection is a gRPC connection as its client sees it.
type testConnection struct {
	*Client
	closed   chan struct{}
	isClosed atomic.Bool
}

// connect returns nil after a refusal.
func connect(ctx context.Context, clients *Clients, host netip.Addr) *testConnection {
	c := &testConnection{closed: make(chan struct{})}
	closeConnection := func() {
		if !c.isClosed.Swap(true) {
			close(c.closed)
		}
	}
	if c.Client = clients.Admit(host, closeConnection); c.Client == nil {
		return nil
	}
	if !c.AdmitGRPC(ctx) || !c.SetClosers(closeConnection, func() { c.Close(); closeConnection() }) {
		c.Close()
		return nil
	}
	c.RecordHandshake()
	return c
}

func newLimitedClients(connectionCount int) *Clients {
	return NewClients(DivideMemory(8<<30, 0).Clients.LimitConnections(connectionCount))
}

func TestEightGiBHoldFiftyThousandConnections(t *testing.T) {
	clients := newLimitedClients(maxDescriptorLimit)
	for index := range 50_000 {
		require.False(t, connect(t.Context(), clients, newHost(index)).isSpare)
	}
	require.Equal(t, Statistics{ConnectionCount: 50_000}, clients.GetStatistics())
}

func TestAllowancesShareTheMemoryOfTheConnections(t *testing.T) {
	limits := DivideMemory(MinMemoryBytes, 0).Clients
	clients := NewClients(limits)
	var all []*Client
	countAllowances := func() (count int64) {
		for _, client := range all {
			client.SetCallCount(1)
		}
		for _, client := range all {
			if client.hasAllowance.Load() {
				count++
			}
		}
		require.LessOrEqual(t, int64(len(all))*idleConnectionBytes+count*allowanceAccountCount*allowanceBytes, limits.ConnectionBytes)
		return count
	}
	for len(all) < int(limits.ConnectionBytes/activeConnectionBytes) {
		all = append(all, clients.Admit(newHost(len(all)), nil))
	}
	require.EqualValues(t, len(all), countAllowances())
	all[0].Requests.Charge(allowanceBytes)
	require.Zero(t, clients.GetStatistics().RequestBytes)

	for len(all) < limits.ConnectionCount {
		all = append(all, clients.Admit(newHost(len(all)), nil))
	}
	require.Positive(t, countAllowances())
	require.EqualValues(t, allowanceBytes, clients.GetStatistics().RequestBytes, "the pool covers what has lost its allowance")
	all[0].Requests.Release(allowanceBytes)
	for _, client := range all {
		client.Close()
	}
	require.Zero(t, clients.connectionBytes.Load())
	require.Equal(t, Statistics{}, clients.GetStatistics())
}

func TestHTTPConnectionsHaveALowerLimit(t *testing.T) {
	limits := DivideMemory(MinMemoryBytes, 0).Clients.LimitConnections(maxDescriptorLimit)
	clients := NewClients(limits)
	other := connect(t.Context(), clients, newHost(0))
	for range limits.ConnectionCount {
		require.True(t, clients.Admit(newHost(0), func() {}).AdmitHTTP())
	}
	require.EqualValues(t, 1+limits.ConnectionBytes/activeConnectionBytes, clients.GetStatistics().ConnectionCount)
	require.False(t, other.isClosed.Load())
}

// runStockClient connects again as grpc-go does: at once after a close, and with a growing backoff after a refusal.
func runStockClient(ctx context.Context, clients *Clients, host netip.Addr) {
	for backoff := time.Duration(0); ctx.Err() == nil; {
		var closed <-chan struct{}
		var retry <-chan time.Time
		if c := connect(ctx, clients, host); c != nil {
			closed, backoff = c.closed, 0
		} else {
			backoff = min(max(backoff*16/10, time.Second), 2*time.Minute)
			retry = time.After(backoff)
		}
		select {
		case <-closed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func TestClientsBeyondTheLimitEvictOnlyForACall(t *testing.T) {
	const slotCount, regularCount, duration = 2500, 2000, 30 * time.Second
	for name, test := range map[string]struct {
		hostCount int
		addedHost netip.Addr
		maxWait   time.Duration
	}{
		"one host":           {1, newHost(0), 5 * trialPeriod},
		"ten clients a host": {regularCount / 10, newHost(slotCount), 2 * trialPeriod},
		"one client a host":  {slotCount, newHost(slotCount), 2 * trialPeriod},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clients := newLimitedClients(slotCount)
				ctx, cancel := context.WithCancel(t.Context())
				for index := range regularCount * 119 / 100 {
					go runStockClient(ctx, clients, newHost(index%test.hostCount))
				}
				time.Sleep(duration)
				statistics := clients.GetStatistics()
				require.Zero(t, statistics.EvictedConnectionCount+statistics.RefusedConnectionCount)
				require.LessOrEqual(t, statistics.TrialCount, int64(maxTrialCount*(duration/trialPeriod+1)))

				startTime := time.Now()
				added := connect(ctx, clients, test.addedHost)
				require.Less(t, time.Since(startTime), test.maxWait)
				added.SetCallCount(1)
				added.SetCallCount(0)
				time.Sleep(duration)
				require.False(t, added.isClosed.Load())
				require.EqualValues(t, 1, clients.GetStatistics().EvictedConnectionCount)
				cancel()
				time.Sleep(trialPeriod)
			})
		})
	}
}

func TestTrialKeepsAStreamButNotAProbeOrALateCall(t *testing.T) {
	for name, test := range map[string]struct {
		use    func(*Client)
		isKept bool
	}{
		"a prompt call":        {func(c *Client) { c.SetCallCount(1); c.SetCallCount(0) }, true},
		"a probe":              {func(c *Client) { c.SetCallCount(1); c.IgnoreCall(); c.SetCallCount(0) }, false},
		"a call after a probe": {func(c *Client) { c.SetCallCount(1); c.IgnoreCall(); c.SetCallCount(2); c.SetCallCount(0) }, true},
		"a late call":          {func(c *Client) { time.Sleep(promptCallDelay); c.SetCallCount(1); c.SetCallCount(0) }, false},
		"a late stream":        {func(c *Client) { time.Sleep(promptCallDelay); c.SetCallCount(1) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clients := newLimitedClients(4)
				busy, idle, trial := connect(t.Context(), clients, newHost(1)), connect(t.Context(), clients, newHost(2)), connect(t.Context(), clients, newHost(3))
				busy.SetCallCount(1)
				test.use(trial.Client)
				time.Sleep(2 * trialPeriod)
				require.NotNil(t, connect(t.Context(), clients, newHost(4)))
				synctest.Wait() // The previous trial is closed after the next has begun.
				require.Equal(t, []bool{false, test.isKept, !test.isKept}, []bool{busy.isClosed.Load(), idle.isClosed.Load(), trial.isClosed.Load()})
			})
		})
	}
}

func TestBusyHostDoesNotKeepOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := newLimitedClients(1000)
		for range 2000 {
			if c := connect(t.Context(), clients, newHost(0)); c != nil {
				c.SetCallCount(1)
			}
		}
		for index := range 400 {
			c := connect(t.Context(), clients, newHost(1+index))
			require.NotNil(t, c)
			c.SetCallCount(1)
		}
		require.Len(t, clients.hosts, 401)
	})
}

func TestHealthCheckIsAdmittedWhileTheQueueIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := newLimitedClients(1000)
		ctx, cancel := context.WithCancel(t.Context())
		for range 2000 {
			go runStockClient(ctx, clients, newHost(0))
		}
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			check := clients.Admit(newHost(0), func() {})
			require.True(t, check.AdmitHTTP())
			check.Close()
		}
		require.LessOrEqual(t, clients.GetStatistics().ConnectionCount, 1000)
		cancel()
		time.Sleep(trialPeriod)
	})
}
