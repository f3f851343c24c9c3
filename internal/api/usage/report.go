package usage

import (
	"cmp"
	"time"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/base/smallest"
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

// GetWeight combines the measures of load, as the sample does.
func (r Rates) GetWeight() float64 {
	return r[MeasureCalls] + r[MeasureEvents] + r[MeasureBytes]/bytesPerWeight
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

// SelectHeaviest returns the sources that are among the count heaviest in any measure.
func (t Table) SelectHeaviest(count int) Table {
	type ranked struct {
		name string
		rate float64
	}
	selected := Table{}
	for measure := range MeasureCount {
		selector := smallest.NewSelector(count, func(a, b ranked) int {
			if a.rate != b.rate {
				return cmp.Compare(b.rate, a.rate)
			}
			return cmp.Compare(a.name, b.name)
		}, nil)
		for name, rates := range t {
			if rates[measure] > 0 {
				selector.Add(ranked{name, rates[measure]})
			}
		}
		heaviest, _ := selector.ListItems()
		for _, source := range heaviest {
			selected[source.name] = t[source.name]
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
		rates := s.getRates(rate)
		report.Total = report.Total.Add(rates)
		report.Users.addRates(s.source.User, rates)
		report.Hosts.addRates(s.source.formatHost(), rates)
		report.Prefixes.addRates(s.source.formatPrefix(prefixDepth), rates)
	})
	return report
}

// getRates takes the number of activities per second that s stands for.
func (s *sample) getRates(rate float64) Rates {
	rates := Rates{MeasureBytes: rate * float64(s.ByteCount)}
	for _, measure := range measuresByClass[s.Class] {
		rates[measure] = rate * float64(s.Count)
	}
	return rates
}

// addRates ignores an empty name.
func (t Table) addRates(name string, rates Rates) {
	if name != "" {
		t[name] = t[name].Add(rates)
	}
}

func (s *Source) formatHost() string {
	if !s.Host.IsValid() {
		return ""
	}
	return s.Host.String()
}

func (s *Source) formatPrefix(depth int) string {
	if len(s.Key) == 0 {
		return ""
	}
	return string(keyrange.GetGroup(s.Key, depth))
}
