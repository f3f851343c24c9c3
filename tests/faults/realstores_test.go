//go:build clients

package faults

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

var pauseStore = fault{"pause the store", func(f *fixture, _ *member, _ []*member) {
	require.NoError(f.t, f.Store.Process.Signal(syscall.SIGSTOP))
	time.Sleep(2 * drawFaultDuration())
	require.NoError(f.t, f.Store.Process.Signal(syscall.SIGCONT))
}}

func TestFaultsOnRealStores(t *testing.T) {
	for _, kind := range []teststore.Kind{teststore.MinIO, teststore.SeaweedFS, teststore.Azurite, teststore.FakeGCS} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			options := testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, Store: kind}
			f := startFixtureWith(t, options, 150, historycheck.Keys, historycheck.Locks)
			for _, fault := range append(selectFaults(t, "kill a member", "pause all members but one", "wipe all members",
				"pause a member across a truncation", "cut all peer links"), pauseStore) {
				f.runFault(fault)
			}
			// The load ends first, because it leaves an emulator no capacity.
			f.checkHistory()
			command := testcluster.NewCommand(t, waitTimeout, "check-store", "--assume-durable-store", "--rounds", "20")
			command.Args = append(command.Args, devcluster.ListStoreFlags(f.StoreURL(), f.Store.Endpoint)...)
			command.Env = append(command.Env, f.Store.Environment...)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			t.Logf("\n%s", output)
		})
	}
}
