package etcd_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestImportNoticesWriteUntilItsActivation(t *testing.T) {
	t.Parallel()
	for objectName, expected := range map[string]string{"/checkpoints/": "the source accepted writes", "/cluster.json": "the cluster is active, but may lack a change"} {
		source := startEtcd(t)
		etcd := connectAs(t, "", source)
		testassert.RequireOK(etcd.Put(t.Context(), "key", "value"))(t)
		forwarder := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(teststore.Start(t, teststore.Devstore).Endpoint))(t))
		var once sync.Once
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut && strings.Contains(request.URL.Path, objectName) {
				once.Do(func() {
					_, err := etcd.Put(t.Context(), "late", "")
					assert.NoError(t, err)
				})
			}
			forwarder.ServeHTTP(writer, request)
		}))
		t.Cleanup(gateway.Close)
		output, err := testcluster.NewCommand(t, 2*requestTimeout, "import", "--endpoints", source, "--store", devcluster.StoreURL, "--s3-endpoint", gateway.URL).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), expected)
	}
}
