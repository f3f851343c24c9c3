package usage

import (
	"slices"
	"sync"
	"time"
)

const (
	// HistoryLength is how long a History remembers.
	HistoryLength = time.Hour
	// PeakInterval is the time over which it averages.
	PeakInterval = 10 * time.Second
	// MaxHistoryDepth bounds the depth of its prefixes, because it keeps no keys.
	MaxHistoryDepth = 4
	// keptSourceCount is the number of sources that a finished interval keeps for each table and measure.
	keptSourceCount = 5
)

// The tables of an interval. Those of the deeper prefixes follow.
const (
	userTable = iota
	hostTable
	firstPrefixTable
	tableCount = firstPrefixTable + MaxHistoryDepth
)

type row struct {
	name  string
	rates [MeasureCount]float32
}

// interval is immutable, and has at most tableCount * MeasureCount * keptSourceCount rows.
type interval struct {
	start  time.Time
	total  Rates
	tables [tableCount][]row
}

// History keeps the heaviest sources of each PeakInterval. It is safe for concurrent use.
type History struct {
	createdAt time.Time

	mutex    sync.Mutex
	finished []*interval
	// The open interval starts at openStart, which is the same on all members.
	openStart  time.Time
	openTotal  Rates
	openTables [tableCount]Table
}

// NewHistory returns a History without load before now.
func NewHistory(now time.Time) *History {
	h := &History{createdAt: now}
	h.openInterval(now.Truncate(PeakInterval))
	return h
}

func (h *History) openInterval(start time.Time) {
	h.openStart, h.openTotal = start, Rates{}
	for index := range h.openTables {
		h.openTables[index] = Table{}
	}
}

func (h *History) summarizeOpenInterval() *interval {
	summary := &interval{start: h.openStart, total: h.openTotal}
	for index, table := range h.openTables {
		heaviest := table.SelectHeaviest(keptSourceCount)
		summary.tables[index] = make([]row, 0, len(heaviest))
		for name, rates := range heaviest {
			kept := row{name: name}
			for measure, rate := range rates {
				kept.rates[measure] = float32(rate)
			}
			summary.tables[index] = append(summary.tables[index], kept)
		}
	}
	return summary
}

func (h *History) addWindow(w *window) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if start := w.startedAt.Truncate(PeakInterval); !start.Equal(h.openStart) {
		// A count bounds the memory, whatever the clock does.
		droppedCount := max(len(h.finished)+1-int(HistoryLength/PeakInterval), 0)
		h.finished = append(slices.Delete(h.finished, 0, droppedCount), h.summarizeOpenInterval())
		h.openInterval(start)
	}
	for index := range w.samples {
		s := &w.samples[index]
		rates := s.getRates(w.getScale(s) / PeakInterval.Seconds())
		h.openTotal = h.openTotal.Add(rates)
		h.openTables[userTable].addRates(s.source.User, rates)
		h.openTables[hostTable].addRates(s.source.formatHost(), rates)
		for depth := range MaxHistoryDepth {
			h.openTables[firstPrefixTable+depth].addRates(s.source.formatPrefix(depth+1), rates)
		}
	}
}

// Peaks holds the highest rate of each source in each measure.
type Peaks struct {
	Report
	// Start is the time from which the History has records.
	Start time.Time
	// The times start each source's busiest interval.
	TotalTime                         time.Time
	UserTimes, HostTimes, PrefixTimes map[string]time.Time
}

// FindPeaks covers the intervals that end after since. prefixDepth is from 1 to MaxHistoryDepth.
func (h *History) FindPeaks(since time.Time, prefixDepth int) Peaks {
	h.mutex.Lock()
	intervals := append(slices.Clone(h.finished), h.summarizeOpenInterval())
	h.mutex.Unlock()
	intervals = slices.DeleteFunc(intervals, func(listed *interval) bool { return !listed.start.Add(PeakInterval).After(since) })
	peaks := Peaks{Start: since}
	if h.createdAt.After(since) {
		peaks.Start = h.createdAt
	}
	var total peak
	for _, listed := range intervals {
		total.observe(listed.start, listed.total)
	}
	peaks.Total, peaks.TotalTime = total.rates, total.time
	peaks.Users, peaks.UserTimes = findTablePeaks(intervals, userTable)
	peaks.Hosts, peaks.HostTimes = findTablePeaks(intervals, hostTable)
	peaks.Prefixes, peaks.PrefixTimes = findTablePeaks(intervals, firstPrefixTable+prefixDepth-1)
	return peaks
}

type peak struct {
	rates Rates
	// time and weight are those of the busiest interval.
	time   time.Time
	weight float64
}

func (p *peak) observe(start time.Time, rates Rates) {
	for measure, rate := range rates {
		p.rates[measure] = max(p.rates[measure], rate)
	}
	if weight := rates.GetWeight(); weight >= p.weight {
		p.time, p.weight = start, weight
	}
}

func findTablePeaks(intervals []*interval, tableIndex int) (Table, map[string]time.Time) {
	peaks := map[string]peak{}
	for _, listed := range intervals {
		for _, kept := range listed.tables[tableIndex] {
			var rates Rates
			for measure, rate := range kept.rates {
				rates[measure] = float64(rate)
			}
			found := peaks[kept.name]
			found.observe(listed.start, rates)
			peaks[kept.name] = found
		}
	}
	table, times := make(Table, len(peaks)), make(map[string]time.Time, len(peaks))
	for name, found := range peaks {
		table[name], times[name] = found.rates, found.time
	}
	return table, times
}
