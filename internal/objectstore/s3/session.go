package s3

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

const (
	// maxSessionLifetime is the lifetime that AWS documents.
	maxSessionLifetime = 5 * time.Minute
	// createSessionTimeout bounds how long a request that an outage has dropped delays the next attempt.
	createSessionTimeout = 3 * time.Second
)

// sessionErrors are the errors of CreateSession that its callers see. Any other would pass for a statement about their object.
var sessionErrors = []error{
	objectstore.ErrNoBucket, objectstore.ErrWrongRegion, objectstore.ErrAccessDenied, objectstore.ErrTokenRejected, objectstore.ErrThrottled, objectstore.ErrRejected,
}

// sessionProvider gives the SDK the session credentials of one directory bucket. The SDK's own provider keeps a session
// that the bucket has rejected, cancels a renewal with the request that began it, and judges expiry by the local clock.
type sessionProvider struct {
	*storehttp.CredentialCache[aws.Credentials]
}

// sessionErrorKey is the context key of an *error that receives the failure of Retrieve, which the SDK converts to text.
type sessionErrorKey struct{}

// Retrieve implements awss3.ExpressCredentialsProvider.
func (p sessionProvider) Retrieve(ctx context.Context, _ string) (aws.Credentials, error) {
	credentials, err := p.GetUnexpired(ctx)
	*ctx.Value(sessionErrorKey{}).(*error) = err
	return credentials, err
}

func addSessionErrorMiddleware(stack *middleware.Stack) error {
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("SessionError",
		func(ctx context.Context, input middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
			var sessionErr error
			output, metadata, err := next.HandleInitialize(context.WithValue(ctx, sessionErrorKey{}, &sessionErr), input)
			if sessionErr != nil {
				err = sessionErr
			}
			return output, metadata, err
		}), middleware.Before)
}

// disableSession is for a request about the bucket itself, for which the SDK would take a session if the endpoint is not AWS's.
func disableSession(options *awss3.Options) { options.DisableS3ExpressSessionAuth = aws.Bool(true) }

// enableSessions moves the encryption settings from each PUT to the session, as a directory bucket requires.
func (b *backend) enableSessions(logger *slog.Logger) error {
	if b.encryption == types.ServerSideEncryptionAwsKmsDsse {
		return fmt.Errorf("%s is in a directory bucket, which does not support --s3-encryption %s", b.location, b.encryption)
	}
	input := awss3.CreateSessionInput{Bucket: &b.location.Bucket, ServerSideEncryption: b.encryption, SSEKMSKeyId: b.kmsKeyID}
	b.encryption, b.kmsKeyID = "", nil
	b.sessions = storehttp.NewLazyCredentialCache(logger, func(ctx context.Context) (aws.Credentials, time.Time, error) {
		credentials, expiry, err := b.createSession(ctx, input)
		return credentials, expiry, convertSessionError(err)
	})
	b.client = awss3.New(b.client.Options(), func(options *awss3.Options) {
		options.ExpressCredentials = sessionProvider{b.sessions}
		options.APIOptions = append(options.APIOptions, addSessionErrorMiddleware)
	})
	return nil
}

// createSession returns an expiry on the local monotonic clock.
func (b *backend) createSession(ctx context.Context, input awss3.CreateSessionInput) (credentials aws.Credentials, expiry time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, createSessionTimeout)
	defer cancel()
	sentAt := time.Now()
	err = b.sendRequest(storehttp.OperationCreateSession, "?session", func() error {
		output, err := b.client.CreateSession(ctx, &input)
		if err != nil {
			return err
		}
		session := output.Credentials
		if session == nil || aws.ToString(session.SessionToken) == "" || session.Expiration == nil {
			return errors.New("response lacks the SessionToken or its Expiration")
		}
		credentials = aws.Credentials{AccessKeyID: aws.ToString(session.AccessKeyId), SecretAccessKey: aws.ToString(session.SecretAccessKey), SessionToken: *session.SessionToken}
		expiry = sentAt.Add(maxSessionLifetime)
		// Date is rounded down to a second.
		if date, hasDate := awsmiddleware.GetServerTime(output.ResultMetadata); hasDate && session.Expiration.Sub(date) > time.Second {
			expiry = sentAt.Add(min(session.Expiration.Sub(date)-time.Second, maxSessionLifetime))
		}
		return nil
	})
	return credentials, expiry, err
}

// convertSessionError keeps only the text of err, and its match among sessionErrors.
func convertSessionError(err error) error {
	if err == nil {
		return nil
	}
	for _, kind := range sessionErrors {
		if errors.Is(err, kind) {
			return sessionError{kind, err.Error()}
		}
	}
	return sessionError{nil, err.Error()}
}

type sessionError struct {
	kind error
	text string
}

func (e sessionError) Error() string { return e.text }

func (e sessionError) Unwrap() error { return e.kind }
