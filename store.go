package tailrace

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/oauth2"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/state/command"
)

// ErrAlreadyInitialized is returned by [Initialize] for a prefix that belongs to a cluster.
var ErrAlreadyInitialized = cluster.ErrAlreadyInitialized

// ErrStoreNotDurable is returned by [Initialize] for a server that is known to acknowledge a write before it syncs.
var ErrStoreNotDurable = objectstore.ErrNotDurable

// Store selects the bucket prefix that holds a cluster.
type Store struct {
	// URL has the form s3://BUCKET/PREFIX, az://ACCOUNT/CONTAINER/PREFIX or gs://BUCKET/PREFIX.
	URL string
	// LogURLs are one or two empty prefixes in which [Initialize] puts the log, as --log-store does. Members learn them from URL.
	LogURLs []string
	// Endpoint is the URL of an S3-compatible server. Empty selects AWS.
	Endpoint string
	// Encryption (AES256, aws:kms or aws:kms:dsse) and KMSKeyID are requested with each PUT, unless they are empty.
	Encryption, KMSKeyID string
	// Credentials replaces the standard AWS credential chain unless it is nil.
	Credentials aws.CredentialsProvider
	// Azure is for an az:// URL, and GCS for a gs:// URL. The four fields above are for an s3:// URL.
	Azure AzureOptions
	GCS   GCSOptions
	// AssumeDurable lets [Initialize] accept MinIO, SeaweedFS or versitygw, or a log in one zone, as --assume-durable-store does.
	// Set it only if their data is mounted with -o sync,dirsync, or if a power loss may lose writes.
	AssumeDurable bool
	// InitialFeatureVersion is that of the cluster that [Initialize] creates. Zero selects the newest.
	InitialFeatureVersion uint64
}

// AzureOptions configures Azure Blob Storage. The zero value takes the credentials from the
// AZURE_STORAGE_* variables, or else from azidentity's DefaultAzureCredential.
type AzureOptions struct {
	// Endpoint is the URL of the account's Blob service. Empty selects that of the connection string, or https://ACCOUNT.blob.core.windows.net.
	Endpoint string
	// ConnectionString, unless empty, replaces the credentials of the environment.
	ConnectionString string
	// Credential, unless nil, replaces all other credentials.
	Credential azcore.TokenCredential
}

// GCSOptions configures Google Cloud Storage. The zero value uses Application Default Credentials.
type GCSOptions struct {
	// Endpoint is the URL of the service. Empty selects STORAGE_EMULATOR_HOST, or https://storage.googleapis.com.
	Endpoint string
	// TokenSource, unless nil, replaces the credentials of the environment.
	TokenSource oauth2.TokenSource
}

func (s Store) open(ctx context.Context, logger *slog.Logger) (objectstore.Backend, error) {
	return backends.OpenStore(ctx, s.URL, s.buildOptions(logger))
}

func (s Store) buildOptions(logger *slog.Logger) backends.Options {
	return backends.Options{
		S3:    backends.S3Options{Endpoint: s.Endpoint, Encryption: s.Encryption, KMSKeyID: s.KMSKeyID, Credentials: s.Credentials, Logger: logger},
		Azure: backends.AzureOptions{Endpoint: s.Azure.Endpoint, ConnectionString: s.Azure.ConnectionString, Credential: s.Azure.Credential, Logger: logger},
		GCS:   backends.GCSOptions{Endpoint: s.GCS.Endpoint, TokenSource: s.GCS.TokenSource, Logger: logger},
	}
}

// Initialize creates a cluster with the default settings under an empty prefix, as
// `tailrace init` does. Of several concurrent calls, exactly one succeeds.
//
// Do not call it on every start. After a mistake in the URL, or the deletion of the prefix,
// the program would then serve a new, empty cluster instead of reporting the error.
func Initialize(ctx context.Context, store Store) error {
	identity, err := cluster.NewIdentity(cluster.DefaultSegmentSize)
	if err != nil {
		return err
	}
	identity.InitialSettings.FeatureVersion = cmp.Or(store.InitialFeatureVersion, command.FeatureVersion)
	if err := command.CheckServingVersion(identity.InitialSettings.FeatureVersion); err != nil {
		return fmt.Errorf("Store.InitialFeatureVersion %w", err)
	}
	identity.InitialSettings.RecoveryWindow = command.DefaultRecoveryWindow
	bucket, err := store.open(ctx, slog.Default())
	if err != nil {
		return err
	}
	defer bucket.CloseConnections()
	if err := cluster.CheckStore(ctx, bucket, cluster.DurabilityPolicy(store.AssumeDurable), slog.Default()); err != nil {
		return err
	}
	logStores, err := backends.OpenLogStores(ctx, store.LogURLs, store.buildOptions(slog.Default()))
	if err != nil {
		return err
	}
	for _, logStore := range logStores {
		defer logStore.CloseConnections()
	}
	if err := cluster.CheckLogStores(ctx, bucket, logStores, cluster.DurabilityPolicy(store.AssumeDurable), slog.Default()); err != nil {
		return err
	}
	if err := cluster.InitializeWithLogStores(ctx, bucket, logStores, &identity); err != nil {
		return fmt.Errorf("%s: %w", bucket.Location(), err)
	}
	return nil
}
