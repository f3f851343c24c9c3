package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/revert"
)

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert KEY",
		Short: "Return a key or a prefix of a running cluster to an earlier state",
		Long: "Show how a key or a prefix differs from its state at --at or --revision, which may be compacted.\n" +
			"With --yes, write that state through the API. A key that changes after the preview is left as it is.\n" +
			"A large revert is not atomic. The flags that the preview prints also resume an interrupted one.",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	store, point, isPrefix := addStoreFlags(command), addPointFlags(flags), addPrefixFlag(flags)
	connection, workDirectory := addClientFlags(flags, []string{"127.0.0.1:2379"}, "client `URLs` of members"), addWorkDirectoryFlag(command)
	connection.requiresCurrentMember = true
	flags.Lookup("user").Usage = "`name[:password]` of a user who may read and write the keys"
	format, showsValues := addOutputFlag(flags), addShowValuesFlag(flags)
	isConfirmed := flags.Bool("yes", false, "write the changes")
	var options revert.Options
	flags.Int64Var(&options.PreviewRevision, "preview-revision", 0, "`revision` of an earlier preview; keys that changed after it are left as they are (default: the current one)")
	flags.BoolVar(&options.IncludesLeased, "include-leased", false, "also revert keys that had or have a lease, which can break a lock; a key whose lease has ended returns without one")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		ctx := command.Context()
		if !point.isSet() {
			return errors.New("give --at or --revision")
		} else if options.PreviewRevision < 0 {
			return fmt.Errorf("--preview-revision must be positive, not %d", options.PreviewRevision)
		}
		if options.Keys, err = buildKeyRange(arguments[0], *isPrefix); err != nil {
			return err
		}
		if options.Source, err = store.openSource(ctx); err != nil {
			return err
		}
		if err := options.Source.CheckUnsealed(); err != nil {
			return err
		}
		if options.Target, err = point.buildPoint(options.Source); err != nil {
			return err
		}
		if options.Client, err = connectToSource(ctx, connection, options.Source); err != nil {
			return err
		}
		defer options.Client.Close()
		if options.Directory, err = os.MkdirTemp(*workDirectory, "tailrace-revert-"); err != nil {
			return fmt.Errorf("--work-dir: %w", err)
		}
		defer os.RemoveAll(options.Directory)
		options.IsReadOnly = !*isConfirmed
		plan, err := revert.NewPlan(ctx, options)
		if err != nil {
			return err
		}
		return revertReport{command.OutOrStdout(), format, *showsValues}.runPlan(ctx, plan, *isConfirmed)
	}
	return command
}

// revertReport prints a line for each step, then the preview's summary, and then the same for the writes.
type revertReport struct {
	output      io.Writer
	format      *outputFormat
	showsValues bool
}

func (r revertReport) writeStep(step revert.Step) error {
	described := step.Describe(r.showsValues)
	return r.format.write(r.output, described, described.WriteText)
}

func (r revertReport) runPlan(ctx context.Context, plan *revert.Plan, isConfirmed bool) error {
	summary, err := plan.Summarize(func(step revert.Step) error { return errors.Join(ctx.Err(), r.writeStep(step)) })
	if err == nil {
		err = r.format.write(r.output, summary, func(output io.Writer) error { return summary.WriteText(output, isConfirmed) })
	}
	if err != nil || !isConfirmed {
		return err
	}
	outcome, err := plan.Apply(ctx, r.writeStep)
	if err != nil {
		return fmt.Errorf("the revert stopped after about %d keys (resume it with %s): %w", outcome.Written, summary.FormatFlags(), err)
	}
	err = r.format.write(r.output, outcome, outcome.WriteText)
	if outcome.Changed > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys changed after the preview, and were not reverted", outcome.Changed))
	}
	if outcome.TooLarge > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys are too large for a conditional write, and were not reverted (raise --max-request-bytes with `tailrace settings`, and resume with %s)",
			outcome.TooLarge, summary.FormatFlags()))
	}
	return err
}
