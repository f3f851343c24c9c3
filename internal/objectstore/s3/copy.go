package s3

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// Copy implements objectstore.Store. S3 sends status 200 before the copy has finished, so only the
// body tells the result. The SDK converts an error document in such a response to status 500.
func (b *backend) Copy(ctx context.Context, sourceKey, targetKey string, _ []byte) (digest []byte, err error) {
	if b.isDirectoryBucket() { // It holds only log entries, which nothing copies within a bucket.
		return nil, objectstore.ErrCopyUnsupported
	}
	err = b.sendRequest(storehttp.OperationCopy, targetKey, func() error {
		output, err := b.client.CopyObject(ctx, &awss3.CopyObjectInput{
			Bucket: &b.location.Bucket, Key: b.qualifyKey(targetKey),
			CopySource:           aws.String(httpbinding.EscapePath(b.location.Bucket+"/"+*b.qualifyKey(sourceKey), false)),
			ServerSideEncryption: b.encryption, SSEKMSKeyId: b.kmsKeyID,
		})
		if err == nil && (output.CopyObjectResult == nil || aws.ToString(output.CopyObjectResult.ETag) == "") {
			// A server that ignores x-amz-copy-source has stored an empty object, and would do so again.
			return fmt.Errorf("%w: response lacks a CopyObjectResult with an ETag", objectstore.ErrCopyUnsupported)
		} else if err == nil {
			digest, _ = hex.DecodeString(strings.Trim(*output.CopyObjectResult.ETag, `"`)) // Another kind of ETag matches no MD5.
		}
		return err
	})
	if getErrorCode(err) == "InvalidArgument" { // SeaweedFS gives this code for a vacant source.
		if _, readErr := b.GetPrefix(ctx, sourceKey, 1); readErr != nil {
			return nil, readErr
		}
	}
	return digest, storehttp.ClassifyCopyError(err)
}
