package commandline

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const serviceAnnotation = "is-service"

// logQueues has the destinations of a service, which ExecuteRoot flushes.
var logQueues []*logQueue

// MarkService makes command independent of its log's destinations, which may then block, fail or be closed.
func MarkService(command *cobra.Command) {
	command.Annotations = map[string]string{serviceAnnotation: "true"}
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
	wrap := func(destination io.Writer) io.Writer { return destination }
	if command.Annotations[serviceAnnotation] != "" {
		// Go ends a process whose standard output or error has no reader.
		signal.Ignore(syscall.SIGPIPE)
		wrap = func(destination io.Writer) io.Writer {
			queue := &logQueue{destination: destination}
			logQueues = append(logQueues, queue)
			return queue
		}
		command.Root().SetErr(wrap(command.ErrOrStderr()))
	}
	targets, err := command.Flags().GetStringSlice("log-outputs")
	var writers []io.Writer
	for _, target := range targets {
		switch target {
		case "default", "stderr", "systemd/journal": // The journal collects the standard error of a service.
			writers = append(writers, command.ErrOrStderr())
		case "stdout":
			writers = append(writers, wrap(command.OutOrStdout()))
		default:
			file, err := os.OpenFile(target, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
			if err != nil {
				return nil, err
			}
			writers = append(writers, wrap(file))
		}
	}
	return io.MultiWriter(writers...), err
}

func flushLogs() {
	deadline := time.Now().Add(logFlushTimeout)
	for _, queue := range logQueues {
		queue.flushLines(deadline)
	}
}
