package usage

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func recordReads(r *Recorder, user string, count int, byteCount int64) {
	source := Source{User: user, Host: netip.AddrFrom4([4]byte{10, 0, 0, byte(len(user))}), Key: []byte("/" + user + "/a/b/c/key")}
	for range count {
		r.Record(Activity{Class: Reads, Count: 1, ByteCount: byteCount}, func() Source { return source })
	}
}

func TestHistoryNamesBurstForAnHourInBoundedSpace(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	now, r, history := start, NewRecorder(start), NewHistory(start)
	advance := func(duration time.Duration, record func()) {
		for end := now.Add(duration); now.Before(end); r.Rotate(now, history) {
			record()
			now = now.Add(WindowInterval)
		}
	}
	recordSteadyLoad := func() {
		for index := range 10 {
			recordReads(r, fmt.Sprint("user-", now.Unix(), "-", index), 1, 100)
		}
	}
	advance(time.Minute, recordSteadyLoad)
	advance(PeakInterval, func() { recordReads(r, "noisy", 20, 1<<20) })
	advance(58*time.Minute, recordSteadyLoad)

	peaks := history.FindPeaks(now.Add(-HistoryLength), 1)
	assert.InDelta(t, 20<<20, peaks.Users["noisy"][MeasureBytes], 1)
	assert.Equal(t, peaks.Users["noisy"], peaks.Prefixes["/noisy/"])
	assert.Equal(t, []time.Time{start, start.Add(time.Minute), start.Add(time.Minute)}, []time.Time{peaks.Start, peaks.UserTimes["noisy"], peaks.TotalTime})
	assert.Contains(t, history.FindPeaks(start, MaxHistoryDepth).Prefixes, "/noisy/a/b/c/")
	assert.NotContains(t, history.FindPeaks(now.Add(-30*time.Minute), 1).Users, "noisy")

	advance(3*time.Minute, recordSteadyLoad)
	users := history.FindPeaks(start, 1).Users
	assert.NotContains(t, users, "noisy")
	assert.LessOrEqual(t, len(users), (int(HistoryLength/PeakInterval)+1)*int(MeasureCount)*keptSourceCount)
}

// BenchmarkHistory times the work of each second, with full samples of distinct sources.
func BenchmarkHistory(b *testing.B) {
	now := time.Now()
	history, full := NewHistory(now), window{}
	for index := range maxSampleCount / 2 * int(classCount) {
		source := Source{User: fmt.Sprint("user-", index), Host: netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), Key: fmt.Appendf(nil, "/services/%d/a/b/key", index)}
		full.samples = append(full.samples, sample{Activity: Activity{Class: Class(index) % classCount, Count: 1, ByteCount: int64(index)}, source: source})
	}
	for b.Loop() {
		now = now.Add(WindowInterval)
		full.startedAt = now
		history.addWindow(&full)
	}
}
