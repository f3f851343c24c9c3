package api

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestWritesOfManySlowConnectionsLeaveMemoryToOtherHosts(t *testing.T) {
	const valueBytes = 1 << 20
	f, clients := startFixture(t), budget.NewClients(budget.DivideMemory(512<<20, 0).Clients)
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("large", strings.Repeat("x", valueBytes))))(t)
	for range 150 {
		client := clients.Admit(netip.MustParseAddr("192.0.2.1"), func() {})
		ctx, cancel := context.WithTimeout(budget.WithClient(t.Context(), client), testTimeout)
		t.Cleanup(cancel)
		timer := time.AfterFunc(time.Second, cancel)
		_, err := (&kvService{Server: f.server}).Txn(ctx, commandtest.NewTxn(commandtest.NewPut("marker", "", 0), commandtest.NewRange("large", "")))
		if timer.Stop(); err != nil {
			break
		}
		client.Responses.Charge(valueBytes) // The transport does this for an unsent response.
	}
	require.True(t, clients.Admit(netip.MustParseAddr("192.0.2.2"), func() {}).Responses.TryCharge(chunkBytes))
}

func TestAuthStateIsLimited(t *testing.T) {
	f, limits := startFixture(t), testLimits
	limits.ResponseBytes = 4 << 20
	ctx, service := budget.WithClient(t.Context(), budget.NewClients(limits).Admit(netip.Addr{}, func() {})), &authService{Server: f.server}
	formatName := func(index int) string { return fmt.Sprint(strings.Repeat("x", 1<<20), index) }
	addRole := func(index int) error {
		return getError(service.RoleAdd(metadata.NewIncomingContext(ctx, metadata.Pairs(requestIDKey, fmt.Sprint(index))), &pb.AuthRoleAddRequest{Name: formatName(index)}))
	}
	grantPermission := func(key string, access authpb.Permission_Type) error {
		return getError(service.RoleGrantPermission(ctx, &pb.AuthRoleGrantPermissionRequest{Name: formatName(0), Perm: &authpb.Permission{PermType: access, Key: []byte(key)}}))
	}
	require.NoError(t, addRole(0))
	require.NoError(t, grantPermission("key", authpb.Permission_READWRITE))
	require.NoError(t, addRole(1))
	require.Equal(t, codes.ResourceExhausted, status.Code(addRole(2)))
	require.Equal(t, codes.ResourceExhausted, status.Code(grantPermission("other", authpb.Permission_READ)))
	require.NoError(t, grantPermission("key", authpb.Permission_READ), "replacing a permission takes no memory")
	require.NoError(t, addRole(1), "a retry gets its first response")
	testassert.RequireOK(service.RoleDelete(ctx, &pb.AuthRoleDeleteRequest{Role: formatName(0)}))(t)
	require.NoError(t, addRole(3))
}

func TestDeliveredWriteResponsesDelayNoWrite(t *testing.T) {
	f := startFixture(t)
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("large", strings.Repeat("x", 60<<10))))(t)
	client := budget.NewClients(testLimits).Admit(netip.Addr{}, func() {})
	client.Responses.Charge(testLimits.ResponseBytes / 2) // Its reads hold this.
	for range 100 {
		ctx, cancel := context.WithTimeout(budget.WithClient(t.Context(), client), testTimeout)
		_, err := (&kvService{Server: f.server}).Txn(ctx, commandtest.NewTxn(commandtest.NewPut("marker", "", 0), commandtest.NewRange("large", "")))
		cancel()
		require.NoError(t, err)
	}
}

func TestFirstBurstOfASlowConnectionsWritesLeavesMemoryToOtherHosts(t *testing.T) {
	const valueBytes, writeCount = 1 << 20, 8
	f, limits := startFixture(t), testLimits
	limits.ResponseBytes = writeCount * valueBytes
	clients := budget.NewClients(limits)
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("large", strings.Repeat("x", valueBytes))))(t)
	gatherCtx, endGathering := context.WithTimeout(t.Context(), testTimeout)
	defer endGathering()
	var proposalCount atomic.Int64
	f.server.Stop(t.Context())
	require.NoError(t, f.serveBackend(interceptingBackend{f.backend, func(proposal command.Command) {
		if proposal.Txn != nil && proposalCount.Add(1) == writeCount {
			endGathering()
		}
		<-gatherCtx.Done()
	}}))
	client := clients.Admit(netip.MustParseAddr("192.0.2.1"), func() {})
	var writes sync.WaitGroup
	for range writeCount {
		writes.Go(func() {
			request := commandtest.NewTxn(commandtest.NewPut("marker", "", 0), commandtest.NewRange("large", ""))
			if getError((&kvService{Server: f.server}).Txn(budget.WithClient(t.Context(), client), request)) == nil {
				client.Responses.Charge(valueBytes) // The transport does this for an unsent response.
			}
		})
	}
	writes.Wait()
	assert.True(knownbug.ExpectFailure(t, "4.14"), clients.Admit(netip.MustParseAddr("192.0.2.2"), func() {}).Responses.TryCharge(chunkBytes))
}
