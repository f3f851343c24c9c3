package top

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/usage"
	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/ops/gather"
)

const (
	// SortByShare orders sources by their largest part of a measure of load, so that any kind of offender comes first.
	SortByShare = "share"
	maxRowCount = 100
	// maxPrefixDepth is what the members' copy of a key can hold.
	maxPrefixDepth = 64
)

// Options holds the flags of `tailrace top`.
type Options struct {
	RowCount, PrefixDepth int
	// SortBy is SortByShare or the name of a usage.Measure.
	SortBy string
	// Since, unless 0, selects the peaks of that much recent time.
	Since time.Duration
}

// Validate names each option as its flag does.
func (o Options) Validate() error {
	switch _, isMeasure := o.findSortMeasure(); {
	case o.RowCount < 1 || o.RowCount > maxRowCount:
		return fmt.Errorf("--limit must be from 1 to %d, not %d", maxRowCount, o.RowCount)
	case o.PrefixDepth < 1 || o.PrefixDepth > maxPrefixDepth:
		return fmt.Errorf("--depth must be from 1 to %d, not %d", maxPrefixDepth, o.PrefixDepth)
	case o.Since < 0 || o.Since > usage.HistoryLength:
		return fmt.Errorf("--since must be from 0 to %v, not %v", usage.HistoryLength, o.Since)
	case o.Since != 0 && o.PrefixDepth > usage.MaxHistoryDepth:
		return fmt.Errorf("--depth must be at most %d with --since, not %d", usage.MaxHistoryDepth, o.PrefixDepth)
	case !isMeasure && o.SortBy != SortByShare:
		return fmt.Errorf("--sort-by must be share, calls, writes, reads, bytes, events, throttled or refused, not %q", o.SortBy)
	}
	return nil
}

func (o Options) findSortMeasure() (usage.Measure, bool) {
	for measure := range usage.MeasureCount {
		if measure.String() == o.SortBy {
			return measure, true
		}
	}
	return 0, false
}

// Report is the load of all members that answered.
type Report struct {
	Time time.Time `json:"time"`
	// Since is zero for the present load. Otherwise the rows hold the peaks from then on.
	Since       time.Time              `json:"since,omitzero"`
	MemberCount int                    `json:"members"`
	Missing     []gather.MissingMember `json:"missing_members"`
	Total       Row                    `json:"total"`
	Users       []Row                  `json:"users"`
	Hosts       []Row                  `json:"hosts"`
	Prefixes    []Row                  `json:"prefixes"`
}

// Row holds the rates of one source, per second.
type Row struct {
	// Name is escaped as in a Go string literal, because a key may hold any bytes.
	Name string `json:"name"`
	// Share is the source's largest part of the total calls, writes, reads, bytes or events.
	Share     float64 `json:"share"`
	Calls     float64 `json:"calls"`
	Writes    float64 `json:"writes"`
	Reads     float64 `json:"reads"`
	Bytes     float64 `json:"bytes"`
	Events    float64 `json:"events"`
	Throttled float64 `json:"throttled"`
	Refused   float64 `json:"refused"`
	// PeakAt starts the source's busiest interval, if the report has peaks.
	PeakAt time.Time `json:"peak_at,omitzero"`
}

// minLoad is added to the total of each measure for the order by share, so that
// the only reader of a cluster that is flooded with writes does not come first.
var minLoad = usage.Rates{usage.MeasureCalls: 1000, usage.MeasureWrites: 100, usage.MeasureReads: 1000, usage.MeasureBytes: 1 << 20, usage.MeasureEvents: 1000}

func newReport(sum *adminpb.UsageResponse, missing []gather.MissingMember, options Options) Report {
	total := sum.Total.GetRates()
	getOrder := func(rates usage.Rates) float64 { return rates.GetLargestShare(total.Add(minLoad)) }
	if measure, isMeasure := options.findSortMeasure(); isMeasure {
		getOrder = func(rates usage.Rates) float64 { return rates[measure] }
	}
	listRows := func(sources []*adminpb.UsageRow) []Row {
		rows := []Row{}
		slices.SortFunc(sources, func(a, b *adminpb.UsageRow) int {
			return cmp.Or(cmp.Compare(getOrder(b.GetRates()), getOrder(a.GetRates())), bytes.Compare(a.Name, b.Name))
		})
		for _, source := range sources[:min(len(sources), options.RowCount)] {
			rows = append(rows, newRow(source, total))
		}
		return rows
	}
	return Report{
		Time: time.Now(), Since: adminpb.ConvertToTime(sum.StartDate), MemberCount: len(sum.Coverage.GetMemberIds()), Missing: missing, Total: newRow(sum.Total, total),
		Users: listRows(sum.Users), Hosts: listRows(sum.Hosts), Prefixes: listRows(sum.Prefixes),
	}
}

func newRow(source *adminpb.UsageRow, total usage.Rates) Row {
	rates := source.GetRates()
	round := func(value float64) float64 { return math.Round(100*value) / 100 }
	return Row{
		Name: commandline.EscapeText(string(source.GetName())), PeakAt: adminpb.ConvertToTime(source.GetPeakDate()),
		Share: round(rates.GetLargestShare(total)), Calls: round(rates[usage.MeasureCalls]),
		Writes: round(rates[usage.MeasureWrites]), Reads: round(rates[usage.MeasureReads]), Bytes: round(rates[usage.MeasureBytes]),
		Events: round(rates[usage.MeasureEvents]), Throttled: round(rates[usage.MeasureThrottled]), Refused: round(rates[usage.MeasureRefused]),
	}
}

// formatPeak returns the column that only a report of peaks has.
func (r Report) formatPeak(text string) string {
	if r.Since.IsZero() {
		return ""
	}
	return fmt.Sprintf("%-10s", text)
}

// WriteTable prints the report for a terminal.
func (r Report) WriteTable(output io.Writer) error {
	var text strings.Builder
	period := "rates per second (--since 1h shows earlier peaks)"
	if !r.Since.IsZero() {
		period = fmt.Sprintf("highest rates per second over %v, recorded on all of them since %s", usage.PeakInterval, r.Since.Local().Format(time.TimeOnly))
	}
	fmt.Fprintf(&text, "%s  members: %d  %s\n%s", r.Time.Format(time.TimeOnly), r.MemberCount, period, gather.FormatMissing(r.Missing))
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, section := range []struct {
		heading string
		rows    []Row
	}{{"TOTAL", []Row{r.Total}}, {"USER", r.Users}, {"HOST", r.Hosts}, {"PREFIX", r.Prefixes}} {
		if len(section.rows) > 0 {
			fmt.Fprintf(table, "\t\t\t\t\t\t\t\t\nSHARE\tCALLS\tWRITES\tREADS\tBYTES\tEVENTS\tTHROTTLED\tREFUSED\t  %s%s\n", r.formatPeak("PEAK AT"), section.heading)
		}
		for _, row := range section.rows {
			fmt.Fprintf(table, "%.0f%%\t%.0f\t%.0f\t%.0f\t%s\t%.0f\t%.0f\t%.0f\t  %s%s\n",
				100*row.Share, row.Calls, row.Writes, row.Reads, humanize.IBytes(uint64(row.Bytes)), row.Events, row.Throttled, row.Refused,
				r.formatPeak(row.PeakAt.Local().Format(time.TimeOnly)), row.Name)
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	// One write keeps a terminal from flickering.
	_, err := io.WriteString(output, text.String())
	return err
}
