// Package restbackend builds an objectstore.Backend from a Driver that sends its own HTTP requests.
// It is for providers whose SDKs hide the retries and statuses on which safety depends (journal/cloud-back-ends.md).
package restbackend

import (
	"context"
	"net/http"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// Driver is one provider's protocol for one bucket. A name is a key with the cluster's prefix.
// Each method makes one attempt, and returns the errors of package objectstore.
type Driver interface {
	Capabilities() objectstore.Capabilities
	// GetObject is a storehttp.GetFunc for name.
	GetObject(ctx context.Context, name, rangeHeader string) (*http.Response, error)
	// GetVersion returns the version in the header of a response of GetObject.
	GetVersion(header http.Header) objectstore.Version
	// PutObject returns the header of a response that confirms body, or objectstore.ErrExists if condition is false.
	PutObject(ctx context.Context, name string, body []byte, condition Condition) (http.Header, error)
	// CopyObject returns the target's MD5 in base64, or "". sourceChecksum is the source's, in the same form.
	CopyObject(ctx context.Context, sourceName, targetName, sourceChecksum string) (string, error)
	// ListObjects returns one page, with names as its keys.
	ListObjects(ctx context.Context, query ListQuery) (storehttp.Page, error)
	// DeleteObject may return objectstore.ErrNotFound.
	DeleteObject(ctx context.Context, name string) error
	// DeleteObjects returns the result of DeleteObject for each name, unless the whole request fails.
	DeleteObjects(ctx context.Context, names []string) ([]error, error)

	// The other methods are those of objectstore.Admin.
	CheckDurability(ctx context.Context, prefix string) error
	CheckLifecycle(ctx context.Context, prefix string) error
	CheckSettings(ctx context.Context, prefix string) (advice []string, err error)
	CreateBucket(ctx context.Context) error
}

// Condition restricts a write. At most one field is set, and the zero value is always true.
type Condition struct {
	IsVacant bool
	Version  objectstore.Version
}

// ListQuery selects one page of the names that start with Prefix.
type ListQuery struct {
	Prefix string
	// FirstName, unless empty, is an inclusive lower bound.
	FirstName string
	// Token is the NextToken of the previous page.
	Token    string
	MaxCount int
}
