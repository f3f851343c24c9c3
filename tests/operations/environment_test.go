package operations_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestServicesOutliveTheReaderOfTheirLog(t *testing.T) {
	t.Parallel()
	for name, breakPipe := range map[string]func(reader, writer *os.File){
		"closed": func(reader, _ *os.File) { reader.Close() },
		"full": func(_, writer *os.File) {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			_, err := writer.Write(make([]byte, 16<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			breakPipe(reader, writer)
			memberURL, proxyURL := "http://"+teststore.ReserveAddress(t), "http://"+teststore.ReserveAddress(t)
			var services []*exec.Cmd
			for _, arguments := range [][]string{
				{"proxy", "--endpoints", memberURL, "--listen-client-urls", proxyURL},
				{"serve", "--store", devcluster.StoreURL, "--s3-endpoint", c.Store.Endpoint, "--data-dir", "data", "--memory-mib", "1024", "--listen-client-urls", memberURL},
			} {
				service := testcluster.NewCommand(t, testTimeout, arguments...)
				service.Stderr = writer
				require.NoError(t, service.Start())
				services = append(services, service)
			}
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{proxyURL}})
			testassert.WaitUntil(t, "a put succeeds", func() bool {
				_, err := client.Put(ctx, "key", "value")
				return err == nil
			})
			for _, service := range services {
				require.NoError(t, service.Process.Signal(syscall.SIGTERM))
				require.NoError(t, service.Wait())
			}
		})
	}
}

func TestStatusAndMemberListAreUsableByEtcdctl(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--advertise-client-urls", "http://0.0.0.0:1,http://[::]:2,http://other.invalid:3"}})
	client, host := c.NewClient(), testassert.RequireOK(os.Hostname())(t)
	require.Positive(t, testassert.RequireOK(client.Status(t.Context(), c.Endpoints()[0]))(t).DbSize, "etcdctl divides by it")
	urls := testassert.RequireOK(client.MemberList(t.Context()))(t).Members[0].ClientURLs
	require.Equal(t, "http://"+net.JoinHostPort(host, "1")+",http://"+net.JoinHostPort(host, "2")+",http://other.invalid:3", strings.Join(urls, ","))
}
