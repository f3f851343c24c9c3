package api

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

// The sizes span the inline read, the budgeted read and several TLS records.
func TestConcurrentCallsOverTLSKeepTheirOwnValues(t *testing.T) {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "server")
	f := startFixture(t, func(c *Config) {
		c.ListenURLs, c.CertFile, c.KeyFile = []string{"https://127.0.0.1:0"}, server.CertificateFile, server.KeyFile
	})
	f.tlsConfig = authority.NewClientConfig(nil)
	kv := pb.NewKVClient(f.dial())
	var calls errgroup.Group
	for index := range 42 {
		calls.Go(func() error {
			key, value := fmt.Append(nil, "key", index), bytes.Repeat([]byte{byte(index)}, 1<<(index%21))
			if _, err := kv.Put(t.Context(), &pb.PutRequest{Key: key, Value: value}); err != nil {
				return err
			}
			response, err := kv.Range(t.Context(), &pb.RangeRequest{Key: key})
			if err == nil && (len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, value)) {
				err = fmt.Errorf("the value of %s differs", key)
			}
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.Zero(t, f.countCallsInFlight())
}

// stalledBackend commits no proposal and, like a replica, ends a wait with the context's error.
type stalledBackend struct{ *localBackend }

func (b stalledBackend) StartProposal(command.Command) (replica.Pending, int, error) {
	b.waitingCount.Add(1)
	return &localPending{func(ctx context.Context) (state.Result, error) {
		<-ctx.Done()
		return state.Result{}, ctx.Err()
	}}, 0, nil
}

// Stop ends the waits before it has closed every connection, so a client can receive their result.
func TestClientDoesNotRepeatAbortedWrite(t *testing.T) {
	f := startFixture(t)
	f.server.Stop(t.Context())
	server, err := f.listener.Serve(Generation{Backend: stalledBackend{f.backend}, Hub: f.backend.hub})
	require.NoError(t, err)
	defer server.Stop(t.Context())
	client := f.newClient("", "")
	result := runAsync(func() error { return getError(client.Put(t.Context(), "key", "value")) })
	f.backend.waitUntilBlocked(t, 1)

	server.abort()
	err = <-result
	require.EqualValues(t, 1, f.backend.waitingCount.Load(), "number of proposals")
	require.ErrorIs(t, err, rpctypes.ErrStopped)
}
