package operations_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestStartupErrorsNameCauseAndFix(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	running, stopped := c.Members[0], c.Members[1]
	testassert.RequireOK(stopped.NewClient().Put(t.Context(), "key", ""))(t)
	stopped.Stop()
	requireSuccess(t, c.Store, "init", "--store", "s3://tailrace/other")
	denyingStore := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	}))
	defer denyingStore.Close()
	occupied := testassert.RequireOK(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer occupied.Close()
	regularFile := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(regularFile, nil, 0o600))

	for _, test := range []struct {
		flags      []string
		cause, fix string
	}{
		{[]string{"--store", "s3://missing/prefix"}, "bucket does not exist", "create it, or correct --store"},
		{[]string{"--s3-endpoint", denyingStore.URL}, "access denied", "s3:GetObject"},
		{[]string{"--store", "s3://tailrace/typo"}, "not initialised", "run `tailrace init`"},
		{[]string{"--store", "s3://tailrace/other", "--data-dir", stopped.DataDirectory}, "belongs to another cluster", "correct --store, or choose an empty --data-dir"},
		{[]string{"--listen-client-urls", running.Endpoint()}, "address already in use", "choose another"},
		{[]string{"--listen-peer-urls", "https://" + occupied.Addr().String()}, "address already in use", "choose another"},
		{[]string{"--data-dir", running.DataDirectory, "--name", running.Name}, "lock data directory", "stop the member that uses it"},
		{[]string{"--data-dir", regularFile}, "not a directory", "--data-dir"},
	} {
		arguments := []string{"serve", "--data-dir", "data", "--listen-client-urls", "http://127.0.0.1:0"}
		output := requireFailure(t, c.Store, append(arguments, test.flags...)...)
		assert.Contains(t, output, test.cause)
		assert.Contains(t, output, test.fix)
	}

	// A start that fails must neither add a member nor replace the record of a running one.
	members := readStatus(t, c.Store).Members
	require.Len(t, members, 2)
	assert.Equal(t, []string{running.Endpoint()}, members[0].ClientURLs)
	assert.NotEqual(t, "stopped", members[0].State)
}
