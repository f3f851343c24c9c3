package move

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// WriteResult follows a successful Run. It prints what the operator has yet to do.
func (p *Plan) WriteResult(ctx context.Context, output io.Writer) error {
	logURLs, err := p.findOldLogStores(ctx)
	if err != nil {
		return fmt.Errorf("the move is complete, but the old log stores cannot be listed (repeat the command): %w", err)
	}
	identity, err := cluster.Load(ctx, p.config.Target) // A repeated command may lack the flags that the move had.
	if err != nil {
		return fmt.Errorf("the move is complete, but its target cannot be read (repeat the command): %w", err)
	}
	targetURL, oldURLs := p.config.Target.Location().String(), append([]string{p.config.Source.Location().String()}, logURLs...)
	var text strings.Builder
	fmt.Fprintf(&text, "Moved cluster %x to %s at log position %d.\n", p.Source.Identity.ClusterID, targetURL, p.origin.SealPosition)
	fmt.Fprintf(&text, "Change --store to %s for every member and tool before you delete %s.\n", targetURL, strings.Join(oldURLs, " and then "))
	for _, oldURL := range oldURLs {
		for _, newURL := range append(identity.Log.ListURLs(), targetURL) {
			if cluster.IsURLWithin(newURL, oldURL) {
				fmt.Fprintf(&text, "The cluster now uses %s, so delete %s only if that is on another server.\n", newURL, oldURL)
			}
		}
	}
	_, err = io.WriteString(output, text.String())
	return err
}

// findOldLogStores returns the log stores that still belong to the source. A replaced one may have been given to another cluster.
func (p *Plan) findOldLogStores(ctx context.Context) (oldURLs []string, err error) {
	chains, err := p.Source.LogStore.ListChains(ctx)
	if err != nil {
		return nil, err
	}
	recentURLs := p.listRecentLogURLs()
	urls := slices.Clone(recentURLs)
	for _, chain := range chains {
		urls = append(urls, chain.Head.URL, chain.Tail.URL)
	}
	slices.Sort(urls)
	for _, url := range slices.Compact(slices.DeleteFunc(urls, func(url string) bool { return url == "" })) {
		var marker cluster.LogMarker
		err := p.callSourceLogStore(ctx, url, func(ctx context.Context, logStore objectstore.Store) error {
			body, err := retry.GetBounded(ctx, logStore, cluster.IdentityKey)
			if err != nil {
				return err
			}
			return json.Unmarshal(body, &marker)
		})
		switch {
		case errors.Is(err, objectstore.ErrNotFound), errors.Is(err, objectstore.ErrNoBucket):
		case err != nil && !slices.Contains(recentURLs, url):
			p.config.Logger.Warn("cannot tell whether a replaced log store still belongs to the source", "log_store", url, "error", err)
		case err != nil, marker.ClusterID == p.Source.Identity.ClusterID && marker.StoreURL == p.Source.Identity.Log.StoreURL && marker.MoveID != p.origin.MoveID:
			oldURLs = append(oldURLs, url)
		}
	}
	return oldURLs, ctx.Err()
}
