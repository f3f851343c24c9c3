// Package commandline has what the executables share: log flags, environment variables, signals and errors.
package commandline

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// ConfigureRoot adds the log flags to root, and sets how it and its subcommands read flags and report errors.
func ConfigureRoot(root *cobra.Command) {
	root.SilenceUsage, root.SilenceErrors = true, true
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return configureCommand(command) }
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, command.CommandPath())
	})
	addLogFlags(root.PersistentFlags())
}

// ExecuteRoot runs root, and ends the process after an error.
func ExecuteRoot(root *cobra.Command) {
	// The first signal cancels the command's context; the second ends the process.
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals)
	err := root.ExecuteContext(ctx)
	if err != nil {
		fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", root.Name(), err)
	}
	if flushLogs(); err != nil {
		os.Exit(1)
	}
}

// configureCommand runs before every subcommand. It fills unset flags from
// the environment and installs the default logger.
func configureCommand(command *cobra.Command) error {
	if err := cmp.Or(applyEnvironment(command.Flags()), trimLists(command.Flags())); err != nil {
		return err
	}
	if err := installLogger(command); err != nil {
		return err
	}
	return checkEnvironment(command)
}
