package backends_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// contract is one check's own prefix on a shared server.
type contract struct {
	server   *teststore.Server
	storeURL string
	store    objectstore.Backend
}

func TestContract(t *testing.T) {
	checks := map[string]func(contract, *testing.T){
		"PutAndGet":      contract.checkPutAndGet,
		"GetRange":       contract.checkGetRange,
		"GetPrefix":      contract.checkGetPrefix,
		"Create":         contract.checkCreate,
		"CreateRace":     contract.checkCreateRace,
		"ListAndDelete":  contract.checkListAndDelete,
		"PrefixIsolated": contract.checkPrefixIsolation,
		"MissingBucket":  contract.checkMissingBucket,
		"CorruptUpload":  contract.checkCorruptUpload,
		"SelfTest":       contract.checkSelfTest,
		"Time":           contract.checkTime,
	}
	for _, kind := range teststore.Kinds {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			server := teststore.Start(t, kind)
			for name, check := range checks {
				t.Run(name, func(t *testing.T) {
					storeURL := devcluster.StoreURL + "/" + name
					check(contract{server, storeURL, server.Open(t, storeURL)}, t)
				})
			}
		})
	}
}

func generateBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.Read(body)
	return body
}

func (c contract) requireBody(t *testing.T, key string, expected []byte) {
	t.Helper()
	body, err := c.store.Get(t.Context(), key)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, body), "body of %s differs", key)
}

func (c contract) requireVacant(t *testing.T, key string) {
	t.Helper()
	_, err := c.store.Get(t.Context(), key)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

func (c contract) listKeys(t *testing.T, prefix string, limit int) (keys []string) {
	t.Helper()
	objects, err := c.store.List(t.Context(), prefix, limit)
	require.NoError(t, err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func (c contract) checkPutAndGet(t *testing.T) {
	for _, key := range []string{"a/b", "with space+plus&<xml>%2F?é"} {
		c.requireVacant(t, key)
		for _, size := range []int{1, 5 << 20, 0, 1000} {
			body := generateBody(size)
			require.NoError(t, c.store.Put(t.Context(), key, body))
			c.requireBody(t, key, body)
			objects, err := c.store.List(t.Context(), key, 0)
			require.NoError(t, err)
			require.Len(t, objects, 1)
			assert.Equal(t, key, objects[0].Key)
			assert.Equal(t, int64(size), objects[0].Size)
			assert.WithinDuration(t, time.Now(), objects[0].LastModified, time.Hour/4)
		}
	}
}

func (c contract) checkGetRange(t *testing.T) {
	body := generateBody(1000)
	require.NoError(t, c.store.Put(t.Context(), "key", body))
	for _, bounds := range [][2]int{{0, 1000}, {0, 1}, {999, 1000}, {100, 600}, {5, 5}} {
		buffer := make([]byte, bounds[1]-bounds[0])
		require.NoError(t, c.store.GetRange(t.Context(), "key", int64(bounds[0]), buffer))
		assert.Equal(t, body[bounds[0]:bounds[1]], buffer)
	}
	assert.Error(t, c.store.GetRange(t.Context(), "key", 991, make([]byte, 10)))
	assert.Error(t, c.store.GetRange(t.Context(), "key", 1000, make([]byte, 10)))
	assert.ErrorIs(t, c.store.GetRange(t.Context(), "missing", 0, make([]byte, 10)), objectstore.ErrNotFound)
}

func (c contract) checkGetPrefix(t *testing.T) {
	for _, size := range []int{0, 1, 75, 1000} {
		body := generateBody(size)
		require.NoError(t, c.store.Put(t.Context(), "key", body))
		prefix, err := c.store.GetPrefix(t.Context(), "key", 75)
		require.NoError(t, err)
		assert.Equal(t, string(body[:min(size, 75)]), string(prefix))
	}
	_, err := c.store.GetPrefix(t.Context(), "missing", 75)
	assert.ErrorIs(t, err, objectstore.ErrNotFound)
}

func (c contract) checkCreate(t *testing.T) {
	require.NoError(t, c.store.Create(t.Context(), "key", []byte("first")))
	require.ErrorIs(t, c.store.Create(t.Context(), "key", []byte("second")), objectstore.ErrExists)
	c.requireBody(t, "key", []byte("first"))

	require.NoError(t, c.store.Put(t.Context(), "key", nil))
	require.ErrorIs(t, c.store.Create(t.Context(), "key", []byte("third")), objectstore.ErrExists, "a tombstone occupies its key")

	require.NoError(t, c.store.Delete(t.Context(), "key"))
	require.NoError(t, c.store.Delete(t.Context(), "key"))
	c.requireVacant(t, "key")
	require.NoError(t, c.store.Create(t.Context(), "key", []byte("fourth")))
}

func (c contract) checkCreateRace(t *testing.T) {
	for round := range 50 {
		key := strconv.Itoa(round)
		var errs [7]error
		var racers sync.WaitGroup
		for racer := range errs {
			racers.Go(func() { errs[racer] = c.store.Create(t.Context(), key, []byte{byte(racer)}) })
		}
		racers.Wait()
		winner := slices.Index(errs[:], nil)
		require.NotEqual(t, -1, winner)
		for racer, err := range errs {
			require.True(t, racer == winner || errors.Is(err, objectstore.ErrExists), "racer %d: %v", racer, err)
		}
		c.requireBody(t, key, []byte{byte(winner)})
	}
}

func (c contract) checkListAndDelete(t *testing.T) {
	var keys []string
	var group errgroup.Group
	group.SetLimit(8)
	for index := range 1100 {
		key := fmt.Sprintf("log/%04d", index)
		keys = append(keys, key)
		group.Go(func() error { return c.store.Put(t.Context(), key, nil) })
	}
	require.NoError(t, group.Wait())
	require.NoError(t, c.store.Put(t.Context(), "other", nil))

	assert.Equal(t, keys, c.listKeys(t, "log/", 0))
	assert.Equal(t, keys[:1], c.listKeys(t, "log/", 1))
	assert.Equal(t, keys[:1050], c.listKeys(t, "log/", 1050))
	assert.Equal(t, keys[10:20], c.listKeys(t, "log/001", 100))
	assert.Empty(t, c.listKeys(t, "missing/", 0))

	require.NoError(t, c.store.Delete(t.Context()))
	require.NoError(t, c.store.Delete(t.Context(), slices.Concat(keys[1:], []string{"missing"})...))
	assert.Equal(t, []string{keys[0], "other"}, c.listKeys(t, "", 0))
}

func (c contract) checkPrefixIsolation(t *testing.T) {
	require.NoError(t, c.server.Open(t, c.storeURL+"-sibling").Put(t.Context(), "key", nil))
	c.requireVacant(t, "key")
	assert.Empty(t, c.listKeys(t, "", 0))
}

func (c contract) checkMissingBucket(t *testing.T) {
	store := c.server.Open(t, "s3://missing/prefix")
	_, getErr := store.Get(t.Context(), "key")
	_, listErr := store.List(t.Context(), "", 0)
	for _, err := range []error{getErr, listErr, store.Create(t.Context(), "key", nil)} {
		assert.ErrorIs(t, err, objectstore.ErrNoBucket)
		assert.NotErrorIs(t, err, objectstore.ErrNotFound)
	}
	require.NoError(t, c.server.Open(t, "s3://created").CreateBucket(t.Context()))
	require.NoError(t, c.server.Open(t, "s3://created").Put(t.Context(), "key", nil))
}

func (c contract) checkCorruptUpload(t *testing.T) {
	target, err := url.Parse(c.server.Endpoint)
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Host = request.In.Host // It is signed.
		request.Out.Body = io.NopCloser(bytes.NewReader(make([]byte, request.In.ContentLength)))
	}})
	defer proxy.Close()
	store, err := devcluster.OpenStore(t.Context(), proxy.URL, c.storeURL, devcluster.AccessKey)
	require.NoError(t, err)
	require.ErrorContains(t, store.Create(t.Context(), "key", []byte("nonzero")), "BadDigest")
	c.requireVacant(t, "key")
}

func (c contract) checkSelfTest(t *testing.T) {
	require.NoError(t, selftest.Run(t.Context(), c.store))
	assert.Empty(t, c.listKeys(t, "", 0))
}

func (c contract) checkTime(t *testing.T) {
	assert.True(t, c.store.EstimateTime().IsZero())
	c.requireVacant(t, "key")
	assert.WithinDuration(t, time.Now(), c.store.EstimateTime(), time.Minute)
}
