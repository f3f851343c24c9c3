package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/prometheus/client_golang/prometheus"
)

const (
	// idleConnectionCount covers pipelined claims, probes and a parallel
	// restore together. The SDK's 10 would put a handshake before most requests.
	idleConnectionCount = 512
	// responseHeaderTimeout is for the refresh of credentials, which the SDK runs
	// without the caller's deadline, and for which all requests eventually wait.
	responseHeaderTimeout = time.Minute
	// defaultEndpointRegion is what S3-compatible servers accept by default.
	defaultEndpointRegion = "us-east-1"
)

// S3Options selects a bucket prefix.
type S3Options struct {
	// URL has the form s3://BUCKET/PREFIX.
	URL string
	// Endpoint is the base URL of an S3-compatible server, which is addressed
	// in path style. Empty selects AWS.
	Endpoint string
	// Region and Profile, if set, replace those of the environment.
	Region, Profile string
	// Credentials replaces the standard AWS credential chain unless it is nil.
	Credentials aws.CredentialsProvider
	// Logger receives the SDK's warnings. Nil selects slog.Default.
	Logger *slog.Logger
	// Encryption and KMSKeyID, unless empty, are sent with each PUT. KMSKeyID alone selects aws:kms.
	Encryption, KMSKeyID string
}

// OpenS3 resolves the region and the credentials. It sends no request to the store.
func OpenS3(ctx context.Context, options S3Options) (*S3, error) {
	location, err := ParseLocation(options.URL)
	if err != nil {
		return nil, err
	}
	logger := cmp.Or(options.Logger, slog.Default())
	loadOptions := []func(*config.LoadOptions) error{
		config.WithCredentialsProvider(options.Credentials), config.WithRegion(options.Region), config.WithSharedConfigProfile(options.Profile),
		config.WithLogger(newSDKLogger(logger)),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
			transport.MaxIdleConns = idleConnectionCount
			transport.MaxIdleConnsPerHost = idleConnectionCount
			transport.WriteBufferSize = 64 << 10
			transport.ResponseHeaderTimeout = responseHeaderTimeout
			// HTTP/2 would put a request and its hedges on one connection, and keep
			// that connection after they time out.
			transport.Protocols = new(http.Protocols)
			transport.Protocols.SetHTTP1(true)
			transport.TLSClientConfig.NextProtos = []string{"http/1.1"} // The SDK's copy already offers h2.
		})),
	}
	if options.Endpoint != "" {
		endpoint, err := url.Parse(options.Endpoint)
		if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
			return nil, fmt.Errorf("S3 endpoint %q must have the form http(s)://HOST[:PORT]", options.Endpoint)
		}
		loadOptions = append(loadOptions, config.WithDefaultRegion(defaultEndpointRegion))
	}
	awsConfig, err := config.LoadDefaultConfig(ctx, loadOptions...)
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	if awsConfig.Region == "" {
		return nil, errors.New("no AWS region is configured: set AWS_REGION to the bucket's region, or pass --s3-endpoint")
	}
	if _, err := awsConfig.Credentials.Retrieve(ctx); err != nil {
		return nil, fmt.Errorf("no AWS credentials (set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE): %w", err)
	}

	credentials := &reloadingCredentials{loadOptions: loadOptions, logger: logger, provider: awsConfig.Credentials}
	transport := &datedClient{client: newConnectionTracker(awsConfig.HTTPClient.(*awshttp.BuildableClient)), start: time.Now()}
	client := s3.NewFromConfig(awsConfig, func(s3Options *s3.Options) {
		s3Options.HTTPClient, s3Options.Credentials = transport, credentials
		// A hidden retry would report the caller's own PUT as a lost race.
		s3Options.Retryer = aws.NopRetryer{}
		s3Options.RetryMaxAttempts = 0
		s3Options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		s3Options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		s3Options.ContinueHeaderThresholdBytes = -1
		// A signed checksum header protects the body; SHA-256 would be a second, slower pass.
		s3Options.APIOptions = append(s3Options.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
		if options.Endpoint != "" {
			s3Options.BaseEndpoint = &options.Endpoint
			s3Options.UsePathStyle = true
		}
	})
	requests := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "tailrace_store_request_duration_seconds",
		Help:    "Duration of object store requests, by operation and outcome.",
		Buckets: prometheus.ExponentialBuckets(0.0025, 2, 12),
	}, []string{"operation", "outcome"})
	store := &S3{client: client, location: location, logger: logger, transport: transport, credentials: credentials, requests: requests}
	if err := store.selectEncryption(types.ServerSideEncryption(options.Encryption), options.KMSKeyID); err != nil {
		return nil, err
	}
	return store, nil
}

func (s *S3) selectEncryption(encryption types.ServerSideEncryption, kmsKeyID string) error {
	allowed := []types.ServerSideEncryption{types.ServerSideEncryptionAwsKms, types.ServerSideEncryptionAwsKmsDsse}
	if kmsKeyID == "" {
		allowed = append(allowed, types.ServerSideEncryptionAes256)
	} else {
		encryption, s.kmsKeyID = cmp.Or(encryption, types.ServerSideEncryptionAwsKms), &kmsKeyID
	}
	if s.encryption = encryption; encryption != "" && !slices.Contains(allowed, encryption) {
		return fmt.Errorf("with --s3-kms-key-id %q, --s3-encryption must be one of %v, not %q", kmsKeyID, allowed, encryption)
	}
	return nil
}

// datedClient feeds the Date header of the store's answers into a DateEstimator. Other
// errors may come from a proxy with another clock, and a wrong date disturbs the log.
type datedClient struct {
	client aws.HTTPClient
	start  time.Time
	clock  DateEstimator
}

func (c *datedClient) Do(request *http.Request) (*http.Response, error) {
	sentAt := time.Since(c.start)
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	status := response.StatusCode
	isAnswer := status < http.StatusMultipleChoices || status == http.StatusNotFound || status == http.StatusPreconditionFailed
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && isAnswer {
		c.clock.ObserveResponse(date, time.Now(), sentAt, time.Since(c.start))
	}
	return response, nil
}

func (c *datedClient) estimateTime() time.Time { return c.clock.Estimate(time.Since(c.start)) }
