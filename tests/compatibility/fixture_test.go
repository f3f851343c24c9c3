// Package compatibility_test opens what earlier releases stored. Each directory
// in testdata is one release's fixture, and is never modified or removed.
package compatibility_test

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// The files of a fixture. The data directory is older than the end of the bucket's
// log, and the backup has the same contents as the bucket.
const (
	bucketName        = "bucket.zip"
	dataDirectoryName = "data-directory.zip"
	backupName        = "snapshot.backup"
	expectedName      = "expected.json"
)

const rootPassword = "root-password"

// fixture is the content of expectedName.
type fixture struct {
	// Position is the last one in the log, with the state hash and log time there.
	Position uint64
	Hash     uint64 `json:",string"`
	LogTime  time.Time
	Contents contents
	History  history
	// Passwords is by user name.
	Passwords map[string]string
	Requests  []request
	// InterruptedCheckpointID, unless 0, is an upload from the data directory that has a progress record.
	InterruptedCheckpointID uint64

	directory string
}

// request is a Put of an empty value with a request ID.
type request struct {
	ID, Key  string
	IsUUIDv7 bool
	Revision int64
}

// forEachFixture runs test in parallel on every fixture.
func forEachFixture(t *testing.T, test func(t *testing.T, f fixture)) {
	t.Parallel()
	entries := testassert.RequireOK(os.ReadDir("testdata"))(t)
	require.NotEmpty(t, entries)
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			f := fixture{directory: testassert.RequireOK(filepath.Abs(filepath.Join("testdata", entry.Name())))(t)}
			require.NoError(t, json.Unmarshal(testassert.RequireOK(os.ReadFile(f.getPath(expectedName)))(t), &f))
			test(t, f)
		})
	}
}

func (f fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f fixture) openArchive(t *testing.T, name string) fs.FS {
	archive := testassert.RequireOK(zip.OpenReader(f.getPath(name)))(t)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	return archive
}

// extractDataDirectory returns the path of a copy of the data directory.
func (f fixture) extractDataDirectory(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, f.openArchive(t, dataDirectoryName)))
	return directory
}

func newStoreProxy(t *testing.T, server *teststore.Server) *httputil.ReverseProxy {
	proxy := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(server.Endpoint))(t))
	// Members cancel requests routinely, which the default handler would log.
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	return proxy
}

// startStore returns an empty store whose clock starts at age after the fixture's
// last entry. Members take the time from the store, so today's date has no effect.
func (f fixture) startStore(t *testing.T, age time.Duration) *teststore.Server {
	server := teststore.Start(t, teststore.Devstore)
	server.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = time.Until(f.LogTime.Add(age)) })
	return server
}

// loadBucket is startStore with the fixture's objects.
func (f fixture) loadBucket(t *testing.T, age time.Duration) *teststore.Server {
	server, objects := f.startStore(t, age), f.openArchive(t, bucketName)
	store := server.Open(t, devcluster.StoreURL)
	require.NoError(t, fs.WalkDir(objects, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return store.Put(t.Context(), key, testassert.RequireOK(fs.ReadFile(objects, key))(t))
	}))
	return server
}
