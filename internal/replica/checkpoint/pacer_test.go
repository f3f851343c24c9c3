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

const modelTargetRate, modelChunkCount = 400e6, 10_000

// linkModel is one FIFO queue, behind which the store takes 20-80 ms.
type linkModel struct {
	// The spare bandwidth is loadedRate until loadTime, and then idleRate. The log grows at logRate until loadTime.
	idleRate, loadedRate, logRate float64
	loadTime                      time.Duration
	// Unless stallInterval is 0, each transfer that starts in the last stallTime of an interval takes 100 ms longer.
	stallInterval, stallTime time.Duration
}

// runUpload returns the duration of an upload of modelChunkCount chunks, and their sorted queue delays.
func (m linkModel) runUpload(t *testing.T, seed uint64) (duration time.Duration, queueDelays []time.Duration) {
	simulation := simscheduler.New(seed)
	defer simulation.Close()
	var idleTime time.Duration
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		pacer := newLinkPacer(simulation.Process, func() int64 { return int64(m.logRate * min(simulation.Now(), m.loadTime).Seconds()) }, func() bool { return false })
		pacer.beginUpload(modelTargetRate, Policy{}.applyDefaults().computeMinUploadRate(modelChunkCount*DefaultChunkSize))
		assert.NoError(t, scheduler.ForEach(ctx, simulation.Process, modelChunkCount, maxUploadConcurrency, func(ctx context.Context, _ int) error {
			return pacer.runTransfer(ctx, DefaultChunkSize, func(ctx context.Context) error {
				now, linkRate := simulation.Now(), m.idleRate
				if now < m.loadTime {
					linkRate = m.loadedRate
				}
				queueDelays = append(queueDelays, max(idleTime-now, 0))
				idleTime = max(idleTime, now) + computeTransferTime(DefaultChunkSize, linkRate)
				endTime := idleTime + time.Duration(20+simulation.Uint64()%60)*time.Millisecond
				if m.stallInterval != 0 && now%m.stallInterval > m.stallInterval-m.stallTime {
					endTime += 100 * time.Millisecond
				}
				return simulation.Sleep(ctx, endTime-now)
			})
		}))
	}))
	slices.Sort(queueDelays)
	duration = simulation.Now()
	t.Logf("%.0f MB/s in %.0f s, queue delay p95 %v, p99 %v, max %v", computeMeanRate(duration)/1e6, duration.Seconds(),
		queueDelays[modelChunkCount*95/100], queueDelays[modelChunkCount*99/100], queueDelays[modelChunkCount-1])
	return duration, queueDelays
}

func computeMeanRate(duration time.Duration) float64 {
	return modelChunkCount * DefaultChunkSize / duration.Seconds()
}

func TestPacerUsesSpareBandwidthWithoutStandingQueue(t *testing.T) {
	for _, linkRate := range []float64{12.5e6, 125e6, 750e6} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(linkRate, "/", seed), func(t *testing.T) {
				duration, queueDelays := linkModel{idleRate: linkRate}.runUpload(t, seed)
				assert.Greater(t, computeMeanRate(duration), min(linkRate/2, 0.85*modelTargetRate))
				assert.Less(t, computeMeanRate(duration), modelTargetRate)
				assert.Less(t, queueDelays[modelChunkCount*95/100], maxQueueDelay)
			})
		}
	}
}

// Bug 6.48: the spare bandwidth beside a bulk load limited the uploads for many minutes after it.
func TestPacerRegainsRateAfterBulkLoad(t *testing.T) {
	model := linkModel{idleRate: 750e6, loadedRate: 30e6, logRate: 40e6, loadTime: 3 * time.Minute}
	for seed := range uint64(3) {
		duration, _ := model.runUpload(t, seed)
		assert.Less(t, duration, model.loadTime+3*logRateInterval+computeTransferTime(modelChunkCount*DefaultChunkSize, modelTargetRate))
	}
}

// Bug 6.48: one stall of a busy store limited the uploads for many minutes.
func TestPacerDoesNotTakeStallsForFullLink(t *testing.T) {
	for _, stallInterval := range []time.Duration{4 * time.Second, 10 * time.Second, 30 * time.Second} {
		for seed := range uint64(3) {
			duration, _ := linkModel{idleRate: 2e9, stallInterval: stallInterval, stallTime: 600 * time.Millisecond}.runUpload(t, seed)
			assert.Greater(t, computeMeanRate(duration), modelTargetRate/4, "stallInterval %v", stallInterval)
		}
	}
}
