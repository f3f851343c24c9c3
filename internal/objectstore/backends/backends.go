// Package backends opens the back end that a store URL selects. No other package imports a back end.
package backends

import (
	"context"
	"fmt"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/s3"
)

// S3Options is for s3:// URLs.
type S3Options = s3.Options

// Options holds each provider's settings. Only those of the URL's provider are used.
type Options struct {
	S3 S3Options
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
}

// OpenStore parses storeURL and resolves the credentials. It sends no request to the store.
func OpenStore(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
	var forms []string
	for _, provider := range providers {
		if strings.HasPrefix(storeURL, provider.scheme+"://") {
			return provider.open(ctx, storeURL, options)
		}
		forms = append(forms, provider.scheme+"://"+provider.pathSyntax)
	}
	return nil, fmt.Errorf("store URL %q must have the form %s", storeURL, strings.Join(forms, " or "))
}
