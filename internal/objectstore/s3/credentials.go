package s3

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go/logging"

	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// credentialReloadInterval is the least time between two reloads, while the source keeps returning a rejected token.
const credentialReloadInterval = time.Second

var (
	// rejectedTokenCodes are S3's errors for temporary credentials that are no longer valid.
	rejectedTokenCodes = []string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired"}
	// unknownKeyCodes are the errors of a store that has forgotten the credentials.
	unknownKeyCodes = []string{"InvalidAccessKeyId", "InvalidTokenId"}
)

// reloadingCredentials resolves the credential chain again after the store has rejected a token. The SDK's
// own cache never reads a file again, ignores the rejection for a process, and otherwise may back off for a minute.
type reloadingCredentials struct {
	loadOptions []func(*config.LoadOptions) error
	logger      *slog.Logger

	mutex    sync.Mutex
	provider aws.CredentialsProvider
	// rejectedToken is nil unless a request was rejected since the last reload began.
	rejectedToken  *string
	isReloading    bool
	nextReloadTime time.Time
}

// noteRejection makes a later Retrieve reload the credentials, if err rejects them.
func (c *reloadingCredentials) noteRejection(err error) {
	code, request := getErrorCode(err), getResponse(err).Request
	if request != nil && (slices.Contains(rejectedTokenCodes, code) || slices.Contains(unknownKeyCodes, code)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// The token comes from the request, because the provider may already hold its successor.
		c.rejectedToken = aws.String(request.Header.Get("X-Amz-Security-Token"))
	}
}

// Retrieve implements aws.CredentialsProvider. Only the call that starts a reload waits for it.
func (c *reloadingCredentials) Retrieve(ctx context.Context) (aws.Credentials, error) {
	credentials, err := c.getProvider().Retrieve(ctx)
	if err != nil || !c.beginReload(credentials.SessionToken) {
		return credentials, err
	}
	reloaded := make(chan struct{})
	go func() {
		defer close(reloaded)
		c.reloadProvider(context.WithoutCancel(ctx)) // The source may be slower than the timeout of any request.
	}()
	select {
	case <-reloaded:
		return c.getProvider().Retrieve(ctx)
	case <-ctx.Done():
		return aws.Credentials{}, ctx.Err()
	}
}

func (c *reloadingCredentials) getProvider() aws.CredentialsProvider {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.provider
}

// beginReload reports whether the caller must call reloadProvider.
func (c *reloadingCredentials) beginReload(currentToken string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rejectedToken == nil || *c.rejectedToken != currentToken || c.isReloading || time.Now().Before(c.nextReloadTime) {
		return false
	}
	c.rejectedToken, c.isReloading = nil, true
	return true
}

// reloadProvider keeps the current provider if the new one has no credentials.
func (c *reloadingCredentials) reloadProvider(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, storehttp.ResponseHeaderTimeout)
	defer cancel()
	awsConfig, err := config.LoadDefaultConfig(ctx, c.loadOptions...)
	if err == nil {
		_, err = awsConfig.Credentials.Retrieve(ctx)
	}
	if err != nil {
		c.logger.Warn("cannot reload the AWS credentials that the store rejected", "error", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReloading, c.nextReloadTime = false, time.Now().Add(credentialReloadInterval)
	if err == nil {
		c.provider = awsConfig.Credentials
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
