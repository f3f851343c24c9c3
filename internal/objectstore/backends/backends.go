// Package backends opens the back end that a store URL selects. No other package imports a back end.
package backends

import (
	"context"
	"fmt"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/azure"
	"github.com/nilvane/tailrace/internal/objectstore/gcs"
	"github.com/nilvane/tailrace/internal/objectstore/s3"
)

// S3Options is for s3:// URLs.
type S3Options = s3.Options

// AzureOptions is for az:// URLs.
type AzureOptions = azure.Options

// GCSOptions is for gs:// URLs.
type GCSOptions = gcs.Options

// Options holds each provider's settings. Only those of the URL's provider are used.
type Options struct {
	S3    S3Options
	Azure AzureOptions
	GCS   GCSOptions
}

// provider is one back end.
type provider struct {
	scheme string
	// pathSyntax describes the URL after the scheme, for error messages.
	pathSyntax string
	open       func(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error)
}

// providers lists all back ends. TestContract fails for one that has no test server.
var providers = []provider{
	{s3.Scheme, "BUCKET/PREFIX", func(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
		return s3.Open(ctx, storeURL, options.S3)
	}},
	{azure.Scheme, "ACCOUNT/CONTAINER/PREFIX", func(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
		return azure.Open(ctx, storeURL, options.Azure)
	}},
	{gcs.Scheme, "BUCKET/PREFIX", func(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
		return gcs.Open(ctx, storeURL, options.GCS)
	}},
}

// OpenStore parses storeURL and resolves the credentials. It sends no request to the store.
func OpenStore(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
	if objectstore.IsDirectoryBucket(storeURL) {
		return nil, fmt.Errorf("store URL %q: a directory bucket lies in one zone and does not list keys in order, so it can only be a --log-store; use a general purpose bucket", storeURL)
	}
	return OpenLogStore(ctx, storeURL, options)
}

// OpenLogStore is OpenStore for a prefix that holds only log entries and a few other objects. It also accepts a directory bucket.
func OpenLogStore(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
	var forms []string
	for _, provider := range providers {
		if strings.HasPrefix(storeURL, provider.scheme+"://") {
			return provider.open(ctx, storeURL, options)
		}
		forms = append(forms, provider.scheme+"://"+provider.pathSyntax)
	}
	return nil, fmt.Errorf("store URL %q must have the form %s", storeURL, strings.Join(forms, " or "))
}

// OpenLogStores calls OpenLogStore for each of storeURLs.
func OpenLogStores(ctx context.Context, storeURLs []string, options Options) (stores []objectstore.Backend, err error) {
	for _, storeURL := range storeURLs {
		store, err := OpenLogStore(ctx, storeURL, options)
		if err != nil {
			return nil, fmt.Errorf("log store: %w", err)
		}
		stores = append(stores, store)
	}
	return stores, nil
}
