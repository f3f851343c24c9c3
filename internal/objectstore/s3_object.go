package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// unsignedPayload replaces the SHA-256 of the body, which the signed CRC-32 header protects.
	unsignedPayload   = "UNSIGNED-PAYLOAD"
	maxErrorBodyBytes = 64 << 10
)

// signingScopePattern captures the region and the service name of X-Amz-Credential.
var signingScopePattern = regexp.MustCompile(`/\d{8}/([^/]+)/([^/]+)/aws4_request$`)

// objectClient sends the GET or PUT of an object with the SDK's endpoint,
// credentials, signer and HTTP client. It omits the middleware stack, which the
// SDK builds for each request (journal/object-store-client.md).
type objectClient struct {
	transport                  *datedClient
	credentials                aws.CredentialsProvider
	signer                     s3.HTTPSignerV4
	bucketURL                  url.URL
	signingName, signingRegion string
}

// newObjectClient takes the bucket's URL and the signing scope from a presigned
// request, so that they follow all of the SDK's settings. It sends nothing.
func newObjectClient(ctx context.Context, client *s3.Client, transport *datedClient, bucket string) (*objectClient, error) {
	const sampleKey = "key"
	presigned, err := s3.NewPresignClient(client).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: aws.String(sampleKey)},
		s3.WithPresignClientFromClientOptions(func(options *s3.Options) { options.AuthSchemePreference = []string{"sigv4"} }))
	if err != nil {
		return nil, err
	}
	sampleURL, err := url.Parse(presigned.URL)
	if err != nil {
		return nil, err
	}
	scope := signingScopePattern.FindStringSubmatch(sampleURL.Query().Get("X-Amz-Credential"))
	if scope == nil {
		return nil, fmt.Errorf("%s does not accept Signature Version 4", sampleURL.Host)
	}
	options := client.Options()
	return &objectClient{
		transport: transport, credentials: options.Credentials, signer: options.HTTPSignerV4,
		bucketURL:     url.URL{Scheme: sampleURL.Scheme, Host: sampleURL.Host, Path: strings.TrimSuffix(sampleURL.Path, sampleKey)},
		signingRegion: scope[1], signingName: scope[2],
	}, nil
}

// sendRequest adds to header. It returns a successful response, whose body the
// caller closes, or an error of the types that the SDK returns.
func (c *objectClient) sendRequest(ctx context.Context, method, key string, header http.Header, body []byte) (*http.Response, error) {
	credentials, err := c.credentials.Retrieve(ctx)
	if err != nil {
		return nil, fmt.Errorf("retrieve the AWS credentials: %w", err)
	}
	objectURL := c.bucketURL
	objectURL.Path += key
	objectURL.RawPath = httpbinding.EscapePath(objectURL.Path, false)
	header.Set("Accept-Encoding", "identity")
	header.Set("User-Agent", "tailrace")
	header.Set("X-Amz-Content-Sha256", unsignedPayload)
	builder := &smithyhttp.Request{Request: &http.Request{Method: method, URL: &objectURL, Header: header, ContentLength: int64(len(body))}}
	if builder, err = builder.SetStream(bytes.NewReader(body)); err != nil {
		return nil, err
	}
	request := builder.Build(ctx)
	if request.Body != nil {
		// After an early response, net/http would otherwise read body while the caller reuses it.
		defer request.Body.Close()
	}
	if err := c.signer.SignHTTP(ctx, credentials, request, unsignedPayload, c.signingName, c.signingRegion, c.transport.getSigningTime()); err != nil {
		return nil, fmt.Errorf("sign the request: %w", err)
	}
	response, err := c.transport.Do(request)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	if err := checkResponse(method, response); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}

// checkResponse reads the body unless that is an object. S3 can report a failed
// PUT as an error document with status 200.
func checkResponse(method string, response *http.Response) error {
	hasSuccessStatus := response.StatusCode >= http.StatusOK && response.StatusCode < http.StatusMultipleChoices
	if hasSuccessStatus && (method == http.MethodGet || response.ContentLength == 0) {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if err != nil {
		return fmt.Errorf("read the response with status %d: %w", response.StatusCode, err)
	}
	var document struct {
		XMLName       xml.Name
		Code, Message string
	}
	if err := xml.Unmarshal(body, &document); err != nil && !errors.Is(err, io.EOF) {
		document.Code, document.Message = "", err.Error()
	} else if hasSuccessStatus && !strings.EqualFold(document.XMLName.Local, "Error") {
		return nil
	}
	return &awshttp.ResponseError{
		RequestID: response.Header.Get("X-Amz-Request-Id"),
		ResponseError: &smithyhttp.ResponseError{
			Response: &smithyhttp.Response{Response: response},
			Err:      &smithy.GenericAPIError{Code: cmp.Or(document.Code, http.StatusText(response.StatusCode)), Message: document.Message},
		},
	}
}
