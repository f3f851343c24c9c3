package inspect

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// MissingLink is a peer link that one live member reports that it cannot connect to another.
type MissingLink struct {
	From     string   `json:"from"`
	To       string   `json:"to"`
	PeerURLs []string `json:"peer_urls"`
}

func findMissingLinks(records []registry.Record, now time.Time) (links []MissingLink) {
	for _, from := range records {
		for _, to := range records {
			if from.IsLive(now) && to.IsLive(now) && slices.Contains(from.MissingLinks, to.ID) {
				links = append(links, MissingLink{From: from.Name, To: to.Name, PeerURLs: to.PeerURLs})
			}
		}
	}
	slices.SortFunc(links, func(a, b MissingLink) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From)) })
	return links
}

// writeMissingLinks writes one row for each member that others cannot reach.
func writeMissingLinks(table io.Writer, links []MissingLink) {
	for index, link := range links {
		text := ", " + link.From
		if index == 0 || link.To != links[index-1].To {
			fmt.Fprint(table, "\nNo link\t")
			text = fmt.Sprintf("to %s at %s from %s", link.To, strings.Join(link.PeerURLs, ","), link.From)
		}
		fmt.Fprint(table, commandline.EscapeText(text))
	}
}
