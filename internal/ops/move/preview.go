package move

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/ops/inspect"
)

// WritePreview prints what the move will copy, and what the members will do.
func (p *Plan) WritePreview(ctx context.Context, output io.Writer) error {
	status, err := (&inspect.Bucket{Source: p.Source}).ReadStatus(ctx, pricing.Prices{})
	if err != nil {
		return err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Cluster %s can move from %s to %s, which has passed its tests.\n", status.ClusterID, p.config.Source.Location(), p.config.Target.Location())
	fmt.Fprintf(&text, "The move copies about %s: %d checkpoints and %d log entries.\n",
		humanize.IBytes(uint64(status.Recovery.Bytes)), len(status.Checkpoints)+status.Recovery.RetainedCheckpoints, status.Log.EntryCount)
	if urls := p.listLogStoreURLs(); len(urls) > 0 {
		fmt.Fprintf(&text, "The log continues in %s.\n", strings.Join(urls, " and "))
	} else if p.Source.Identity.Log.IsSeparate() {
		text.WriteString("The log leaves its log stores, and continues in the target itself (add --log-store with new prefixes to avoid that).\n")
	}
	text.WriteString("It then seals the source, which cannot be undone. A member that cannot reach the target with its own endpoint and credentials stops.\n")
	_, err = io.WriteString(output, text.String())
	return err
}
