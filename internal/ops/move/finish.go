package move

import (
	"context"
	"errors"
)

// FinishSealed completes the move that has sealed config.Source, as a repeated command would, and never begins one.
// It takes the target's log stores from the target, and so ignores config.LogStores.
func FinishSealed(ctx context.Context, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p, err := openPlan(ctx, config)
	if err != nil || p.IsComplete() {
		return err
	}
	if p.Source.SealPosition == 0 {
		return errors.New("the source has no seal")
	}
	if p.layout, err = p.readLayout(ctx); err != nil {
		return addLocation(config.Target, err)
	}
	p.hasLayout = true
	return p.runSteps(ctx)
}
