package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore/logbuckets"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

// storeFlags holds --store and each provider's flags.
type storeFlags struct {
	url     string
	options backends.Options
	// skipsUnreachable is mirror.Options.SkipsUnreachable for openSource.
	skipsUnreachable bool
}

func addStoreFlags(command *cobra.Command) *storeFlags {
	flags := addOptionalStoreFlags(command)
	command.Flags().Lookup("store").Usage += " (required)"
	cobra.CheckErr(command.MarkFlagRequired("store"))
	return flags
}

func addOptionalStoreFlags(command *cobra.Command) *storeFlags {
	flags := &storeFlags{}
	command.Flags().StringVar(&flags.url, "store", "", "the cluster's bucket and prefix, as a `URL`: s3://BUCKET/PREFIX, az://ACCOUNT/CONTAINER/PREFIX or gs://BUCKET/PREFIX")
	command.Flags().StringVar(&flags.options.S3.Endpoint, "s3-endpoint", "", "`URL` of an S3-compatible server (default: AWS)")
	command.Flags().StringVar(&flags.options.S3.Encryption, "s3-encryption", "", "server-side `encryption` to request with each PUT: AES256, aws:kms or aws:kms:dsse (default: the bucket's)")
	command.Flags().StringVar(&flags.options.S3.KMSKeyID, "s3-kms-key-id", "", "KMS `key` to request with each PUT, for a bucket policy that requires one")
	addCloudFlags(command.Flags(), &flags.options)
	return flags
}

// addSourceFlags adds --from and each provider's flags for it.
func (f *storeFlags) addSourceFlags(flags *pflag.FlagSet) {
	options := &f.options.S3
	flags.StringVar(&f.url, "from", "", "bucket and prefix of the source cluster or of a copy, as a `URL` like that of --store")
	flags.StringVar(&options.Endpoint, "from-s3-endpoint", "", "`URL` of the server of --from; \"\" selects AWS (default: --s3-endpoint)")
	flags.StringVar(&options.Region, "from-region", "", "AWS `region` of --from (default: that of --store)")
	flags.StringVar(&options.Profile, "from-profile", "", "AWS `profile` with the credentials for --from (default: those for --store)")
	addCloudSourceFlags(flags, &f.options)
}

// inheritEndpoints applies the defaults of addSourceFlags.
func (f *storeFlags) inheritEndpoints(flags *pflag.FlagSet, target backends.Options) {
	if !flags.Changed("from-s3-endpoint") {
		f.options.S3.Endpoint = target.S3.Endpoint
	}
	inheritCloudEndpoints(flags, &f.options, target)
}

func addDurabilityFlag(command *cobra.Command) *cluster.DurabilityPolicy {
	return (*cluster.DurabilityPolicy)(command.Flags().Bool("assume-durable-store", false,
		"accept MinIO, SeaweedFS or versitygw, which lose acknowledged writes in a power loss unless their data is mounted with -o sync,dirsync, or a log in one zone"))
}

func (f *storeFlags) openStore(ctx context.Context) (objectstore.Backend, error) {
	return backends.OpenStore(ctx, f.url, f.options)
}

// newLogOpener returns an opener whose clients last as long as the process.
func (f *storeFlags) newLogOpener() mirror.Opener {
	return (&logbuckets.Pool{Open: f.openLogStore}).OpenBucket
}

func (f *storeFlags) openSource(ctx context.Context) (*replay.Source, error) {
	store, err := f.openStore(ctx)
	if err != nil {
		return nil, err
	}
	source, err := replay.OpenSource(ctx, store, store, mirror.Options{OpenBucket: f.newLogOpener(), SkipsUnreachable: f.skipsUnreachable}, slog.Default())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", store.Location(), err)
	}
	return source, nil
}

func (f *storeFlags) openBucket(ctx context.Context) (*inspect.Bucket, error) {
	source, err := f.openSource(ctx)
	return &inspect.Bucket{Source: source}, err
}
