package adminpb

import "github.com/nilvane/tailrace/internal/api/usage"

// NewUsageResponse returns the rowCount heaviest sources of report by each measure.
func NewUsageResponse(memberID uint64, report usage.Report, rowCount int) *UsageResponse {
	listRows := func(table usage.Table) (rows []*UsageRow) {
		for name, rates := range table.SelectHeaviest(rowCount) {
			rows = append(rows, newUsageRow(name, rates))
		}
		return rows
	}
	return &UsageResponse{
		MemberId: memberID, Total: newUsageRow("", report.Total),
		Users: listRows(report.Users), Hosts: listRows(report.Hosts), Prefixes: listRows(report.Prefixes),
	}
}

func newUsageRow(name string, r usage.Rates) *UsageRow {
	return &UsageRow{
		Name: []byte(name), Calls: r[usage.MeasureCalls], Writes: r[usage.MeasureWrites], Reads: r[usage.MeasureReads], Bytes: r[usage.MeasureBytes],
		Events: r[usage.MeasureEvents], Throttled: r[usage.MeasureThrottled], Refused: r[usage.MeasureRefused],
	}
}

func (x *UsageRow) getRates() usage.Rates {
	return usage.Rates{
		usage.MeasureCalls: x.GetCalls(), usage.MeasureWrites: x.GetWrites(), usage.MeasureReads: x.GetReads(), usage.MeasureBytes: x.GetBytes(),
		usage.MeasureEvents: x.GetEvents(), usage.MeasureThrottled: x.GetThrottled(), usage.MeasureRefused: x.GetRefused(),
	}
}

// AddTo adds the rates of x to those of report.
func (x *UsageResponse) AddTo(report *usage.Report) {
	addRows := func(table usage.Table, rows []*UsageRow) {
		for _, row := range rows {
			table[string(row.Name)] = table[string(row.Name)].Add(row.getRates())
		}
	}
	report.Total = report.Total.Add(x.Total.getRates())
	addRows(report.Users, x.Users)
	addRows(report.Hosts, x.Hosts)
	addRows(report.Prefixes, x.Prefixes)
}
