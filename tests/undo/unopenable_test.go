package undo_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// makeCheckpointUnopenable flips a bit of the database's MANIFEST file, and updates the checksums to match.
func (f *fixture) makeCheckpointUnopenable(id uint64) {
	t, ctx, prefix := f.t, f.t.Context(), fmt.Sprintf("checkpoints/data/%020d/", id)
	chunkKey := testassert.RequireOK(f.bucket.List(ctx, prefix+"MANIFEST-", 1))(t)[0].Key
	chunk := testassert.RequireOK(f.bucket.Get(ctx, chunkKey))(t)
	oldChecksum := fmt.Sprint(xxhash.Sum64(chunk))
	chunk[20] ^= 1
	require.NoError(t, f.bucket.Put(ctx, chunkKey, chunk))
	var envelope map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(testassert.RequireOK(f.bucket.Get(ctx, prefix+"manifest.json"))(t), &envelope))
	envelope["manifest"] = []byte(strings.Replace(string(envelope["manifest"]), oldChecksum, fmt.Sprint(xxhash.Sum64(chunk)), 1))
	envelope["checksum"] = fmt.Append(nil, xxhash.Sum64(envelope["manifest"]))
	require.NoError(t, f.bucket.Put(ctx, prefix+"manifest.json", testassert.RequireOK(json.Marshal(envelope))(t)))
}

func TestVerifyAndRestoreSkipCheckpointThatDoesNotOpen(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.putKey("/routes/a", "1")
	f.retainCheckpoints(2)
	revision := f.putKey("/routes/b", "2")
	f.Members[0].Stop()
	id := slices.Max(testassert.RequireOK(f.openSource().Repository.ListVerified(t.Context()))(t))
	f.makeCheckpointUnopenable(id)

	output, err := runCommand(t, f.Store, "verify")
	assert.Error(t, err)
	assert.Contains(t, output, fmt.Sprintf("checkpoint %d does not open", id))
	assert.Contains(t, output, fmt.Sprintf("revision %d ", revision))
	assert.Equal(t, map[string]string{"/routes/a": "1", "/routes/b": "2"}, startRestored(t, f.Store).readValues("/routes"))
}
