package transport

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func startLimitedFixture(t *testing.T, poolBytes int64) (*fixture, *budget.Clients) {
	t.Parallel()
	clients := budget.NewClients(budget.ClientLimits{RequestBytes: poolBytes, StreamBytes: poolBytes, ResponseBytes: poolBytes, ConnectionCount: 10})
	return startFixture(t, func(config *Config) { config.TakeClient = admitInto(clients) }), clients
}

func TestCallRetainsOnlyFewValuesOfKnownKeys(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	c.check(c.startCall(1, heldPath, "", "other-bin", strings.Repeat(",", 4000), "token", "secret"))
	call := <-f.held
	call.Finish(new([]byte), nil)
	require.Equal(t, []metadataField{{"token", "secret"}}, call.metadata)
	c.expect("HEADERS", "DATA 5", "status 0")

	c.check(c.openStream(3, asyncPath, "echo-bin", strings.Repeat(",", 4000)))
	c.expect("status 8", "RST_STREAM NO_ERROR")
	c.check(c.openStream(5, asyncPath, slices.Repeat([]string{"token", "a"}, maxMetadataValues+1)...))
	c.expect("status 8", "RST_STREAM NO_ERROR")
}

func TestRequestIsChargedUntilItsHandlerFinishes(t *testing.T) {
	f, clients := startLimitedFixture(t, 1<<20)
	conn, request := f.dial(), make([]byte, 200<<10)
	result := make(chan error)
	go func() { result <- conn.Invoke(t.Context(), heldPath, &request, new([]byte)) }()
	call := <-f.held
	require.ErrorContains(t, conn.Invoke(t.Context(), asyncPath, &request, new([]byte)), "no memory")
	require.NoError(t, f.dial().Invoke(t.Context(), asyncPath, &request, new([]byte)))
	call.Finish(new([]byte), nil)
	require.NoError(t, <-result)
	require.NoError(t, conn.Invoke(t.Context(), asyncPath, &request, new([]byte)))
	testassert.WaitUntil(t, "all memory is released", func() bool { return clients.GetStatistics() == budget.Statistics{ConnectionCount: 2} })
}

func TestStalledCallsAreResetOnlyUnderContention(t *testing.T) {
	f, clients := startLimitedFixture(t, 1<<20)
	c := f.dialRaw(http2.Setting{ID: http2.SettingInitialWindowSize})
	respond := func(id uint32, byteCount int) {
		c.check(c.startCall(id, heldPath, ""))
		(<-f.held).Finish(new(make([]byte, byteCount)), nil)
		c.expect("HEADERS")
	}
	respond(1, 100<<10)
	time.Sleep(3 * time.Second)
	c.expectIdle()
	respond(3, 600<<10)
	c.expect("RST_STREAM INTERNAL_ERROR", "RST_STREAM INTERNAL_ERROR")
	require.Zero(t, clients.GetStatistics().ResponseBytes)
}
