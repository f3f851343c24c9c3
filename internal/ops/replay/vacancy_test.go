package replay_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestHoleAtTailOfServingMemberIsAccepted(t *testing.T) {
	t.Parallel()
	for name, disqualifyRecord := range map[string]func(*fixture, *registry.Record){
		"accepted":               nil,
		"earlier tail":           func(_ *fixture, record *registry.Record) { record.TailSeenAt = record.TailSeenAt.Add(-time.Hour) },
		"lower position":         func(_ *fixture, record *registry.Record) { record.AppliedPosition-- },
		"replica's clock behind": func(f *fixture, record *registry.Record) { f.now = record.TailSeenAt.Add(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, f := t.Context(), newFixture(t, command.DefaultSettings())
			f.appendPuts(3)
			record := registry.Record{
				FormatVersion: 1, ClusterID: f.Identity.ClusterID, Member: registry.Member{ID: 7},
				Progress: registry.Progress{IsReady: true, AppliedPosition: 3}, TailSeenAt: time.Now().Add(time.Minute),
			}
			if disqualifyRecord != nil {
				disqualifyRecord(f, &record)
			}
			require.NoError(t, f.bucket.Put(ctx, log.FormatKey(5), f.encodeEntryAfter(5, 3)))
			require.NoError(t, f.bucket.Put(ctx, registry.FormatKey(record.ID), testassert.RequireOK(json.Marshal(record))(t)))
			replayed := testassert.RequireOK(f.Open(ctx, t.TempDir(), replay.Point{}))(t)
			defer replayed.Close()
			if err := replayed.AdvancePastHoles(ctx, replay.Point{}); disqualifyRecord == nil {
				assert.NoError(t, err)
			} else {
				assert.ErrorAs(t, err, new(*replay.GapError))
			}
		})
	}
}
