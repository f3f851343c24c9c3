package inspect

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nilvane/tailrace/internal/base/commandline"
)

// WriteTable prints the status for a terminal.
func (s Status) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	var zones []string
	for _, zone := range slices.Sorted(maps.Keys(s.ServingByZone)) {
		zones = append(zones, fmt.Sprintf("%d in %s", s.ServingByZone[zone], commandline.EscapeText(cmp.Or(zone, "no zone"))))
	}
	fmt.Fprintf(table, "Cluster\t%s\nServing\t%s\nTail\t%d\n", s.ClusterID, cmp.Or(strings.Join(zones, ", "), "no member"), s.Log.Tail)
	fmt.Fprintf(table, "Retained log\t%d entries, %s", s.Log.EntryCount, humanize.IBytes(uint64(s.Log.Bytes)))
	if s.Log.EntryCount > 0 {
		fmt.Fprintf(table, ", from position %d (%s)", s.Log.FirstPosition, s.formatAge(s.Log.OldestAt))
	}
	writeSpace(table, s.Space)
	s.writeRecovery(table)
	for _, gap := range s.Log.Gaps {
		fmt.Fprintf(table, "\nGap\t%s; run `tailrace verify`", gap)
	}
	for _, stop := range s.Stops {
		fmt.Fprintf(table, "\nStop\t%s", commandline.EscapeText(stop.String()))
	}
	if s.Move != nil {
		fmt.Fprintf(table, "\nMove\t%s", s.Move)
	}
	s.writeLogStores(table)
	writeMissingLinks(table, s.MissingLinks)
	writePendingUpgrade(table, s.Upgrade)
	for _, m := range s.Members {
		if m.SlowReason != "" {
			fmt.Fprintf(table, "\nSlow\t%s: %s", commandline.EscapeText(m.Name), m.SlowReason)
		}
		writeDownload(table, m)
	}
	fmt.Fprintf(table, "\nRequests\t%.1f PUT/s, %.1f GET/s: about $%.0f a month\n", s.Requests.PutsPerSecond, s.Requests.GetsPerSecond, s.Requests.DollarsPerMonth)
	fmt.Fprintf(table, "Transfer\t%.1f MB/s between zones: about $%.0f a month\n", s.Transfer.BytesPerSecond/1e6, s.Transfer.DollarsPerMonth)
	fmt.Fprintf(table, "Total\tabout $%.0f a month, with storage\n", s.DollarsPerMonth)

	fmt.Fprint(table, "\nMEMBER\tZONE\tSTATE\tREPORTED\tPOSITION\tLAG\tREVISION\tWIN RATE\tVERSION\tCLIENT URLS\n")
	for _, m := range s.Members {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%d\t%.0f%% of %d\t%s\t%s\n", commandline.EscapeText(m.Name), commandline.EscapeText(cmp.Or(m.Zone, "-")), m.State,
			s.formatAge(m.ReportedAt), m.AppliedPosition, m.Lag, m.Revision, 100*m.WinRate, m.ClaimCount, commandline.EscapeText(m.Version), commandline.EscapeText(strings.Join(m.ClientURLs, ",")))
	}
	fmt.Fprint(table, "\nCHECKPOINT\tPOSITION\tSIZE\tVERIFIED\n")
	for _, c := range s.Checkpoints {
		size := humanize.IBytes(uint64(c.Bytes))
		if c.IsDamaged {
			size = "damaged"
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\n", c.ID, c.Position, size, s.formatAge(c.VerifiedAt))
	}
	return table.Flush()
}

func (s Status) formatAge(instant time.Time) string {
	return max(s.Time.Sub(instant), 0).Round(time.Second).String() + " ago"
}
