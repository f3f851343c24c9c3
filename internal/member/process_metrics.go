package member

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// rateWindow is the least time over which request rates are averaged, once the process is that old.
const rateWindow = time.Minute

// processStatistics outlive generations, so they are also exported during a restore.
var processStatistics = []statistic[*member]{
	{"ready", "1 if the member serves clients.", func(m *member) float64 { return convertBool(m.listener.IsServing()) }},
	{registry.LocalDelayStatistic, "Recent mean wait of input to be read, plus that of committed entries to be applied.", func(m *member) float64 {
		delay := m.listener.GetLoad().InputDelay
		if g := m.current.Load(); g != nil {
			delay += g.lag.meanLag.Get(time.Now(), 0)
		}
		return delay.Seconds()
	}},
	{registry.CallLatencyStatistic, "Recent mean time that batches of writes and default reads took; 0 if there were few.", func(m *member) float64 {
		return m.listener.GetLoad().CallLatency.Seconds()
	}},
	{"bucket_lifecycle_unsafe", "1 if a lifecycle rule of the bucket expires or archives objects under the prefix.", func(m *member) float64 {
		return convertBool(m.hasUnsafeLifecycle.Load())
	}},
	{"restores_total", "Restores that a running member needed, after damage, a wrong hash or truncation.", func(m *member) float64 { return float64(m.restoreCount.Load()) }},
	{"peer_sent_bytes_total", "Bytes sent to peers.", func(m *member) float64 { return float64(m.peers.getStats().SentByteCount) }},
	{"peer_cross_zone_bytes_total", "Bytes sent to peers in other zones.", func(m *member) float64 { return float64(m.peers.getStats().CrossZoneByteCount) }},
	{"peer_received_bytes_total", "Bytes received from peers.", func(m *member) float64 { return float64(m.peers.getStats().ReceivedByteCount) }},
	{sheddableConnectionsStatistic, "gRPC connections that may be asked to connect again when another member returns.", func(m *member) float64 { return float64(m.listener.CountSheddableConnections()) }},
	{"peer_dropped_messages_total", "Messages for peers that were unreachable or slow.", func(m *member) float64 { return float64(m.peers.getStats().DroppedMessageCount) }},
	{"disk_available_bytes", "Free space on the file system of --data-dir.", func(m *member) float64 {
		usage, _ := vfs.Default.GetDiskUsage(m.config.DataDirectory) // A directory that cannot be read has no usable space.
		return float64(usage.AvailBytes)
	}},
}

func (p *peerLinks) getStats() peer.Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.transport == nil {
		return peer.Stats{}
	}
	return p.transport.Stats()
}

// billedCounts holds PUTs, GETs and bytes sent to other zones, and then the results of countLogRequests.
type billedCounts [6]uint64

type requestSample struct {
	time   time.Time
	counts billedCounts
}

// requestRates averages billedCounts over a sliding window.
type requestRates struct {
	mutex   sync.Mutex
	samples []requestSample
}

// addSample returns the counts per second, or zeros for the first sample.
func (r *requestRates) addSample(now time.Time, counts billedCounts) (rates [len(billedCounts{})]float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, requestSample{now, counts})
	for len(r.samples) > 1 && now.Sub(r.samples[1].time) >= rateWindow {
		r.samples = r.samples[1:]
	}
	// The floor keeps the burst of a start from passing for a rate.
	oldest := r.samples[0]
	seconds := max(now.Sub(oldest.time), 5*time.Second).Seconds()
	for index, count := range counts {
		// The peer counters restart with a new member ID.
		rates[index] = float64(count-min(count, oldest.counts[index])) / seconds
	}
	return rates
}
