package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const storeFailureTimeout = 10 * time.Minute

// limitStoreRetries makes a long outage of the store end each of commands, as Ctrl-C does. A member must outlast one.
func limitStoreRetries(commands ...*cobra.Command) []*cobra.Command {
	for _, command := range commands {
		run := command.RunE
		command.RunE = func(command *cobra.Command, arguments []string) error {
			ctx, cancel := retry.WithFailureTimeout(command.Context(), storeFailureTimeout)
			defer cancel(nil)
			command.SetContext(ctx)
			err := run(command, arguments)
			if cause := context.Cause(ctx); errors.Is(cause, objectstore.ErrUnavailable) && !errors.Is(err, cause) {
				return errors.Join(cause, err)
			}
			return err
		}
	}
	return commands
}
