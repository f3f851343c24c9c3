package azure

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

// Scheme begins the URLs of this back end.
const Scheme = "az"

const secondarySuffix = "-secondary"

var (
	accountPattern   = regexp.MustCompile(`^[a-z0-9]{3,24}$`)
	containerPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{1,61}[a-z0-9]$`)

	errSecondary = errors.New("a secondary endpoint is a read-only replica that lags behind the account; use the primary endpoint")
)

// ParseLocation parses az://ACCOUNT/CONTAINER/PREFIX. The prefix is optional, and the bucket is ACCOUNT/CONTAINER.
func ParseLocation(storeURL string) (objectstore.Location, error) {
	path, hasScheme := strings.CutPrefix(storeURL, Scheme+"://")
	if base, _, hasQuery := strings.Cut(storeURL, "?"); hasQuery {
		return objectstore.Location{}, fmt.Errorf("store URL %q must have no query: put a shared access signature in AZURE_STORAGE_SAS_TOKEN", base)
	}
	account, path, _ := strings.Cut(path, "/")
	container, path, _ := strings.Cut(path, "/")
	prefix, err := objectstore.ParsePrefix(path)
	switch {
	case !hasScheme || container == "":
		err = errors.New("it must have the form az://ACCOUNT/CONTAINER/PREFIX")
	case strings.HasSuffix(account, secondarySuffix):
		err = errSecondary
	case !accountPattern.MatchString(account):
		err = errors.New("the account in az://ACCOUNT/CONTAINER/PREFIX must be 3 to 24 lowercase letters or digits")
	case !containerPattern.MatchString(container) || strings.Contains(container, "--"):
		err = errors.New("the container in az://ACCOUNT/CONTAINER/PREFIX must be 3 to 63 lowercase letters, digits or single hyphens")
	}
	if err != nil {
		return objectstore.Location{}, fmt.Errorf("store URL %q: %w", storeURL, err)
	}
	return objectstore.Location{Scheme: Scheme, Bucket: account + "/" + container, Prefix: prefix}, nil
}

// parseEndpoint parses the URL of an account's Blob service. An emulator has the account in its path.
func parseEndpoint(text string) (restbackend.Endpoint, error) {
	endpoint, err := restbackend.ParseEndpoint(text)
	switch host := strings.ToLower(endpoint.Host); {
	case err != nil:
		return endpoint, fmt.Errorf("the Azure %w", err)
	case strings.Contains(host, secondarySuffix+"."), strings.HasSuffix(endpoint.Path, secondarySuffix):
		return endpoint, fmt.Errorf("the Azure endpoint %q: %w", text, errSecondary)
	case strings.Contains(host, ".dfs."):
		return endpoint, fmt.Errorf("the Azure endpoint %q is that of Data Lake Storage; use the Blob endpoint of an account without a hierarchical namespace", text)
	}
	return endpoint, nil
}
