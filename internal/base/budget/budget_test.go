package budget

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const testPoolBytes = 96 << 20

func newTestClients(connectionCount int) *Clients {
	return NewClients(ClientLimits{RequestBytes: testPoolBytes, StreamBytes: testPoolBytes, ResponseBytes: testPoolBytes, ConnectionCount: connectionCount})
}

func fillAccount(account *Account) (byteCount int64) {
	for account.TryCharge(1 << 20) {
		byteCount += 1 << 20
	}
	return byteCount
}

func TestPartsFitInEveryBudget(t *testing.T) {
	for totalBytes := int64(MinMemoryBytes); totalBytes < 1<<42; totalBytes += totalBytes / 7 {
		for _, cacheBytes := range []int64{0, 16 << 20, 1 << 50} {
			m := DivideMemory(totalBytes, cacheBytes)
			sum := m.CacheBytes + m.ApplyBytes + m.WatchWindowBytes + m.Clients.RequestBytes + m.Clients.StreamBytes +
				m.Clients.ResponseBytes + m.Clients.ConnectionBytes
			require.Less(t, int64(m.Clients.ConnectionCount)*idleConnectionBytes, m.Clients.ConnectionBytes)
			require.LessOrEqual(t, sum, m.ProcessBytes)
			require.Less(t, m.ProcessBytes, totalBytes)
			require.GreaterOrEqual(t, m.CacheBytes, int64(16<<20))
		}
	}
	require.EqualValues(t, 4<<30, DivideMemory(8<<30, 0).CacheBytes)
	require.EqualValues(t, 7<<30, DivideMemory(16<<30, 0).CacheBytes)
	require.EqualValues(t, 16<<30, DivideMemory(24<<30, 16<<30).CacheBytes)
}

func TestDescriptorsFitInTheLimit(t *testing.T) {
	for limit := 512; limit <= maxDescriptorLimit; limit *= 2 {
		d := divideDescriptors(limit)
		require.Equal(t, limit, d.ClientCount+d.MonitoringCount+d.PeerCount+d.TableCount+d.BlobFileCount+fixedDescriptorCount)
	}
}

func TestEachAccountLeavesMemoryForTheNext(t *testing.T) {
	clients := newTestClients(100)
	first := &clients.Admit(netip.Addr{}, nil).Requests
	require.InDelta(t, testPoolBytes/3, fillAccount(first), 2<<20)
	require.Equal(t, ownStallTimeout, first.GetStallTimeout())
	for range 40 {
		fillAccount(&clients.Admit(netip.Addr{}, nil).Requests)
	}
	require.LessOrEqual(t, clients.GetStatistics().RequestBytes, int64(testPoolBytes))
	require.Equal(t, contendedStallTimeout, first.GetStallTimeout())

	small := &clients.Admit(netip.Addr{}, nil).Requests
	require.True(t, small.TryCharge(allowanceBytes))
	require.Zero(t, small.GetStallTimeout())
}

func TestManyConnectionsOfOneHostLeaveMemoryToOtherHosts(t *testing.T) {
	clients, noisyHost := newTestClients(1001), netip.MustParseAddr("192.0.2.1")
	var accounts []*Account
	for range 1000 {
		accounts = append(accounts, &clients.Admit(noisyHost, nil).Responses)
		fillAccount(accounts[len(accounts)-1])
	}
	require.True(t, clients.Admit(netip.MustParseAddr("192.0.2.2"), nil).Responses.TryCharge(testPoolBytes/24))
	for _, account := range accounts {
		account.Release(account.heldBytes.Load())
	}
	require.Zero(t, clients.hosts[noisyHost].responseBytes.Load())
}

func TestLargeRequestsLeaveRoomForSmallOnesOfTheirConnection(t *testing.T) {
	account := &newTestClients(1).Admit(netip.Addr{}, nil).Requests
	fillAccount(account)
	for range 1000 {
		require.True(t, account.TryCharge(maxSmallChargeBytes))
	}
	require.False(t, account.TryCharge(2*maxSmallChargeBytes))
}

func TestWaitingReservationShortensStallTimeouts(t *testing.T) {
	clients := newTestClients(2)
	holder, waiter := &clients.Admit(netip.Addr{}, nil).Responses, &clients.Admit(netip.Addr{}, nil).Responses
	holder.Charge(testPoolBytes / 4)
	require.Zero(t, holder.GetStallTimeout())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, waiter.Reserve(ctx, testPoolBytes*7/8), context.Canceled)

	result := make(chan error)
	go func() { result <- waiter.Reserve(t.Context(), testPoolBytes*7/8) }()
	testassert.WaitUntil(t, "the holder must make progress", func() bool { return holder.GetStallTimeout() == contendedStallTimeout })
	holder.Release(testPoolBytes / 4)
	require.NoError(t, <-result)
}

func TestConcurrentReservationsAllFinish(t *testing.T) {
	clients := newTestClients(4)
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		account := &clients.Admit(netip.Addr{}, nil).Responses
		for index := range uint64(8) {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(seed, index))
				for range 2000 {
					byteCount := random.Int64N(testPoolBytes*3/4) >> random.IntN(16)
					if err := account.Reserve(t.Context(), byteCount); err != nil {
						t.Error(err)
					}
					account.Release(byteCount)
				}
			})
		}
	}
	workers.Wait()
	require.Zero(t, clients.GetStatistics().ResponseBytes)
}

func TestEvictionOrder(t *testing.T) {
	clients, hostA, hostB := newTestClients(3), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	var evicted []string
	admit := func(name string, host netip.Addr, callCounts ...int) *Client {
		client := clients.Admit(host, func() { evicted = append(evicted, name) })
		for _, callCount := range callCounts {
			client.SetCallCount(callCount)
		}
		return client
	}
	admit("busy", hostA, 1)
	admit("idle", hostA, 1, 0)
	unused := admit("unused", hostA)
	admit("second", hostA, 1)
	admit("third", hostA, 1)
	require.Nil(t, admit("refused", hostA))
	require.Equal(t, []string{"unused", "idle"}, evicted)
	require.False(t, unused.SetClosers(nil, nil))
	unused.Close()

	admit("other host", hostB, 1, 0)
	require.Nil(t, admit("refused", hostA), "a host with more connections evicts none of another")
	require.Equal(t, []string{"unused", "idle", "busy"}, evicted)
	require.Equal(t, 3, clients.GetStatistics().ConnectionCount)
}
