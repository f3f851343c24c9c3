package undo_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestClosedOutputPipeLeavesNoTemporaryFiles(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.putKey("key", "value")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	command := testcluster.NewCommand(t, commandTimeout, "history", "key", "--store", devcluster.StoreURL, "--s3-endpoint", f.Store.Endpoint)
	command.Stdout = writer
	require.Error(t, command.Run())
	assert.Empty(t, testassert.RequireOK(os.ReadDir(command.Dir))(t))
}

// droppingStore lets the cluster drop a checkpoint after the download of one of its large chunks, and before that of its last file.
type droppingStore struct {
	objectstore.Store
	fixture *fixture
	mutex   sync.Mutex
	isDue   bool
}

func (s *droppingStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	dataPrefix, _, isLast := strings.Cut(key, "/OPTIONS-")
	if isLast {
		time.Sleep(200 * time.Millisecond) // The files are downloaded in parallel.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDue = s.isDue || len(buffer) > 512<<10; s.isDue && isLast {
		s.isDue = false
		s.fixture.writeUntil("the checkpoint is dropped", func() bool {
			return s.fixture.countObjects(key)+s.fixture.countObjects(strings.Replace(dataPrefix, "data", "verified", 1)) == 0
		})
	}
	return s.Store.GetRange(ctx, key, offset, buffer)
}

func TestVerifyOutlastsCheckpointsThatAreDroppedDuringDownload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--checkpoint-interval", "300ms"}})
	f.requireOutput("settings", f.formatEndpointsFlag(), "--recovery-window", "0s")
	value := make([]byte, 1<<20)
	testassert.RequireOK(rand.Read(value))(t)
	f.putKey("large", string(value))
	f.writeUntil("two checkpoints exist", func() bool { return f.countObjects("checkpoints/verified/") >= 2 })
	source := testassert.RequireOK(replay.OpenSource(t.Context(), &droppingStore{Store: f.bucket, fixture: f}, f.bucket, mirror.Options{}, slog.New(slog.DiscardHandler)))(t)
	assert.True(t, testassert.RequireOK((&inspect.Bucket{Source: source}).Verify(t.Context(), t.TempDir()))(t).IsWhole)
}
