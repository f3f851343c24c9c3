package api

import (
	"context"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestWritesThatReturnValuesWaitForTheirConnectionsShare(t *testing.T) {
	f, clients := startFixture(t), budget.NewClients(testLimits)
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("large", strings.Repeat("x", 1<<20))))(t)
	client, kv := clients.Admit(netip.Addr{}, func() {}), &kvService{Server: f.server}
	sendTxn := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(budget.WithClient(t.Context(), client), timeout)
		t.Cleanup(cancel) // The response stays unsent.
		return getError(kv.Txn(ctx, commandtest.NewTxn(commandtest.NewPut("marker", "", 0), commandtest.NewRange("large", ""))))
	}
	unsentBytes := testLimits.ResponseBytes / 2
	client.Responses.Charge(unsentBytes)
	for range testLimits.ResponseBytes / 8 >> 20 {
		require.NoError(t, sendTxn(testTimeout), "reads alone delay no write")
	}
	revision := f.backend.machine.Revision()
	require.Error(t, sendTxn(time.Second))
	require.Equal(t, revision, f.backend.machine.Revision())
	testassert.RequireOK(kv.Put(budget.WithClient(t.Context(), client), commandtest.NewPut("marker", "", 0)))(t)

	result := runAsync(func() error { return sendTxn(testTimeout) })
	time.AfterFunc(100*time.Millisecond, func() { client.Responses.Release(unsentBytes) })
	require.NoError(t, <-result)
	waitUntil(t, func() bool { return clients.GetStatistics().ResponseBytes == 0 })
}
