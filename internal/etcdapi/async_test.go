package etcdapi

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testcert"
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
	require.Zero(t, f.server.admission.count.Load())
}
