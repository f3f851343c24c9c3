package objectstore

import (
	"fmt"
	"log/slog"
	"regexp"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/smithy-go/logging"
)

// rejectedTokenCodes are S3's errors for temporary credentials that are no longer valid.
var rejectedTokenCodes = []string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired"}

var accessKeyPattern = regexp.MustCompile(`Credential=([^/]+)/`)

// invalidateRejectedCredentials makes the next request fetch new credentials if err rejects
// the cached ones. By itself, the SDK refreshes them only by their expiry on the local clock.
func (s *S3) invalidateRejectedCredentials(err error) {
	if !slices.Contains(rejectedTokenCodes, getErrorCode(err)) {
		return
	}
	request := getResponse(err).Request
	cache, isCached := s.client.Options().Credentials.(*aws.CredentialsCache)
	if request == nil || !isCached {
		return
	}
	// The key comes from the request, because the cache may already hold its successor.
	if match := accessKeyPattern.FindStringSubmatch(request.Header.Get("Authorization")); match != nil {
		cache.InvalidateCredentials(aws.Credentials{AccessKeyID: match[1]})
	}
}

// newSDKLogger passes on the SDK's warnings. It reports a failed refresh of credentials only there.
func newSDKLogger(logger *slog.Logger) logging.LoggerFunc {
	return func(level logging.Classification, format string, arguments ...any) {
		if level == logging.Warn {
			logger.Warn("the AWS SDK reports a problem", "message", fmt.Sprintf(format, arguments...))
		}
	}
}
