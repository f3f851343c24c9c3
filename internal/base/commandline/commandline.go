// Package commandline has what the executables share: log flags, environment variables, signals and errors.
package commandline

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		os.Exit(1)
	}
}

// configureCommand runs before every subcommand. It fills unset flags from
// the environment and installs the default logger.
func configureCommand(command *cobra.Command) error {
	if err := applyEnvironment(command.Flags()); err != nil {
		return err
	}
	return installLogger(command)
}

// FormatVariableName returns the environment variable of a flag.
func FormatVariableName(flagName string) string {
	return "TAILRACE_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

func applyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := FormatVariableName(flag.Name)
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", variable, err))
			}
		}
	})
	return errors.Join(errs...)
}

func addLogFlags(flags *pflag.FlagSet) {
	flags.String("log-level", "info", "least severe `level` to log: debug, info, warn or error")
	flags.String("log-format", "console", "log `format`: console or json")
}

func installLogger(command *cobra.Command) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(command.Flag("log-level").Value.String())); err != nil {
		return fmt.Errorf("--log-level must be debug, info, warn or error: %w", err)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format := command.Flag("log-format").Value.String(); format {
	case "console":
		slog.SetDefault(slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)))
	default:
		return fmt.Errorf("--log-format must be console or json, not %q", format)
	}
	return nil
}
