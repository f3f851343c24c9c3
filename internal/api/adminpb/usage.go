package adminpb

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/api/usage"
)

// NewUsageResponse returns the rowCount heaviest sources of peaks by each measure. For the present load, peaks has only its Report.
func NewUsageResponse(memberID uint64, peaks usage.Peaks, rowCount int) *UsageResponse {
	listRows := func(table usage.Table, times map[string]time.Time) (rows []*UsageRow) {
		for name, rates := range table.SelectHeaviest(rowCount) {
			rows = append(rows, newUsageRow(name, rates, ConvertToDate(times[name])))
		}
		return rows
	}
	return &UsageResponse{
		MemberId: memberID, Coverage: &Coverage{MemberIds: []uint64{memberID}}, StartDate: ConvertToDate(peaks.Start),
		Total: newUsageRow("", peaks.Total, ConvertToDate(peaks.TotalTime)),
		Users: listRows(peaks.Users, peaks.UserTimes), Hosts: listRows(peaks.Hosts, peaks.HostTimes), Prefixes: listRows(peaks.Prefixes, peaks.PrefixTimes),
	}
}

// ConvertToDate returns Unix milliseconds, and 0 for the zero time.
func ConvertToDate(instant time.Time) int64 {
	if instant.IsZero() {
		return 0
	}
	return instant.UnixMilli()
}

// ConvertToTime is the inverse of ConvertToDate, in UTC.
func ConvertToTime(date int64) time.Time {
	if date == 0 {
		return time.Time{}
	}
	return time.UnixMilli(date).UTC()
}

func newUsageRow(name string, r usage.Rates, peakDate int64) *UsageRow {
	return &UsageRow{
		Name: []byte(name), Calls: r[usage.MeasureCalls], Writes: r[usage.MeasureWrites], Reads: r[usage.MeasureReads], Bytes: r[usage.MeasureBytes],
		Events: r[usage.MeasureEvents], Throttled: r[usage.MeasureThrottled], Refused: r[usage.MeasureRefused], PeakDate: peakDate,
	}
}

// GetRates accepts a nil row.
func (x *UsageRow) GetRates() usage.Rates {
	return usage.Rates{
		usage.MeasureCalls: x.GetCalls(), usage.MeasureWrites: x.GetWrites(), usage.MeasureReads: x.GetReads(), usage.MeasureBytes: x.GetBytes(),
		usage.MeasureEvents: x.GetEvents(), usage.MeasureThrottled: x.GetThrottled(), usage.MeasureRefused: x.GetRefused(),
	}
}

// addRows keeps the date of the heavier row.
func addRows(a, b *UsageRow) *UsageRow {
	if a == nil || a.GetRates().GetWeight() < b.GetRates().GetWeight() {
		a, b = b, a
	}
	return newUsageRow(string(a.GetName()), a.GetRates().Add(b.GetRates()), a.GetPeakDate())
}

func addTables(a, b []*UsageRow) (sums []*UsageRow) {
	indexByName := map[string]int{}
	for _, row := range slices.Concat(a, b) {
		if index, found := indexByName[string(row.Name)]; found {
			sums[index] = addRows(sums[index], row)
		} else {
			indexByName[string(row.Name)], sums = len(sums), append(sums, row)
		}
	}
	return sums
}

// MergeResponses combines the responses to x of different members. It modifies neither.
func (x *UsageRequest) MergeResponses(a, b *UsageResponse) *UsageResponse {
	return &UsageResponse{
		MemberId: a.MemberId, Coverage: MergeCoverage(a.Coverage, b.Coverage), StartDate: max(a.StartDate, b.StartDate), Total: addRows(a.Total, b.Total),
		Users: addTables(a.Users, b.Users), Hosts: addTables(a.Hosts, b.Hosts), Prefixes: addTables(a.Prefixes, b.Prefixes),
	}
}
