package usage

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLightLoadIsExactAndExpires(t *testing.T) {
	now := time.Now()
	r := NewRecorder(now)
	source := Source{User: "app", Host: netip.MustParseAddr("10.0.0.1"), Key: []byte("/a/b/c/d")}
	for range 10 {
		r.Record(Activity{Class: Writes, Count: 1, ByteCount: 100}, func() Source { return source })
	}
	r.Record(Activity{Class: Events, Count: 6}, func() Source { return source })
	expected := Rates{MeasureCalls: 5, MeasureWrites: 5, MeasureBytes: 500, MeasureEvents: 3}
	assert.Equal(t, Report{expected, Table{"app": expected}, Table{"10.0.0.1": expected}, Table{"/a/b/": expected}}, r.BuildReport(now.Add(2*time.Second), 2))
	for range windowCount {
		r.Rotate(now, nil)
	}
	assert.Equal(t, NewReport(), r.BuildReport(now, 2))
}

// The tolerances exceed eight standard deviations of the estimates.
func TestOffendersStandOutAmongManyClientsInBoundedMemory(t *testing.T) {
	const callCount = 100_000
	now := time.Now()
	r, resolvedCount := NewRecorder(now), 0
	for second := range windowCount {
		if second > 0 {
			r.Rotate(now.Add(time.Duration(second)*time.Second), nil)
		}
		for index := range callCount {
			activity, user := Activity{Class: Reads, Count: 1}, fmt.Sprint(index)
			if index%3 == 0 {
				user = "frequent"
			} else if index%30_000 == 1 {
				activity.ByteCount, user = 4<<20, "large"
			}
			r.Record(activity, func() Source {
				resolvedCount++
				return Source{User: user}
			})
		}
		assert.Less(t, len(r.samplers[Reads].windows[0].samples), maxSampleCount)
	}
	report := r.BuildReport(now.Add(windowCount*time.Second), 2)
	assert.InEpsilon(t, callCount, report.Total[MeasureReads], 0.3)
	assert.InEpsilon(t, callCount/3, report.Users["frequent"][MeasureReads], 0.5)
	assert.InEpsilon(t, 16<<20, report.Users["large"][MeasureBytes], 0.01)
	assert.Len(t, report.Users.SelectHeaviest(1), 2)
	assert.Less(t, resolvedCount, 10*maxSampleCount)
}

func BenchmarkRecord(b *testing.B) {
	r, source := NewRecorder(time.Now()), Source{User: "app", Key: []byte("/a/b/c")}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if index%100_000 == 0 {
			r.Rotate(time.Now(), nil)
		}
		r.Record(Activity{Class: Reads, Count: 1, ByteCount: 1000}, func() Source { return source })
	}
}
