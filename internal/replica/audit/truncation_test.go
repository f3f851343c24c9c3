package audit

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// The state is at position 2, and the member has applied checksums 11, 12 and 13 at positions 1 to 3.
func TestVerdictOnTruncatedState(t *testing.T) {
	for name, test := range map[string]struct {
		retiredChecksums []uint32
		expected         datadir.Verdict
	}{
		"all match":               {[]uint32{0, 11, 12, 13}, datadir.Confirmed},
		"its position matches":    {[]uint32{0, 0, 12, 0}, datadir.Confirmed},
		"an earlier one matches":  {[]uint32{0, 11, 0, 0}, datadir.Unconfirmed},
		"no checksums":            {[]uint32{0, 0, 0, 0}, datadir.Unconfirmed},
		"an earlier one differs":  {[]uint32{0, 99, 0, 0}, datadir.Diverged},
		"unflushed entry differs": {[]uint32{0, 11, 12, 99}, datadir.Diverged},
	} {
		t.Run(name, func(t *testing.T) {
			simulation := simscheduler.New(1)
			defer simulation.Close()
			require.NoError(t, simulation.Run(func(ctx context.Context) {
				bucket := simstore.NewBucket(simulation)
				bucket.Set(logstore.FormatRetirementKey(0), logformat.EncodeRetirementRecord(test.retiredChecksums))
				client := bucket.NewClient(simulation)
				store := retry.Store{Scheduler: simulation, Store: client, Clock: client, Logger: slog.New(slog.DiscardHandler), Timeout: time.Second}
				directory := testassert.RequireOK(datadir.Lock(vfs.NewMem(), "data"))(t)
				auditor := NewAuditor(Config{
					Scheduler: simulation, LogStore: logstore.New(store, cluster.Identity{ClusterID: 1, SegmentSize: 4}),
					Applied: testassert.RequireOK(directory.LoadAppliedEntries(1))(t),
				})
				require.NoError(t, auditor.RecordEntries([]logformat.Entry{{Position: 1, Checksum: 11}, {Position: 2, Checksum: 12}, {Position: 3, Checksum: 13}}))
				require.Equal(t, test.expected, testassert.RequireOK(auditor.ClassifyTruncatedState(ctx, 2))(t))
			}))
		})
	}
}
