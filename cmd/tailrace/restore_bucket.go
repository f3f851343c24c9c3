package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/ops/replay"
)

// bucketSourceFlags holds the flags of `restore --from`.
type bucketSourceFlags struct {
	store      storeFlags
	point      *pointFlags
	acceptsGap bool
}

func addBucketSourceFlags(flags *pflag.FlagSet) *bucketSourceFlags {
	f := &bucketSourceFlags{point: addPointFlags(flags)}
	f.store.addSourceFlags(flags)
	flags.BoolVar(&f.acceptsGap, "accept-gap", false, "if the log of --from has a gap, restore the last whole revision and lose the later writes")
	return f
}

func restoreBucket(ctx context.Context, loader *loader, flags *bucketSourceFlags) error {
	flags.store.inheritEndpoints(loader.command.Flags(), loader.store.options)
	flags.store.skipsUnreachable = flags.acceptsGap
	source, err := flags.store.openSource(ctx)
	if err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	point, err := flags.point.buildPoint(readPresentTime(source))
	if err != nil {
		return err
	}
	replayed, err := source.Open(ctx, loader.options.Directory, point)
	if replayed == nil {
		return err
	}
	defer replayed.Close()
	if err == nil {
		err = replayed.AdvancePastHoles(ctx, point)
	}
	if err == nil {
		err = replayed.CheckStopReports(ctx, point)
	}
	output := loader.command.OutOrStdout()
	if gap, isGap := errors.AsType[*replay.GapError](err); isGap && !flags.acceptsGap {
		return fmt.Errorf("%w (nothing was created; --accept-gap restores that revision and loses the later writes)", gap)
	} else if isGap {
		fmt.Fprintf(output, "Stopped at a gap: %v\n", gap)
	} else if err != nil {
		return err
	}
	fmt.Fprintf(output, "Replayed cluster %x to revision %d of %s (log position %d)\n",
		source.Identity.ClusterID, replayed.Revision(), replay.FormatTime(replayed.GetTime()), replayed.Position())
	contents, err := replayed.ExportContents()
	if err != nil {
		return err
	}
	defer contents.Close()
	if point.Revision == replayed.Revision() {
		last, err := source.ReadLastSummary(ctx, loader.options.Directory, point.Revision)
		if err != nil {
			return fmt.Errorf("read the users and roles that precede revision %d: %w", point.Revision+1, err)
		}
		contents.SetLastSummary(last)
	}
	return loader.loadContents(ctx, contents)
}
