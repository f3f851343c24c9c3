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
	"github.com/nilvane/tailrace/internal/log/flow"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// maxTransferTime leaves a margin before the timeout of a paced chunk.
const maxTransferTime = (DefaultChunkSize/minBodyRate + 2) * time.Second

// uplinkModel is one FIFO queue for the bodies of chunks and for other traffic. The log samples its delay, and reports it one sample later.
type uplinkModel struct {
	linkRate float64
	// getOtherRate returns the bytes a second of the log and the clients.
	getOtherRate func(now time.Duration) float64
	// In the last stallTime of each stallInterval, the log measures a delay that no traffic causes.
	stallInterval, stallTime time.Duration
}

type uplinkResult struct {
	// duration is the mean of the uploads.
	duration, maxTransferTime time.Duration
	// queueDelays is sorted, and has one element for each sample of the log.
	queueDelays []time.Duration
}

func (m uplinkModel) runUploads(t *testing.T, uploadCount, chunkCount int) (result uplinkResult) {
	const sliceBytes, tickInterval = 32 << 10, 5 * time.Millisecond
	simulation := simscheduler.New(1)
	defer simulation.Close()
	var idleTime, reportedDelay, sampledDelay time.Duration
	send := func(byteCount int64) {
		idleTime = max(idleTime, simulation.Now()) + computeTransferTime(byteCount, m.linkRate)
	}
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		ctx, cancel := simulation.WithCancel(ctx)
		defer cancel()
		simulation.Go(func() {
			for simulation.Sleep(ctx, tickInterval) == nil {
				if now := simulation.Now(); now%flow.SampleInterval < tickInterval {
					reportedDelay, sampledDelay = sampledDelay, max(idleTime-now, 0)
					result.queueDelays = append(result.queueDelays, sampledDelay)
				}
				send(int64(m.getOtherRate(simulation.Now()) * tickInterval.Seconds()))
			}
		})
		pacer := newLinkPacer(simulation.Process, func() int64 { return 0 }, func() bool {
			return reportedDelay >= flow.CongestionDelay || m.stallTime > 0 && simulation.Now()%m.stallInterval >= m.stallInterval-m.stallTime
		})
		missingBytes := int64(chunkCount) * DefaultChunkSize
		for range uploadCount {
			pacer.beginUpload(max(missingBytes/int64(targetUploadTime/time.Second), nominalUploadRate), Policy{}.applyDefaults().computeMinUploadRate(missingBytes))
			assert.NoError(t, scheduler.ForEach(ctx, simulation.Process, chunkCount, maxUploadConcurrency, func(ctx context.Context, _ int) error {
				return pacer.runTransfer(ctx, DefaultChunkSize, func(ctx context.Context) error {
					startTime := simulation.Now()
					for range DefaultChunkSize / sliceBytes {
						assert.NoError(t, objectstore.GetBodyPacer(ctx)(ctx, sliceBytes))
						send(sliceBytes)
					}
					endTime := idleTime + time.Duration(20+simulation.Uint64()%60)*time.Millisecond
					result.maxTransferTime = max(result.maxTransferTime, endTime-startTime)
					return simulation.Sleep(ctx, endTime-simulation.Now())
				})
			}))
		}
		result.duration = simulation.Now() / time.Duration(uploadCount)
	}))
	slices.Sort(result.queueDelays)
	t.Logf("%.1f MB/s in %.0f s, queue delay p95 %v, max %v; slowest transfer %v", float64(chunkCount)*DefaultChunkSize/result.duration.Seconds()/1e6,
		result.duration.Seconds(), result.getQueueDelay(95), result.getQueueDelay(100), result.maxTransferTime)
	assert.Less(t, result.maxTransferTime, maxTransferTime)
	return result
}

func (r uplinkResult) getQueueDelay(percentile int) time.Duration {
	return r.queueDelays[(len(r.queueDelays)-1)*percentile/100]
}

// Bug 10.43: the log takes 60% of the link. Its entries wait in the same queue as the chunks.
func TestPacerLeavesNoStandingQueueOnBusyUplink(t *testing.T) {
	for _, linkRate := range []float64{3.75e6, 6.25e6, 12.5e6, 125e6} {
		t.Run(fmt.Sprint(linkRate), func(t *testing.T) {
			const idealTime = time.Minute
			model := uplinkModel{linkRate: linkRate, getOtherRate: func(time.Duration) float64 { return 0.6 * linkRate }}
			result := model.runUploads(t, 10, int(0.4*linkRate*idealTime.Seconds()/DefaultChunkSize))
			assert.Less(t, result.getQueueDelay(95), maxQueueDelay)
			assert.Less(t, result.duration, 2*idealTime)
		})
	}
}

func TestUploadEndsWhileLogStaysCongested(t *testing.T) {
	for _, chunkCount := range []int{1000, 3000} {
		model := uplinkModel{linkRate: 500e6, getOtherRate: func(time.Duration) float64 { return 0 }, stallInterval: time.Second, stallTime: time.Second}
		assert.Less(t, model.runUploads(t, 1, chunkCount).duration, maxUploadTime*11/10)
	}
}

func TestStallsOfProcessDoNotSlowUpload(t *testing.T) {
	for _, stallInterval := range []time.Duration{2 * time.Second, 3 * time.Second, 10 * time.Second} {
		model := uplinkModel{linkRate: 500e6, getOtherRate: func(time.Duration) float64 { return 0 }, stallInterval: stallInterval, stallTime: 200 * time.Millisecond}
		assert.Less(t, model.runUploads(t, 1, 500).duration, 2*targetUploadTime, "stallInterval %v", stallInterval)
	}
}

func TestPacerRegainsRateAfterBurstOfReads(t *testing.T) {
	const linkRate, chunkCount, burstTime = 125e6, 1500, 20 * time.Second
	model := uplinkModel{linkRate: linkRate, getOtherRate: func(now time.Duration) float64 {
		if now < burstTime {
			return 0.75 * linkRate
		}
		return 0.05 * linkRate
	}}
	assert.Less(t, model.runUploads(t, 1, chunkCount).duration, burstTime+maxProbeTime+targetUploadTime)
}

// The store sends a response at once, so only short ranges keep a read from filling the link.
func TestReadBesideCongestedLogTakesShortRangesAndEndsBeforeTimeout(t *testing.T) {
	for delay, isSplit := range map[time.Duration]bool{50 * time.Millisecond: true, time.Second: false} {
		runSlowLink(t, 500e6, func(ctx context.Context, f *slowLinkFixture) {
			requestCount := 0
			f.client.Intercept = func(simstore.Operation, string) *simstore.Outcome {
				requestCount++
				return &simstore.Outcome{ResponseDelay: delay}
			}
			u := upload{config: &Config{Repository: f.repository}, downlink: newLinkPacer(f.simulation.Process, func() int64 { return 0 }, func() bool { return true })}
			u.downlink.beginUpload(nominalUploadRate, minBodyRate)
			assert.NoError(t, u.verifyChunk(ctx, f.manifest.Files[0], 0))
			assert.Less(t, f.simulation.Now(), maxTransferTime)
			assert.Equal(t, isSplit, requestCount == DefaultChunkSize/minRangeBytes)
		})
	}
}
