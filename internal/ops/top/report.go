package top

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nilvane/tailrace/internal/api/usage"
	"github.com/nilvane/tailrace/internal/base/commandline"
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
	// RequiresTLS keeps the credentials from the members' plaintext URLs.
	RequiresTLS bool
}

// Validate names each option as its flag does.
func (o Options) Validate() error {
	switch _, isMeasure := o.findSortMeasure(); {
	case o.RowCount < 1 || o.RowCount > maxRowCount:
		return fmt.Errorf("--limit must be from 1 to %d, not %d", maxRowCount, o.RowCount)
	case o.PrefixDepth < 1 || o.PrefixDepth > maxPrefixDepth:
		return fmt.Errorf("--depth must be from 1 to %d, not %d", maxPrefixDepth, o.PrefixDepth)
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
	Time        time.Time       `json:"time"`
	MemberCount int             `json:"members"`
	Missing     []MissingMember `json:"missing_members"`
	Total       Row             `json:"total"`
	Users       []Row           `json:"users"`
	Hosts       []Row           `json:"hosts"`
	Prefixes    []Row           `json:"prefixes"`
}

// MissingMember is a listed member whose load the report lacks.
type MissingMember struct {
	Name  string `json:"name"`
	Error string `json:"error"`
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
}

// minLoad is added to the total of each measure for the order by share, so that
// the only reader of a cluster that is flooded with writes does not come first.
var minLoad = usage.Rates{usage.MeasureCalls: 1000, usage.MeasureWrites: 100, usage.MeasureReads: 1000, usage.MeasureBytes: 1 << 20, usage.MeasureEvents: 1000}

func newReport(sum usage.Report, memberCount int, options Options) Report {
	getOrder := func(rates usage.Rates) float64 { return rates.GetLargestShare(sum.Total.Add(minLoad)) }
	if measure, isMeasure := options.findSortMeasure(); isMeasure {
		getOrder = func(rates usage.Rates) float64 { return rates[measure] }
	}
	listRows := func(table usage.Table) []Row {
		rows, names := []Row{}, table.SortNames(getOrder)
		for _, name := range names[:min(len(names), options.RowCount)] {
			rows = append(rows, newRow(name, table[name], sum.Total))
		}
		return rows
	}
	return Report{
		Time: time.Now(), MemberCount: memberCount, Missing: []MissingMember{}, Total: newRow("", sum.Total, sum.Total),
		Users: listRows(sum.Users), Hosts: listRows(sum.Hosts), Prefixes: listRows(sum.Prefixes),
	}
}

func newRow(name string, rates, total usage.Rates) Row {
	round := func(value float64) float64 { return math.Round(100*value) / 100 }
	return Row{
		Name: commandline.EscapeText(name), Share: round(rates.GetLargestShare(total)), Calls: round(rates[usage.MeasureCalls]),
		Writes: round(rates[usage.MeasureWrites]), Reads: round(rates[usage.MeasureReads]), Bytes: round(rates[usage.MeasureBytes]),
		Events: round(rates[usage.MeasureEvents]), Throttled: round(rates[usage.MeasureThrottled]), Refused: round(rates[usage.MeasureRefused]),
	}
}

// WriteTable prints the report for a terminal.
func (r Report) WriteTable(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s  members: %d  rates per second\n", r.Time.Format(time.TimeOnly), r.MemberCount)
	for _, member := range r.Missing {
		fmt.Fprintf(&text, "Missing: %s: %s\n", commandline.EscapeText(member.Name), commandline.EscapeText(member.Error))
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, section := range []struct {
		heading string
		rows    []Row
	}{{"TOTAL", []Row{r.Total}}, {"USER", r.Users}, {"HOST", r.Hosts}, {"PREFIX", r.Prefixes}} {
		if len(section.rows) > 0 {
			fmt.Fprintf(table, "\t\t\t\t\t\t\t\t\nSHARE\tCALLS\tWRITES\tREADS\tBYTES\tEVENTS\tTHROTTLED\tREFUSED\t  %s\n", section.heading)
		}
		for _, row := range section.rows {
			fmt.Fprintf(table, "%.0f%%\t%.0f\t%.0f\t%.0f\t%s\t%.0f\t%.0f\t%.0f\t  %s\n",
				100*row.Share, row.Calls, row.Writes, row.Reads, humanize.IBytes(uint64(row.Bytes)), row.Events, row.Throttled, row.Refused, row.Name)
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	// One write keeps a terminal from flickering.
	_, err := io.WriteString(output, text.String())
	return err
}
