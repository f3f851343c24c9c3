package checkpoint

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

// The link is one FIFO queue, behind which the store takes 20-80 ms.
func TestPacerUsesSpareBandwidthWithoutStandingQueue(t *testing.T) {
	const targetRate, chunkCount = 400e6, 10_000
	for _, linkRate := range []float64{12.5e6, 125e6, 750e6} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(linkRate, "/", seed), func(t *testing.T) {
				simulation := simscheduler.New(seed)
				defer simulation.Close()
				var idleTime time.Duration
				var queueDelays []time.Duration
				require.NoError(t, simulation.Run(func(ctx context.Context) {
					pacer := newLinkPacer(simulation.Process)
					pacer.beginUpload(targetRate)
					assert.NoError(t, scheduler.ForEach(ctx, simulation.Process, chunkCount, maxUploadConcurrency, func(ctx context.Context, _ int) error {
						return pacer.runTransfer(ctx, DefaultChunkSize, func() error {
							now := simulation.Now()
							queueDelays = append(queueDelays, max(idleTime-now, 0))
							idleTime = max(idleTime, now) + computeTransferTime(DefaultChunkSize, linkRate)
							return simulation.Sleep(ctx, idleTime-now+time.Duration(20+simulation.Uint64()%60)*time.Millisecond)
						})
					}))
				}))
				slices.Sort(queueDelays)
				rate := chunkCount * DefaultChunkSize / simulation.Now().Seconds()
				t.Logf("%.0f MB/s, queue delay p99 %v, max %v", rate/1e6, queueDelays[chunkCount*99/100], queueDelays[chunkCount-1])
				assert.Greater(t, rate, min(linkRate/2, 0.85*targetRate))
				assert.Less(t, rate, targetRate)
				assert.Less(t, queueDelays[chunkCount*95/100], maxQueueDelay)
			})
		}
	}
}
