//go:build clients

package clients_test

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestConsoleInChromium(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{})
	enableAuth(t, cluster.NewClient())
	app := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints()[:1], Username: "app", Password: password})
	for index := range 150 {
		testassert.RequireOK(app.Put(ctx, fmt.Sprintf("/app/many/%03d", index), "value"))(t)
	}
	testassert.RequireOK(app.Put(ctx, "/app/routes/\xff", "\x00\xfe"))(t)
	for _, value := range []string{"2", "<script>alert(1)</script>"} {
		testassert.RequireOK(app.Put(ctx, "/app/routes/<img src=x>\u202e", "a: 1\nb: "+value+"\nc: 3"))(t)
	}
	for range 2 {
		lease := testassert.RequireOK(app.Grant(ctx, 3600))(t).ID
		testassert.RequireOK(app.Put(ctx, fmt.Sprintf("/app/lock/%x", lease), "", clientv3.WithLease(lease)))(t)
	}
	require.True(t, (<-app.Watch(ctx, "/app/routes/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())).Created)
	cluster.Members[2].Kill()

	_, err := runProgram(ctx, "env", "ENDPOINT="+cluster.Endpoints()[0], "PASSWORD="+password, "CHROMIUM="+testassert.RequireOK(exec.LookPath("chromium"))(t),
		fmt.Sprint("MEMBER_PID=", cluster.Members[0].PID()), "node", "--test", "console/console.test.js")
	require.NoError(t, err)
}
