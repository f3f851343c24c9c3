package s3

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go/logging"

	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// rejectedTokenCodes are S3's errors for temporary credentials that are no longer valid.
var rejectedTokenCodes = []string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired"}

// newCredentialCache takes the credentials from provider, or from the standard chain if that is nil.
func newCredentialCache(ctx context.Context, provider aws.CredentialsProvider, loadOptions []func(*config.LoadOptions) error, logger *slog.Logger) (*storehttp.CredentialCache[aws.Credentials], error) {
	cache, err := storehttp.NewCredentialCache(ctx, logger, func(ctx context.Context) (credentials aws.Credentials, expiry time.Time, err error) {
		credentials, err = fetchCredentials(ctx, provider, loadOptions)
		for _, field := range []*string{&credentials.AccessKeyID, &credentials.SecretAccessKey, &credentials.SessionToken} {
			*field = storehttp.TrimCredential(*field)
		}
		if credentials.CanExpire {
			expiry = credentials.Expires
		}
		return credentials, expiry, explainByteOrderMark(err)
	})
	if err != nil {
		return nil, fmt.Errorf("no AWS credentials (set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE): %w", err)
	}
	return cache, nil
}

// fetchCredentials bypasses the SDK's caches, which never read a file again and keep a token that the store has rejected.
func fetchCredentials(ctx context.Context, provider aws.CredentialsProvider, loadOptions []func(*config.LoadOptions) error) (aws.Credentials, error) {
	if provider == nil {
		awsConfig, err := config.LoadDefaultConfig(ctx, loadOptions...)
		if err != nil {
			return aws.Credentials{}, err
		}
		provider = awsConfig.Credentials
	} else if cache, isCache := provider.(*aws.CredentialsCache); isCache {
		cache.Invalidate()
	}
	return provider.Retrieve(ctx)
}

// explainByteOrderMark adds a cause to err that the SDK does not report: it skips the first profile of such a file.
func explainByteOrderMark(err error) error {
	if err == nil {
		return nil
	}
	for _, path := range []string{
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename()),
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename()),
	} {
		if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte("\ufeff")) {
			return fmt.Errorf("%s starts with a byte order mark, which hides its first profile (save it without one): %w", path, err)
		}
	}
	return err
}

// newSDKLogger passes on the SDK's warnings. It reports a failed refresh of credentials only there.
func newSDKLogger(logger *slog.Logger) logging.LoggerFunc {
	return func(level logging.Classification, format string, arguments ...any) {
		if level == logging.Warn {
			logger.Warn("the AWS SDK reports a problem", "message", fmt.Sprintf(format, arguments...))
		}
	}
}
