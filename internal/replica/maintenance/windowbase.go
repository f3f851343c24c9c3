package maintenance

import (
	"context"
	"slices"

	"github.com/nilvane/tailrace/internal/state/catalog"
)

// keepOnlyWindowBase changes the Drop of the oldest checkpoint in operations to a Retain if nothing
// else can start the recovery window. Its damage mark may come from the faulty disk or link of one member.
// The mark may also be true, and a retained checkpoint has none, so the next usable checkpoint is retained too.
func (c *Collector) keepOnlyWindowBase(ctx context.Context, operations []catalog.Operation) error {
	current := c.config.Log.GetCatalog()
	if c.planWindow(current).Floor != 0 {
		return nil
	}
	for _, id := range findWindowBaseIDs(current) {
		index := slices.Index(operations, catalog.Operation{Kind: catalog.Drop, ID: id})
		if index < 0 {
			continue
		}
		// After a truncation the oldest state is correct, because it is the replay base.
		if isTruncated, err := c.config.LogStore.IsRetired(ctx, 1); !isTruncated {
			return err
		}
		operations[index].Kind = catalog.Retain
	}
	return nil
}

// findWindowBaseIDs returns the oldest checkpoint of current, and the next one without a damage mark.
func findWindowBaseIDs(current catalog.Catalog) (ids []uint64) {
	for _, retained := range current.Retained {
		ids = append(ids, retained.ID)
	}
	for _, verified := range current.Verified {
		if !verified.IsDamaged || len(ids) == 0 || verified.ID < slices.Min(ids) {
			ids = append(ids, verified.ID)
		}
	}
	slices.Sort(ids)
	return ids[:min(len(ids), 2)]
}
