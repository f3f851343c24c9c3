package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// The benchmarks run the client and the development store in one process.

func BenchmarkCreateSmall(b *testing.B) {
	for _, isDurable := range []bool{true, false} {
		b.Run(fmt.Sprintf("fsync=%t", isDurable), func(b *testing.B) {
			server, err := devstore.Start(devstore.Options{
				Directory: b.TempDir(), Address: "127.0.0.1:0", Buckets: []string{devcluster.Bucket}, DisableSync: !isDurable,
			})
			require.NoError(b, err)
			defer server.Close()
			store := (&teststore.Server{Endpoint: server.Endpoint()}).Open(b, devcluster.StoreURL)
			body := make([]byte, 1<<10)
			var position atomic.Int64
			b.SetParallelism(8)
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					assert.NoError(b, store.Create(b.Context(), strconv.FormatInt(position.Add(1), 10), body))
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "PUT/s")
		})
	}
}

func BenchmarkTransferLarge(b *testing.B) {
	store := teststore.Start(b, teststore.Devstore).Open(b, devcluster.StoreURL)
	body := make([]byte, 16<<20)
	require.NoError(b, store.Put(b.Context(), "key", body))
	for name, transfer := range map[string]func() error{
		"Put":      func() error { return store.Put(b.Context(), "key", body) },
		"GetRange": func() error { return store.GetRange(b.Context(), "key", 0, body) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				require.NoError(b, transfer())
			}
		})
	}
}

// BenchmarkLogRequest starts a goroutine for each request, as the log does. The
// figures include a minimal HTTP server.
func BenchmarkLogRequest(b *testing.B) {
	body := make([]byte, 100<<10)
	store := openStoreWithHandler(b, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPut:
			_, _ = io.Copy(io.Discard, request.Body)
		case path.Base(request.URL.Path) == "vacant":
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, formatErrorBody("NoSuchKey"))
		default:
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
			_, _ = writer.Write(body)
		}
	})
	getObject := func(key string) error { _, err := store.Get(b.Context(), key); return err }
	for _, testCase := range []struct {
		name        string
		sendRequest func() error
		expected    error
	}{
		{"PUT", func() error { return store.Create(b.Context(), "key", body) }, nil},
		{"GET", func() error { return getObject("key") }, nil},
		{"GET-404", func() error { return getObject("vacant") }, objectstore.ErrNotFound},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			b.ReportAllocs()
			result := make(chan error)
			for b.Loop() {
				go func() { result <- testCase.sendRequest() }()
				require.ErrorIs(b, <-result, testCase.expected)
			}
		})
	}
}
