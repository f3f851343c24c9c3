package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storeclock"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// defaultEndpointRegion is what S3-compatible servers accept by default.
const defaultEndpointRegion = "us-east-1"

// Options holds what a store URL does not say.
type Options struct {
	// Endpoint is the base URL of an S3-compatible server, which is addressed
	// in path style, except for a directory bucket on a named host. Empty selects AWS.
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

// Open resolves the region and the credentials. It sends no request to the store.
func Open(ctx context.Context, storeURL string, options Options) (objectstore.Backend, error) {
	location, err := ParseLocation(storeURL)
	if err != nil {
		return nil, err
	}
	logger := cmp.Or(options.Logger, slog.Default())
	loadOptions := []func(*config.LoadOptions) error{
		config.WithCredentialsProvider(options.Credentials), config.WithRegion(options.Region), config.WithSharedConfigProfile(options.Profile),
		config.WithLogger(newSDKLogger(logger)),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithTransportOptions(storehttp.ConfigureTransport)),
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
		return nil, fmt.Errorf("load the AWS configuration: %w", explainByteOrderMark(err))
	}
	if err := refuseGCS(cmp.Or(options.Endpoint, aws.ToString(awss3.NewFromConfig(awsConfig).Options().BaseEndpoint)), location); err != nil {
		return nil, err
	}
	if awsConfig.Region == "" {
		return nil, errors.New("no AWS region is configured: set AWS_REGION to the bucket's region, or pass --s3-endpoint")
	}
	credentials, err := newCredentialCache(ctx, options.Credentials, loadOptions, logger)
	if err != nil {
		return nil, err
	}

	httpClient := storehttp.NewClient(func(configure func(*http.Transport)) storehttp.Doer {
		return awsConfig.HTTPClient.(*awshttp.BuildableClient).WithTransportOptions(configure)
	}, isStoreAnswer)
	client := awss3.NewFromConfig(awsConfig, func(s3Options *awss3.Options) {
		s3Options.HTTPClient, s3Options.Credentials = httpClient, aws.CredentialsProviderFunc(credentials.Get)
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
	store := &backend{
		Clock: httpClient.Clock(), Meter: storehttp.NewMeter(), client: client, location: location,
		httpClient: httpClient, credentials: credentials, recentPuts: storeclock.NewRecentPuts(httpClient.Clock()),
	}
	if err := store.selectEncryption(types.ServerSideEncryption(options.Encryption), options.KMSKeyID); err != nil {
		return nil, err
	}
	if IsDirectoryBucket(location.Bucket) {
		if err := store.enableSessions(logger); err != nil {
			return nil, err
		}
	}
	return store, nil
}

func refuseGCS(endpoint string, location objectstore.Location) error {
	if parsed, err := url.Parse(endpoint); err == nil && strings.HasSuffix(strings.ToLower(strings.TrimSuffix(parsed.Hostname(), ".")), ".googleapis.com") {
		location.Scheme = "gs"
		return fmt.Errorf("the S3 API of Google Cloud Storage at %s ignores If-None-Match, and would lose writes: use the store URL %s", endpoint, location)
	}
	return nil
}

func (b *backend) selectEncryption(encryption types.ServerSideEncryption, kmsKeyID string) error {
	allowed := []types.ServerSideEncryption{types.ServerSideEncryptionAwsKms, types.ServerSideEncryptionAwsKmsDsse}
	if kmsKeyID == "" {
		allowed = append(allowed, types.ServerSideEncryptionAes256)
	} else {
		encryption, b.kmsKeyID = cmp.Or(encryption, types.ServerSideEncryptionAwsKms), &kmsKeyID
	}
	if b.encryption = encryption; encryption != "" && !slices.Contains(allowed, encryption) {
		return fmt.Errorf("with --s3-kms-key-id %q, --s3-encryption must be one of %v, not %q", kmsKeyID, allowed, encryption)
	}
	return nil
}

func isStoreAnswer(response *http.Response) bool {
	status := response.StatusCode
	return status < http.StatusMultipleChoices || status == http.StatusNotFound || status == http.StatusPreconditionFailed
}
