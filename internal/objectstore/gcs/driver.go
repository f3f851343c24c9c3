// Package gcs is the back end for Google Cloud Storage, in a bucket that is not zonal and has a flat namespace.
//
// As Google's Go client does, it reads objects through the XML API, whose error codes tell
// a vacant key from a missing bucket, and sends all other requests to the JSON API.
package gcs

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

const jsonPath = "/storage/v1"

// driver implements restbackend.Driver. Its fields never change after Open.
type driver struct {
	client   *restbackend.Client
	endpoint restbackend.Endpoint
	bucket   string
	tokens   *storehttp.CredentialCache[string]
}

// Open resolves the endpoint and the credentials. It sends no request to the store.
func Open(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
	location, err := ParseLocation(storeURL)
	if err != nil {
		return nil, err
	}
	endpoint, isEmulator, err := resolveEndpoint(options)
	if err != nil {
		return nil, err
	}
	tokens, err := newTokenCache(ctx, endpoint, isEmulator, options)
	if err != nil {
		return nil, err
	}
	client := restbackend.NewClient(isStoreAnswer)
	return restbackend.NewBackend(location, client, &driver{client: client, endpoint: endpoint, bucket: location.Bucket, tokens: tokens}), nil
}

// Capabilities implements restbackend.Driver.
func (*driver) Capabilities() objectstore.Capabilities {
	return objectstore.Capabilities{HasOrderedListing: true, HasCopy: true, MaxKeysPerPage: 1000, MaxKeysPerDelete: 100}
}

// buildBucketURL returns the URL of escapedPath below the bucket, in the JSON API.
func (d *driver) buildBucketURL(escapedPath string, query url.Values) *url.URL {
	return d.endpoint.BuildURL(jsonPath+"/b/"+d.bucket+escapedPath, query)
}

func formatObjectPath(name string) string { return "/o/" + restbackend.EscapeSegment(name) }

// sendRequest returns a response only for a success.
func (d *driver) sendRequest(ctx context.Context, request *restbackend.Request) (*http.Response, error) {
	token, err := d.tokens.Get(ctx)
	if err != nil {
		return nil, err
	} else if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	request.Header.Set("X-Goog-Api-Client", "tailrace")
	response, err := d.client.SendRequest(ctx, request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	document, _ := restbackend.ReadDocument(response, nil) // A truncated document has no code.
	return nil, d.classifyFailure(document)
}

func (d *driver) fetchDocument(ctx context.Context, request *restbackend.Request) (restbackend.Document, error) {
	return restbackend.ReadDocument(d.sendRequest(ctx, request)) //nolint:bodyclose // ReadDocument closes it.
}

// fetchResource decodes the response into resource. Its kind tells it from the JSON of a gateway, which would decode as an empty one.
func (d *driver) fetchResource(ctx context.Context, request *restbackend.Request, kind string, resource interface{ getKind() string }) (http.Header, error) {
	response, err := d.fetchDocument(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(response.Body, resource); err != nil {
		return nil, fmt.Errorf("decode a response of kind %s: %w", kind, err)
	} else if resource.getKind() != kind {
		return nil, fmt.Errorf("response has kind %.100q, expected %q", resource.getKind(), kind)
	}
	return response.Header, nil
}

// resourceKind is part of each resource of the JSON API.
type resourceKind struct{ Kind string }

func (r resourceKind) getKind() string { return r.Kind }

func isStoreAnswer(response *http.Response) bool {
	status := response.StatusCode
	return status < http.StatusMultipleChoices || status == http.StatusNotFound || status == http.StatusPreconditionFailed
}
