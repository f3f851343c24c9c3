package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

var errBucketDamaged = errors.New("the bucket is damaged. Keep every member's data directory. A running member repairs it with new checkpoints, for damaged content only after a member has read it, which a member with an empty directory does at its start; " +
	"if none can start, put the objects back or run `tailrace restore --from-data-dir DIR --store NEW-URL`")

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check that the bucket is whole, and up to which revision",
		Long: "Read every checkpoint and the log above them, from the bucket alone, and report each missing or damaged object.\n" +
			"The exit status is 1 if a restore may need one of them. Members may run meanwhile, and nothing is written to the bucket.",
		Args: cobra.NoArgs,
	}
	flags, output, workDirectory := addStoreFlags(command), addOutputFlag(command.Flags()), addWorkDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		bucket, err := flags.openBucket(command.Context())
		if err != nil {
			return err
		}
		// The rest of the bucket is verified even then.
		outageErr := bucket.CheckEarlierLogStores(command.Context())
		if flags.skipsUnreachable = errors.Is(outageErr, replay.ErrWindowUnreachable); flags.skipsUnreachable {
			if bucket, err = flags.openBucket(command.Context()); err != nil {
				return err
			}
		} else if outageErr != nil {
			return outageErr
		}
		directory, err := os.MkdirTemp(*workDirectory, "tailrace-verify-")
		if err != nil {
			return fmt.Errorf("--work-dir: %w", err)
		}
		defer os.RemoveAll(directory)
		verification, err := bucket.Verify(command.Context(), filepath.Join(directory, "state"))
		if err != nil {
			return err
		}
		verification.IsWhole = verification.IsWhole && outageErr == nil
		if err := output.write(command.OutOrStdout(), verification, verification.WriteText); err != nil || verification.IsWhole {
			return err
		}
		if errors.As(bucket.LogLoss, new(*objectstore.ContradictionError)) {
			return fmt.Errorf("%w: %w", bucket.LogLoss, errBucketDamaged)
		}
		return cmp.Or(outageErr, bucket.LogLoss, errBucketDamaged) // An outage is no damage.
	}
	return command
}
