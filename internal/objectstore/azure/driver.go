// Package azure is the back end for block blobs in Azure Blob Storage, in an account with a flat namespace.
package azure

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

const (
	// serviceVersion is the first in which List Blobs has startFrom.
	serviceVersion = "2026-02-06"
	// maxClockError is well within the 15 minutes by which Azure lets the date of a request be wrong.
	maxClockError = 5 * time.Minute
)

// driver implements restbackend.Driver. Only clockOffset changes after Open.
type driver struct {
	client     *restbackend.Client
	endpoint   restbackend.Endpoint
	container  string
	authorizer authorizer
	// clockOffset is the time.Duration that corrects the local clock, once the service has rejected its dates.
	clockOffset atomic.Int64
}

// Open resolves the endpoint and the credentials. It sends no request to the store.
func Open(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
	location, err := ParseLocation(storeURL)
	if err != nil {
		return nil, err
	}
	account, container, _ := strings.Cut(location.Bucket, "/")
	config, err := loadAccountConfig(account, options)
	if err != nil {
		return nil, err
	}
	d := &driver{client: restbackend.NewClient(isStoreAnswer), container: container}
	if d.endpoint, err = parseEndpoint(config.endpoint); err != nil {
		return nil, err
	}
	// The host alone selects the account, so the cluster would be elsewhere than its URL says.
	if label, domain, _ := strings.Cut(strings.ToLower(d.endpoint.Host), "."); label != account && (strings.Contains(domain, "blob.core.") || strings.Contains(domain, "blob.storage.azure.")) {
		return nil, fmt.Errorf("the Azure endpoint %q belongs to account %q, but the store URL names %q", config.endpoint, label, account)
	}
	if d.authorizer, err = newAuthorizer(ctx, config, d.endpoint, options); err != nil {
		return nil, err
	}
	return restbackend.NewBackend(location, d.client, d), nil
}

// Capabilities implements restbackend.Driver. A page may have 5,000 blobs, but no caller needs more than 1,000 and its start key.
func (*driver) Capabilities() objectstore.Capabilities {
	return objectstore.Capabilities{HasOrderedListing: true, HasCopy: true, MaxKeysPerPage: 1001, MaxKeysPerDelete: 256}
}

func (d *driver) buildBlobURL(name string) *url.URL {
	return d.endpoint.BuildURL("/"+d.container+"/"+restbackend.EscapePath(name), nil)
}

func (d *driver) buildContainerURL(query url.Values) *url.URL {
	return d.endpoint.BuildURL("/"+d.container, query)
}

func (d *driver) getTime() time.Time { return time.Now().Add(time.Duration(d.clockOffset.Load())) }

func (d *driver) authorizeRequest(ctx context.Context, request *restbackend.Request) error {
	request.Header.Set("X-Ms-Date", d.getTime().UTC().Format(http.TimeFormat))
	return d.authorizer.authorizeRequest(ctx, request)
}

// sendRequest returns the response of a success. With the error of any other status, it returns a response whose body is closed.
func (d *driver) sendRequest(ctx context.Context, request *restbackend.Request) (*http.Response, error) {
	request.Header.Set("X-Ms-Version", serviceVersion)
	if _, isSignature := d.authorizer.(accessSignature); isSignature {
		// The service otherwise runs the request in the version of the signature, which may ignore startFrom.
		accessSignature("api-version=" + serviceVersion).appendToQuery(request.URL)
	}
	if err := d.authorizeRequest(ctx, request); err != nil {
		return nil, err
	}
	response, err := d.client.SendRequest(ctx, request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	document, _ := restbackend.ReadDocument(response, nil) // The code is in the header.
	if failure := parseError(document); failure.Code == "AuthenticationFailed" && d.correctClock(request, response) {
		return response, fmt.Errorf("the local clock differs from Azure's by more than %v: %w", maxClockError, failure)
	}
	return response, d.classifyFailure(document)
}

// correctClock reports whether the date of request was wrong. Later requests then have the service's time.
func (d *driver) correctClock(request *restbackend.Request, response *http.Response) bool {
	requestDate, _ := http.ParseTime(request.Header.Get("X-Ms-Date"))
	responseDate, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil || responseDate.Sub(requestDate).Abs() <= maxClockError {
		return false
	}
	d.clockOffset.Store(int64(time.Until(responseDate)))
	return true
}

func (d *driver) fetchDocument(ctx context.Context, request *restbackend.Request) (restbackend.Document, error) {
	return restbackend.ReadDocument(d.sendRequest(ctx, request)) //nolint:bodyclose // ReadDocument closes it.
}

// isStoreAnswer includes status 409, with which a Create loses its race.
func isStoreAnswer(response *http.Response) bool {
	switch response.StatusCode {
	case http.StatusNotFound, http.StatusConflict, http.StatusPreconditionFailed:
		return response.Header.Get(errorCodeHeader) != ""
	default:
		return response.StatusCode < http.StatusMultipleChoices
	}
}
