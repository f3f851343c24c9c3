package checkpoint

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

func TestFrequentInterruptionsDoNotPreventCheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		uptime    time.Duration
		isWiped   bool
		fileCount int
	}{
		"restarts before the first report": {uptime: 1200 * time.Millisecond, fileCount: 50},
		"restarts during the local reads":  {uptime: 3 * time.Second, fileCount: largeFileCount},
		"wipes":                            {uptime: 20 * time.Second, fileCount: largeFileCount, isWiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 1, func(ctx context.Context, cluster *testCluster) {
				author := cluster.members[0]
				for range test.fileCount {
					cluster.addFile()
				}
				cluster.bucket.Set(logformat.FormatKey(1), []byte("entry"))
				for len(cluster.catalog.Verified) == 0 {
					require.Less(t, cluster.simulation.Now(), 6*time.Minute, "time without a checkpoint")
					cluster.sleepFor(ctx, test.uptime)
					if cluster.catalog.Pending.IsPublished {
						continue // The harness verifies only at its next poll, and keeps no hash across a restart.
					}
					author.process.Kill()
					author.isDatabaseNew = test.isWiped
					cluster.startMember(ctx, author)
				}
				require.NoError(t, cluster.restoreCheckpoint(ctx, cluster.catalog.Verified[0]))
			})
		})
	}
}
