package inspect

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// selectSpace returns the report of the member that has applied the most, or nil if no member has made one.
func selectSpace(records []registry.Record) *registry.Space {
	var newest registry.Record
	for _, record := range records {
		isNewer := record.AppliedPosition > newest.AppliedPosition || record.AppliedPosition == newest.AppliedPosition && record.WrittenAt.After(newest.WrittenAt)
		if record.Space != nil && (newest.Space == nil || isNewer) {
			newest = record
		}
	}
	return newest.Space
}

// writeSpace starts each row with a line break.
func writeSpace(table io.Writer, space *registry.Space) {
	if space == nil {
		return
	}
	fmt.Fprintf(table, "\nQuota\t%s", formatQuotaUse(space.UsedBytes, space.HistoryBytes, space.QuotaBytes))
	if space.IsRefusingChurn {
		fmt.Fprint(table, "\nChurn\tthe writers of most of the history may not put until it is compacted; run `tailrace top`")
	}
	for _, prefix := range space.Prefixes {
		fmt.Fprintf(table, "\nPrefix quota\t%q: %s", prefix.Prefix, formatQuotaUse(prefix.UsedBytes, prefix.HistoryBytes, prefix.QuotaBytes))
		if prefix.UsedBytes >= prefix.QuotaBytes {
			fmt.Fprint(table, "; puts are refused")
		} else if prefix.IsMeasuring {
			fmt.Fprint(table, "; still counting older keys")
		}
	}
	if omittedCount := space.PrefixCount - len(space.Prefixes); omittedCount > 0 {
		fmt.Fprintf(table, "\nPrefix quota\t%d more with less use", omittedCount)
	}
	for _, alarm := range space.Alarms {
		fmt.Fprintf(table, "\nAlarm\t%s: %s", commandline.EscapeText(alarm.Type), commandline.EscapeText(alarm.Cause))
	}
}

func formatQuotaUse(usedBytes, historyBytes, quotaBytes int64) string {
	return fmt.Sprintf("%s of %s (%.0f%%), of which %s is history",
		humanize.IBytes(uint64(usedBytes)), humanize.IBytes(uint64(quotaBytes)), 100*float64(usedBytes)/float64(quotaBytes), humanize.IBytes(uint64(historyBytes)))
}
