// Package commandline has what the executables share: log flags, environment variables, signals and errors.
package commandline

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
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
	if err := cmp.Or(applyEnvironment(command.Flags()), trimLists(command.Flags())); err != nil {
		return err
	}
	if err := installLogger(command); err != nil {
		return err
	}
	return checkEnvironment(command)
}

func addLogFlags(flags *pflag.FlagSet) {
	flags.String("log-level", "info", "least severe `level` to log: debug, info, warn or error")
	flags.String("log-format", "console", "log `format`: console or json")
	flags.StringSlice("log-outputs", []string{"stderr"}, "`targets` of the log: stderr, stdout, or files to append to")
}

func installLogger(command *cobra.Command) error {
	level, text := slog.LevelError, command.Flag("log-level").Value.String()
	// etcd has two higher levels, and nothing is logged at them here.
	if text != "panic" && text != "fatal" {
		if err := level.UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("--log-level must be debug, info, warn or error: %w", err)
		}
	}
	output, err := openLogOutputs(command)
	if err != nil {
		return fmt.Errorf("--log-outputs: %w", err)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format := command.Flag("log-format").Value.String(); format {
	case "console":
		slog.SetDefault(slog.New(slog.NewTextHandler(output, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(output, options)))
	default:
		return fmt.Errorf("--log-format must be console or json, not %q", format)
	}
	return nil
}

// openLogOutputs leaves its files open for the life of the process.
func openLogOutputs(command *cobra.Command) (io.Writer, error) {
	targets, err := command.Flags().GetStringSlice("log-outputs")
	var writers []io.Writer
	for _, target := range targets {
		switch target {
		case "default", "stderr", "systemd/journal": // The journal collects the standard error of a service.
			writers = append(writers, command.ErrOrStderr())
		case "stdout":
			writers = append(writers, command.OutOrStdout())
		default:
			file, err := os.OpenFile(target, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
			if err != nil {
				return nil, err
			}
			writers = append(writers, file)
		}
	}
	return io.MultiWriter(writers...), err
}
