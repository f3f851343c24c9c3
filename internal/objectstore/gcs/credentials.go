package gcs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// A source of tokens can fail in a pod's first seconds.
const maxTokenRetryCount, tokenRetryInterval = 10, time.Second

const (
	defaultEndpoint = "https://storage.googleapis.com"
	// tokenScope is the only one that every source accepts, impersonation included. IAM limits the access.
	tokenScope = "https://www.googleapis.com/auth/cloud-platform"
)

// Options holds what a store URL does not say.
type Options struct {
	// Endpoint is the base URL of the service. Empty selects STORAGE_EMULATOR_HOST, which
	// gets no Application Default Credentials, else https://storage.googleapis.com.
	Endpoint string
	// CredentialsFile, unless empty, is a file like that of GOOGLE_APPLICATION_CREDENTIALS, and replaces the credentials of the environment.
	CredentialsFile string
	// TokenSource, unless nil, replaces all other credentials.
	TokenSource oauth2.TokenSource
	// Logger receives warnings about credentials. Nil selects slog.Default.
	Logger *slog.Logger
}

func resolveEndpoint(options Options) (endpoint restbackend.Endpoint, isEmulator bool, err error) {
	emulator := os.Getenv("STORAGE_EMULATOR_HOST")
	if emulator != "" && !strings.Contains(emulator, "://") {
		emulator = "http://" + emulator
	}
	// Google's libraries take an endpoint with the path of the JSON API.
	text := strings.TrimSuffix(strings.TrimRight(cmp.Or(options.Endpoint, emulator, defaultEndpoint), "/"), jsonPath)
	if endpoint, err = restbackend.ParseEndpoint(text); err != nil {
		return endpoint, false, fmt.Errorf("the GCS %w", err)
	}
	return endpoint, options.Endpoint == "" && emulator != "", nil
}

// newTokenCache selects options.TokenSource, else options.CredentialsFile, else an access token of
// the environment, else Application Default Credentials. For an emulator, the token may be empty.
func newTokenCache(ctx context.Context, endpoint restbackend.Endpoint, isEmulator bool, options Options) (*storehttp.CredentialCache[string], error) {
	staticToken := storehttp.TrimCredential(cmp.Or(os.Getenv("GOOGLE_OAUTH_ACCESS_TOKEN"), os.Getenv("CLOUDSDK_AUTH_ACCESS_TOKEN")))
	if options.TokenSource == nil && options.CredentialsFile == "" && (staticToken != "" || isEmulator) {
		options.TokenSource = oauth2.StaticTokenSource(&oauth2.Token{AccessToken: staticToken})
	}
	if err := endpoint.CheckEncryption(); err != nil && !isEmulator {
		return nil, fmt.Errorf("the GCS %w (for an emulator, set STORAGE_EMULATOR_HOST instead)", err)
	}
	load := func(ctx context.Context) (string, time.Time, error) {
		token, err := fetchToken(ctx, options)
		if err != nil {
			return "", time.Time{}, err
		}
		return token.AccessToken, token.Expiry, nil
	}
	logger := cmp.Or(options.Logger, slog.Default())
	tokens, err := storehttp.NewCredentialCache(ctx, logger, load)
	for retryCount := 0; retryCount < maxTokenRetryCount && isTransientTokenError(err); retryCount++ {
		if err = (scheduler.System{}).Sleep(ctx, tokenRetryInterval); err == nil {
			tokens, err = storehttp.NewCredentialCache(ctx, logger, load)
		}
	}
	if path := getCredentialsPath(options); err != nil && path != "" {
		return nil, fmt.Errorf("cannot use the Google credentials in %q: %w", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("no Google credentials (set GOOGLE_APPLICATION_CREDENTIALS, attach a service account, or run `gcloud auth application-default login`): %w", err)
	}
	return tokens, nil
}

func isTransientTokenError(err error) bool {
	failure, isResponse := errors.AsType[*oauth2.RetrieveError](err)
	return isResponse && failure.Response != nil && (failure.Response.StatusCode >= http.StatusInternalServerError || failure.Response.StatusCode == http.StatusTooManyRequests)
}

func getCredentialsPath(options Options) string {
	return cmp.Or(options.CredentialsFile, storehttp.TrimCredential(os.Getenv("GOOGLE_APPLICATION_CREDENTIALS")))
}

// fetchToken resolves the credentials anew, so it reads a replaced file and never returns a cached token that the store has rejected.
func fetchToken(ctx context.Context, options Options) (*oauth2.Token, error) {
	if options.TokenSource != nil {
		return options.TokenSource.Token()
	}
	// Some of the library's sources ignore the deadline of ctx.
	ctx = context.WithValue(ctx, oauth2.HTTPClient, &http.Client{Timeout: storehttp.ResponseHeaderTimeout})
	credentials, err := findCredentials(ctx, getCredentialsPath(options))
	if err != nil {
		return nil, err
	}
	return credentials.TokenSource.Token()
}

func findCredentials(ctx context.Context, path string) (*google.Credentials, error) {
	if path == "" {
		return google.FindDefaultCredentials(ctx, tokenScope)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	var file struct{ Type google.CredentialsType }
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return google.CredentialsFromJSONWithType(ctx, content, file.Type, tokenScope)
}
