package storecheck

import (
	"fmt"
	"io"
	"text/tabwriter"
)

func (l Latency) String() string {
	if l == (Latency{}) {
		return "-"
	}
	return fmt.Sprintf("%.1f / %.1f", l.P50, l.P99)
}

// WriteText prints the report for a terminal.
func (r Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(r.Estimates) > 0 {
		fmt.Fprintf(table, "Times are p50 / p99 in ms. A GET of a vacant key takes %v.\n\n", r.Get)
		fmt.Fprintln(table, "RACERS\tWINNING PUT\tOTHER PUTS\tOCCUPIED\tCONFLICTS\tTHROTTLED\tERRORS")
		for _, race := range r.Races {
			fmt.Fprintf(table, "%d\t%v\t%v\t%d\t%d\t%d\t%d\n", race.RacerCount, race.Winner, race.Loser, race.ExistsCount, race.ConflictCount, race.ThrottledCount, race.ErrorCount)
		}
		single, widest := r.Races[0], r.Races[len(r.Races)-1]
		fmt.Fprintf(table, "\nWith %d racers, a PUT's p99 is %.0f%% of that with one.\n\n", widest.RacerCount, 100*widest.Winner.P99/single.Winner.P99)
		fmt.Fprintln(table, "--put-budget\tBEST RACERS\tEXPECTED WRITE\tREQUESTS A MONTH, IF ALWAYS BUSY")
		for _, estimate := range r.Estimates {
			fmt.Fprintf(table, "%d\t%d\t%v\t$%.0f\n", estimate.PutBudget, estimate.RacerCount, estimate.Write, estimate.DollarsPerMonth)
		}
		fmt.Fprintln(table)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(table, "Note:", note)
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(table, "Problem:", problem)
	}
	if r.IsSafe {
		fmt.Fprintln(table, "Verdict: SAFE, as far as one client can see while the store is healthy. It cannot test a power loss.")
	} else {
		fmt.Fprintln(table, "Verdict: UNSAFE")
	}
	return table.Flush()
}
