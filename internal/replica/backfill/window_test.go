package backfill

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The store answers after 20-80 ms, and the responses then share the link equally, as TCP connections do.
func TestWindowFillsTheLinkWithoutStandingQueue(t *testing.T) {
	const chunkBytes, step, duration = 2 << 20, 250 * time.Microsecond, 100 * time.Second
	type transfer struct {
		startTime, firstByteTime time.Duration
		remainingBytes           float64
	}
	for _, linkRate := range []float64{37.5e6, 125e6, 750e6} {
		t.Run(fmt.Sprint(linkRate), func(t *testing.T) {
			random, window := rand.New(rand.NewPCG(1, 2)), newChunkWindow()
			var transfers []*transfer
			var nextStartTime time.Duration
			var chunkCount float64
			var backlogs []time.Duration
			for now := time.Duration(0); now < duration; now += step {
				if float64(len(transfers)) < window.size && now >= nextStartTime {
					transfers = append(transfers, &transfer{now, now + time.Duration(20+random.IntN(60))*time.Millisecond, chunkBytes})
					nextStartTime = now + window.getSpacing()
				}
				sending := slices.DeleteFunc(slices.Clone(transfers), func(candidate *transfer) bool { return candidate.firstByteTime > now })
				var backlogBytes float64
				for _, active := range sending {
					backlogBytes += active.remainingBytes
					if active.remainingBytes -= linkRate * step.Seconds() / float64(len(sending)); active.remainingBytes <= 0 {
						window.addSample(now-active.startTime, 0, 1)
						chunkCount++
					}
				}
				transfers = slices.DeleteFunc(transfers, func(candidate *transfer) bool { return candidate.remainingBytes <= 0 })
				backlogs = append(backlogs, time.Duration(backlogBytes/linkRate*float64(time.Second)))
			}
			slices.Sort(backlogs)
			utilization := chunkCount * chunkBytes / linkRate / duration.Seconds()
			t.Logf("utilization %.2f, backlog p50 %v, p99 %v", utilization, backlogs[len(backlogs)/2], backlogs[len(backlogs)*99/100])
			assert.Greater(t, utilization, 0.85)
			assert.Less(t, backlogs[len(backlogs)/2].Seconds(), 0.025+chunkBytes/linkRate)
		})
	}
}

func TestWindowYieldsToTheLogOnlyIfChunksShareItsQueue(t *testing.T) {
	const latency = 40 * time.Millisecond
	for name, test := range map[string]struct {
		chunkDelay, logDelay time.Duration
		shrinks              bool
	}{
		"a shared queue":                {25 * time.Millisecond, 25 * time.Millisecond, true},
		"the store's variance":          {25 * time.Millisecond, 0, false},
		"a queue on another link":       {0, time.Second, false},
		"a long queue, and an idle log": {50 * time.Millisecond, 0, true},
	} {
		window := newChunkWindow()
		for range samplesPerRound {
			window.addSample(latency, 0, 1)
		}
		previousSize := window.size
		for range samplesPerRound {
			window.addSample(latency+test.chunkDelay, test.logDelay, 1)
		}
		assert.Equal(t, test.shrinks, window.size < previousSize, name)
	}
}

func TestWindowKeepsMinimumSizeWhileTheLogStaysDelayed(t *testing.T) {
	const latency, delay = 40 * time.Millisecond, 25 * time.Millisecond
	window := newChunkWindow()
	for range samplesPerRound {
		window.addSample(latency, 0, 1)
	}
	for range 100 * samplesPerRound {
		window.addSample(latency+delay, delay, 1)
		require.Greater(t, window.size, 0.9*minYieldingChunks)
	}
}
