package recovery

import (
	"context"
	"slices"

	"github.com/nilvane/tailrace/internal/state/catalog"
)

// keepOnlyWindowBase changes the Drop of the oldest checkpoint in operations to a Retain if nothing
// else can start the recovery window. Its damage mark may come from the faulty disk or link of one member.
func (c *collection) keepOnlyWindowBase(ctx context.Context, operations []catalog.Operation) error {
	current := c.log.GetCatalog()
	if len(current.Verified) == 0 {
		return nil
	}
	oldest := current.Verified[0]
	index := slices.Index(operations, catalog.Operation{Kind: catalog.Drop, ID: oldest.ID})
	hasOlderBase := len(current.Retained) > 0 && current.Retained[0].ID < oldest.ID
	if index < 0 || hasOlderBase || c.planWindow(current).Floor != 0 {
		return nil
	}
	// After a truncation its state is correct, because it is the replay base.
	isTruncated, err := c.isTruncatedAbove(ctx, 0)
	if isTruncated {
		operations[index].Kind = catalog.Retain
	}
	return err
}
