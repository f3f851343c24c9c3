package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/inspect"
)

// positionValue is always decimal, because the keys of the log pad positions with zeros.
type positionValue uint64

func (v *positionValue) Type() string   { return "uint64" }
func (v *positionValue) String() string { return strconv.FormatUint(uint64(*v), 10) }

func (v *positionValue) Set(text string) error {
	position, err := strconv.ParseUint(text, 10, 64)
	*v = positionValue(position)
	return err
}

func newLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log [KEY]",
		Short: "Decode log entries, for debugging",
		Long: "Decode log entries, for debugging. They hold what was proposed: members may have refused a\n" +
			"command when they applied it, and they skip a batch that has expired or occurs again.\n" +
			"`tailrace history` lists what took effect. With a filter, only the commands that may write a selected key are shown.",
		Args: cobra.MaximumNArgs(1),
	}
	flags, output := addStoreFlags(command), addOutputFlag(command.Flags())
	filter := addFilterFlags(command.Flags())
	var query inspect.LogQuery
	command.Flags().Var((*positionValue)(&query.From), "from", "first `position` (default: --since with a filter, else the last --count entries)")
	command.Flags().IntVar(&query.Count, "count", 20, "`number` of entries to show; unlimited by default with a filter")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if query.Count < 1 {
			return fmt.Errorf("--count must be positive, not %d", query.Count)
		}
		bucket, err := flags.openBucket(command.Context())
		if err != nil {
			return err
		}
		isChanged := command.Flags().Changed
		if isChanged("from") && isChanged("since") {
			return errors.New("give either --from or --since, not both")
		}
		if query.ShowsValues = *filter.showsValues; len(arguments) > 0 || slices.ContainsFunc([]string{"prefix", "since", "until", "by-user"}, isChanged) {
			if query.Filter, err = filter.buildFilter(readPresentTime(bucket.Source), arguments); err != nil {
				return err
			}
			if !isChanged("count") {
				query.Count = math.MaxInt
			}
		}
		return bucket.ListEntries(command.Context(), query, func(entry inspect.Entry) error {
			return output.write(command.OutOrStdout(), entry, entry.WriteText)
		})
	}
	return command
}
