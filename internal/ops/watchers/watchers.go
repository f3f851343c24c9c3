// Package watchers lists the open watches of all members.
package watchers

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/ops/gather"
)

// Report holds the first groups of the selected watches. JSON has keys in base64, as that of etcdctl does.
type Report struct {
	Groups []Group `json:"groups"`
	// HasMore is set if the limit has omitted groups. TotalCount includes their watches.
	HasMore     bool                   `json:"more"`
	TotalCount  int64                  `json:"total"`
	MemberCount int                    `json:"members"`
	Missing     []gather.MissingMember `json:"missing_members"`
}

// Group counts the watches of one user and host on one range.
type Group struct {
	Key      []byte `json:"key"`
	RangeEnd []byte `json:"range_end,omitzero"`
	User     string `json:"user,omitzero"`
	Host     string `json:"host,omitzero"`
	Count    int64  `json:"count"`
}

// Collect returns up to limit groups of the watches that overlap keys.
func Collect(ctx context.Context, cluster *gather.Cluster, keys keyrange.Range, limit uint32) (Report, error) {
	report := Report{Groups: []Group{}, Missing: []gather.MissingMember{}}
	for token := ""; ; {
		newRequest := func(asksPeers bool) *adminpb.WatchersRequest {
			return &adminpb.WatchersRequest{Key: keys.Key, RangeEnd: keys.End, AllMembers: asksPeers, Limit: limit - uint32(len(report.Groups)), PageToken: token}
		}
		page, missing, err := gather.Collect(ctx, cluster, gather.Question[*adminpb.WatchersResponse]{
			Merge: newRequest(false).MergeResponses,
			Ask: func(ctx context.Context, conn *grpc.ClientConn, asksPeers bool) (*adminpb.WatchersResponse, error) {
				return adminpb.NewOperatorClient(conn).ListWatchers(ctx, newRequest(asksPeers))
			},
		})
		if err != nil {
			return report, err
		}
		for _, group := range page.Groups {
			report.Groups = append(report.Groups, Group{group.Key, group.RangeEnd, group.User, group.Host, group.Count})
		}
		for _, member := range missing {
			if !slices.ContainsFunc(report.Missing, func(known gather.MissingMember) bool { return known.Name == member.Name }) {
				report.Missing = append(report.Missing, member)
			}
		}
		report.TotalCount, report.MemberCount = page.TotalCount, len(page.Coverage.GetMemberIds())
		if token, report.HasMore = page.NextPageToken, page.NextPageToken != ""; !report.HasMore || len(report.Groups) >= int(limit) {
			return report, nil
		}
	}
}

func (g Group) formatKeys() string {
	switch keys := (keyrange.Range{Key: g.Key, End: g.RangeEnd}); {
	case len(g.RangeEnd) == 0:
		return fmt.Sprintf("key %q", g.Key)
	case keys.IsUnbounded() && string(g.Key) == "\x00":
		return "all keys"
	case slices.Equal(keyrange.NewPrefixRange(g.Key).End, g.RangeEnd):
		return fmt.Sprintf("prefix %q", g.Key)
	case keys.IsUnbounded():
		return fmt.Sprintf("from %q", g.Key)
	}
	return fmt.Sprintf("range %q..%q", g.Key, g.RangeEnd)
}

// WriteTable prints the report for a terminal.
func (r Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d watches on %d members\n%s", r.TotalCount, r.MemberCount, gather.FormatMissing(r.Missing))
	if len(r.Groups) > 0 {
		fmt.Fprint(table, "\nWATCHES\tUSER\tHOST\tKEYS\n")
	}
	for _, group := range r.Groups {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", group.Count, commandline.EscapeText(cmp.Or(group.User, "-")), commandline.EscapeText(cmp.Or(group.Host, "-")), group.formatKeys())
	}
	if r.HasMore {
		fmt.Fprint(table, "More rows follow: raise --limit, or give a narrower KEY\n")
	}
	return table.Flush()
}
