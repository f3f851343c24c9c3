package azure

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"

	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// storageScope is the same in all of Azure's clouds.
const storageScope = "https://storage.azure.com/.default"

// authorizer is one of Azure's three kinds of credential.
type authorizer interface {
	// authorizeRequest is the last change to request.
	authorizeRequest(ctx context.Context, request *restbackend.Request) error
	// authorizeCopySource lets the service read source for request. blobPath is /CONTAINER/NAME, unescaped.
	authorizeCopySource(ctx context.Context, request *restbackend.Request, source *url.URL, blobPath string, now time.Time) error
	// noteRejection follows status 401 or 403.
	noteRejection()
}

// newAuthorizer selects options.Credential, else the key, else the signature, else DefaultAzureCredential.
func newAuthorizer(ctx context.Context, config accountConfig, endpoint restbackend.Endpoint, options Options) (authorizer, error) {
	switch {
	case options.Credential == nil && config.key != "":
		key, err := base64.StdEncoding.DecodeString(config.key)
		if err != nil {
			return nil, fmt.Errorf("decode the Azure account key: %w", err)
		}
		return sharedKey{config.account, key}, nil
	case options.Credential == nil && config.signature != "":
		return parseSignature(config.signature)
	}
	if err := endpoint.CheckEncryption(); err != nil {
		return nil, fmt.Errorf("the Azure %w", err)
	}
	if err := checkIdentityVariables(); err != nil && options.Credential == nil {
		return nil, err
	}
	tokens, err := storehttp.NewCredentialCache(ctx, cmp.Or(options.Logger, slog.Default()), func(ctx context.Context) (_ string, expiry time.Time, err error) {
		credential := options.Credential
		if credential == nil {
			// A used chain would return its cached token, even one that the store has rejected.
			if credential, err = azidentity.NewDefaultAzureCredential(nil); err != nil {
				return "", time.Time{}, err
			}
		}
		token, err := credential.GetToken(ctx, policy.TokenRequestOptions{Scopes: []string{storageScope}})
		return token.Token, token.ExpiresOn, err
	})
	if err != nil {
		return nil, fmt.Errorf("no Azure credentials (set AZURE_STORAGE_CONNECTION_STRING, assign a managed or workload identity, or run `az login`): %w", err)
	}
	return entraToken{tokens}, nil
}

// checkIdentityVariables refuses values that azidentity would send as they are, for which Entra ID names no cause.
func checkIdentityVariables() error {
	for _, name := range []string{"AZURE_TENANT_ID", "AZURE_CLIENT_ID", "AZURE_CLIENT_SECRET"} {
		if value := os.Getenv(name); value != storehttp.TrimCredential(value) {
			return fmt.Errorf("%s starts or ends with white space, a quote or a byte order mark (remove it)", name)
		}
	}
	return nil
}

// entraToken authorizes requests with the access tokens of Microsoft Entra ID.
type entraToken struct {
	tokens *storehttp.CredentialCache[string]
}

func (e entraToken) setHeader(ctx context.Context, request *restbackend.Request, name string) error {
	token, err := e.tokens.Get(ctx)
	request.Header.Set(name, "Bearer "+token)
	return err
}

func (e entraToken) authorizeRequest(ctx context.Context, request *restbackend.Request) error {
	return e.setHeader(ctx, request, "Authorization")
}

func (e entraToken) authorizeCopySource(ctx context.Context, request *restbackend.Request, _ *url.URL, _ string, _ time.Time) error {
	return e.setHeader(ctx, request, "X-Ms-Copy-Source-Authorization")
}

func (e entraToken) noteRejection() { e.tokens.NoteRejection() }

// accessSignature is the encoded query of a shared access signature.
type accessSignature string

// parseSignature accepts the portal's three forms: a query, a query after "?" and a whole URL.
func parseSignature(text string) (accessSignature, error) {
	query, err := url.ParseQuery(strings.ReplaceAll(text[strings.IndexByte(text, '?')+1:], "+", "%2B"))
	if err != nil || query.Get("sig") == "" {
		return "", errors.New("the Azure shared access signature must be a URL query with the parameter sig (in a shell, quote it because of its ampersands)")
	}
	return accessSignature(query.Encode()), nil
}

func (s accessSignature) appendToQuery(target *url.URL) {
	target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+string(s), "&")
}

func (s accessSignature) authorizeRequest(_ context.Context, request *restbackend.Request) error {
	s.appendToQuery(request.URL)
	return nil
}

func (s accessSignature) authorizeCopySource(_ context.Context, _ *restbackend.Request, source *url.URL, _ string, _ time.Time) error {
	s.appendToQuery(source)
	return nil
}

func (accessSignature) noteRejection() {}
