package move

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// layoutKey, in the target, says where the copy of the log goes. It is create-only and precedes
	// that copy, because a repeated command skips what an earlier one has copied.
	layoutKey           = "move-layout.json"
	layoutFormatVersion = 1
)

type layoutObject struct {
	FormatVersion int               `json:"format_version"`
	Log           cluster.LogLayout `json:"log,omitzero"`
}

// decideLayout returns the layout of the reserved target, on which all commands of the move agree.
func (p *Plan) decideLayout(ctx context.Context, target objectstore.Store, moveID uint64) (cluster.LogLayout, error) {
	layout, err := p.loadLayout(ctx)
	if errors.Is(err, objectstore.ErrNotFound) {
		if err = p.proposeLayout(ctx, target, moveID); err == nil || errors.Is(err, objectstore.ErrExists) {
			return p.loadLayout(ctx)
		}
	}
	return layout, err
}

// loadLayout returns objectstore.ErrNotFound until a command has decided the layout. It fails if that has other log stores than this command.
func (p *Plan) loadLayout(ctx context.Context) (cluster.LogLayout, error) {
	body, err := retry.GetBounded(ctx, p.config.Target, layoutKey)
	if err != nil {
		return cluster.LogLayout{}, err
	}
	var stored layoutObject
	if err := json.Unmarshal(body, &stored); err != nil {
		return cluster.LogLayout{}, fmt.Errorf("%s: %w", layoutKey, err)
	}
	if stored.FormatVersion != layoutFormatVersion {
		return cluster.LogLayout{}, fmt.Errorf("%s has format version %d, expected %d (upgrade tailrace)", layoutKey, stored.FormatVersion, layoutFormatVersion)
	}
	if urls := p.listLogStoreURLs(); !slices.Equal(urls, stored.Log.ListURLs()) {
		return cluster.LogLayout{}, fmt.Errorf("this move has begun with --log-store %q, not %q (repeat it with those)", stored.Log.ListURLs(), urls)
	}
	return stored.Log, nil
}

func (p *Plan) proposeLayout(ctx context.Context, target objectstore.Store, moveID uint64) error {
	layout, err := cluster.CreateMoveLogLayout(ctx, p.config.Target, p.config.LogStores, p.Source.Identity.ClusterID, moveID)
	if err != nil {
		return err
	}
	if layout.IsSeparate() {
		layout.LastInitialSegment = cluster.AllSegments
	}
	body, err := json.Marshal(layoutObject{layoutFormatVersion, layout})
	if err != nil {
		return err
	}
	return retry.CreateBounded(ctx, target, layoutKey, body)
}

func (p *Plan) listLogStoreURLs() (urls []string) {
	for _, logStore := range p.config.LogStores {
		urls = append(urls, logStore.Location().String())
	}
	return urls
}
