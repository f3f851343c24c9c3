package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/ops/revert"
)

// revisionRange is the value of --undo.
type revisionRange struct{ first, last int64 }

func (r *revisionRange) Type() string { return "revisions" }

func (r *revisionRange) String() string {
	if r.first == 0 {
		return ""
	}
	return revert.FormatRevisions(r.first, r.last)
}

func (r *revisionRange) Set(text string) error {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseInt(firstText, 10, 64)
	last, lastErr := strconv.ParseInt(lastText, 10, 64)
	if firstErr != nil || lastErr != nil || first < 2 || last < first {
		return errors.New("expected a revision from 2 on, such as 8113, or an ascending range, such as 8113-8120")
	}
	*r = revisionRange{first, last}
	return nil
}

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert KEY",
		Short: "Undo changes to a key or a prefix of a running cluster",
		Long: "Show how to return a key or a prefix to its state at --at or --revision, or to undo only the revisions in --undo.\n" +
			"With --yes, write that through the API, in one transaction. A key that has changed since is left as it is.\n" +
			"A compacted state needs a replay: here with --store, or on a member for an operator.\n" +
			"The flags that the preview prints also resume an interrupted revert.",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	access := addOperatorFlags(command, "`name[:password]` of a user who may read and write the keys")
	access.connection.requiresCurrentMember = true
	flags.Lookup("endpoints").Usage = "client `URLs` of members"
	point, isPrefix, workDirectory := addPointFlags(flags), addPrefixFlag(flags), addWorkDirectoryFlag(command)
	report := revertReport{format: addOutputFlag(flags), showsValues: addShowValuesFlag(flags)}
	flags.BoolVar(&report.isConfirmed, "yes", false, "write the changes")
	flags.BoolVar(&report.allowsSplit, "allow-split", false, "write changes that exceed the limits of a transaction in several, without asking")
	var options revert.Options
	var undone revisionRange
	flags.Var(&undone, "undo", "undo only this revision, or these `revisions` as FIRST-LAST, and leave other changes alone")
	flags.Int64Var(&options.PreviewRevision, "preview-revision", 0, "`revision` of an earlier preview; keys that changed after it are left as they are (default: the current one)")
	flags.BoolVar(&options.IncludesLeased, "include-leased", false, "also revert keys that had or have a lease, which can break a lock; a key whose lease has ended returns without one")
	commandline.RefuseVariables(flags, "prefix", "at", "revision", "yes")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		ctx := command.Context()
		if point.isSet() == (undone.first != 0) {
			return errors.New("give --at or --revision, or else --undo")
		} else if options.PreviewRevision < 0 {
			return fmt.Errorf("--preview-revision must be positive, not %d", options.PreviewRevision)
		}
		if options.Keys, err = buildKeyRange(arguments[0], *isPrefix); err != nil {
			return err
		}
		session, err := access.openSession(ctx, true)
		if err != nil {
			return err
		}
		defer session.close()
		if session.source != nil {
			if err := session.source.CheckUnsealed(); err != nil {
				return err
			}
		}
		options.Source, options.Client = session.source, session.client
		options.TransactionLimit = revert.TransactionSize{KeyCount: session.caller.MaxTxnOps, ByteCount: session.caller.MaxRequestBytes}
		if undone.first != 0 {
			options.Target.Revision, options.LastUndoneRevision = undone.first-1, undone.last
		} else if options.Target, err = point.buildPoint(session.present); err != nil {
			return err
		}
		if options.Directory, err = os.MkdirTemp(*workDirectory, "tailrace-revert-"); err != nil {
			return fmt.Errorf("--work-dir: %w", err)
		}
		defer os.RemoveAll(options.Directory)
		plan, err := revert.NewPlan(ctx, options)
		if err != nil {
			return explainCallError(err)
		}
		report.output, report.isSingleKey = command.OutOrStdout(), !*isPrefix
		return report.runPlan(ctx, plan)
	}
	return command
}

// revertReport prints a line for each step, then the preview's summary, and then the same for the writes.
type revertReport struct {
	output                   io.Writer
	format                   *outputFormat
	showsValues              *bool
	isConfirmed, allowsSplit bool
	isSingleKey              bool
}

func (r revertReport) writeStep(step revert.Step) error {
	described := step.Describe(*r.showsValues)
	return r.format.write(r.output, described, described.WriteText)
}

func (r revertReport) runPlan(ctx context.Context, plan *revert.Plan) error {
	summary, err := plan.Summarize(func(step revert.Step) error { return errors.Join(ctx.Err(), r.writeStep(step)) })
	if err == nil {
		err = r.format.write(r.output, summary, func(output io.Writer) error { return summary.WriteText(output, r.isConfirmed) })
	}
	if err == nil && r.isSingleKey && len(summary.Counts) == 0 {
		slog.Warn("there is no change to this one key; to select all keys that start with it, add --prefix")
	}
	if err != nil || !r.isConfirmed {
		return err
	}
	if !summary.IsAtomic && !r.allowsSplit && !askToSplit(ctx) {
		return fmt.Errorf("nothing was changed, because the revert does not fit in one transaction (raise the limits with `tailrace settings`, or split it with %s)", summary.FormatFlags())
	}
	outcome, err := plan.Apply(ctx, r.writeStep)
	if err != nil {
		return fmt.Errorf("the revert stopped after about %d keys (resume it with %s): %w", outcome.Written, summary.FormatFlags(), err)
	}
	err = r.format.write(r.output, outcome, outcome.WriteText)
	if outcome.Changed > 0 && summary.LastUndoneRevision != 0 {
		err = errors.Join(err, fmt.Errorf("%d keys changed after revision %d, and were not reverted", outcome.Changed, summary.LastUndoneRevision))
	} else if outcome.Changed > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys changed after the preview, and were not reverted", outcome.Changed))
	}
	if outcome.TooLarge > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys are too large for a conditional write, and were not reverted (raise --max-request-bytes or --max-key-size with `tailrace settings`, and resume with %s)",
			outcome.TooLarge, summary.FormatFlags()))
	}
	return err
}

// askToSplit returns false without a terminal.
func askToSplit(ctx context.Context) bool {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return false
	}
	fmt.Fprint(os.Stderr, "Split it into several transactions? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // The end of the input declines.
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		return answer == "y" || answer == "yes"
	case <-ctx.Done():
		return false
	}
}
