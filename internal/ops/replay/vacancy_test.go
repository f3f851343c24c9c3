package replay_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// A replica can hold an old record whose date was ahead.
func TestRecordOfServingMemberDoesNotExcuseHole(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, command.DefaultSettings())
	f.appendPuts(3)
	record := registry.Record{
		FormatVersion: 1, ClusterID: f.Identity.ClusterID, Member: registry.Member{ID: 7},
		Progress: registry.Progress{IsReady: true, AppliedPosition: 3}, TailSeenAt: time.Now().Add(time.Minute),
	}
	require.NoError(t, f.bucket.Put(ctx, logformat.FormatKey(5), f.encodeEntryAfter(5, 3)))
	require.NoError(t, f.bucket.Put(ctx, registry.FormatKey(record.ID), testassert.RequireOK(json.Marshal(record))(t)))
	replayed := testassert.RequireOK(f.Open(ctx, t.TempDir(), replay.Point{}))(t)
	defer replayed.Close()
	assert.ErrorAs(t, replayed.AdvancePastHoles(ctx, replay.Point{}), new(*replay.GapError))
}
