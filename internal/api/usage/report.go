package usage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// DefaultPrefixDepth is the number of directories by which keys are grouped.
const DefaultPrefixDepth = 2

// MaxPrefixDepth covers every directory of a sampled key.
const MaxPrefixDepth = maxNameBytes

// Measure is a column of a report.
type Measure int

// The measures. A call that waited for admission and was then refused counts as both.
const (
	MeasureCalls Measure = iota
	MeasureWrites
	MeasureReads
	MeasureBytes
	MeasureEvents
	MeasureThrottled
	MeasureRefused
	MeasureCount
)

func (m Measure) String() string {
	return [MeasureCount]string{"calls", "writes", "reads", "bytes", "events", "throttled", "refused"}[m]
}

var measuresByClass = [classCount][]Measure{
	Writes: {MeasureCalls, MeasureWrites}, Reads: {MeasureCalls, MeasureReads}, OtherCalls: {MeasureCalls},
	Events: {MeasureEvents}, Delays: {MeasureThrottled}, Refusals: {MeasureRefused},
}

// Rates holds each Measure per second.
type Rates [MeasureCount]float64

// Add returns the sum of r and other.
func (r Rates) Add(other Rates) Rates {
	for measure := range MeasureCount {
		r[measure] += other[measure]
	}
	return r
}

// GetLargestShare returns the largest part of total that r has in a measure of load.
func (r Rates) GetLargestShare(total Rates) (share float64) {
	for measure := range MeasureThrottled {
		if total[measure] > 0 {
			share = max(share, r[measure]/total[measure])
		}
	}
	return share
}

// Table holds rates by the name of their source.
type Table map[string]Rates

// SortNames returns the names in descending order of getValue.
func (t Table) SortNames(getValue func(Rates) float64) []string {
	return slices.SortedFunc(maps.Keys(t), func(left, right string) int {
		return cmp.Or(cmp.Compare(getValue(t[right]), getValue(t[left])), cmp.Compare(left, right))
	})
}

// SelectHeaviest returns the sources that are among the count heaviest in any measure.
func (t Table) SelectHeaviest(count int) Table {
	selected := Table{}
	for measure := range MeasureCount {
		names := t.SortNames(func(rates Rates) float64 { return rates[measure] })
		for _, name := range names[:min(len(names), count)] {
			if t[name][measure] > 0 {
				selected[name] = t[name]
			}
		}
	}
	return selected
}

// Report is the load of the last seconds. Total includes the activities that have no user, host or key.
type Report struct {
	Total                  Rates
	Users, Hosts, Prefixes Table
}

// NewReport returns an empty Report.
func NewReport() Report { return Report{Users: Table{}, Hosts: Table{}, Prefixes: Table{}} }

// BuildReport groups keys by their first prefixDepth directories.
func (r *Recorder) BuildReport(now time.Time, prefixDepth int) Report {
	report := NewReport()
	r.visitSamples(now, func(s *sample, rate float64) {
		rates := Rates{MeasureBytes: rate * float64(s.ByteCount)}
		for _, measure := range measuresByClass[s.Class] {
			rates[measure] = rate * float64(s.Count)
		}
		report.Total = report.Total.Add(rates)
		if user := s.source.User; user != "" {
			report.Users[user] = report.Users[user].Add(rates)
		}
		if s.source.Host.IsValid() {
			host := s.source.Host.String()
			report.Hosts[host] = report.Hosts[host].Add(rates)
		}
		if len(s.source.Key) > 0 {
			prefix := string(keyrange.GetGroup(s.source.Key, prefixDepth))
			report.Prefixes[prefix] = report.Prefixes[prefix].Add(rates)
		}
	})
	return report
}
