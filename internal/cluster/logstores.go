package cluster

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// CheckLogStores is CheckStore for the log stores of the cluster in store. logStores may be empty.
func CheckLogStores(ctx context.Context, store objectstore.Backend, logStores []objectstore.Backend, policy DurabilityPolicy, logger *slog.Logger) error {
	if len(logStores) == 0 {
		return nil
	}
	if err := checkLogLocations(store, logStores); err != nil {
		return err
	}
	if zone := logStores[0].Capabilities().Zone; zone != "" && zone == logStores[len(logStores)-1].Capabilities().Zone && policy == CheckDurability {
		return fmt.Errorf("the log would lie in zone %s alone, whose loss %w "+
			"(give two --log-store in different zones, or pass --assume-durable-store, which is Store.AssumeDurable in Go)", zone, zonalError{})
	}
	for _, logStore := range logStores {
		if err := CheckLogStore(ctx, logStore, policy, logger); err != nil {
			return fmt.Errorf("log store %s: %w", logStore.Location(), err)
		}
	}
	return checkLogAliases(ctx, store, logStores)
}

// zonalError is objectstore.ErrNotDurable without its text, which names a power loss.
type zonalError struct{}

func (zonalError) Error() string { return "can lose acknowledged writes" }

func (zonalError) Unwrap() error { return objectstore.ErrNotDurable }
