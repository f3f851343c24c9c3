package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// configureCommand runs before every subcommand. It fills unset flags from
// the environment and installs the default logger.
func configureCommand(command *cobra.Command) error {
	if err := applyEnvironment(command.Flags()); err != nil {
		return err
	}
	return installLogger(command)
}

func applyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "TAILRACE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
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
