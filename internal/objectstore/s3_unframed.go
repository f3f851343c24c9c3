package objectstore

import (
	"context"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// confirmBodyEnd checks that the object at key ends after receivedBytes, if only the close of
// the connection has ended the body of output. net/http cannot tell that from a cut response.
func (s *S3) confirmBodyEnd(ctx context.Context, key string, output *s3.GetObjectOutput, receivedBytes int) error {
	response, isHTTP := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	if !isHTTP || response.ContentLength >= 0 || len(response.TransferEncoding) > 0 || response.ProtoMajor > 1 {
		return nil
	}
	next, err := s.getObject(ctx, key, aws.String(fmt.Sprintf("bytes=%d-%[1]d", receivedBytes)))
	if getStatusCode(err) == http.StatusRequestedRangeNotSatisfiable {
		return nil
	} else if err != nil {
		return err
	}
	defer next.Body.Close()
	if receivedBytes == 0 && next.ContentRange == nil {
		return nil // A server may ignore the range for an empty object.
	}
	return TruncatedResponseError{ReceivedBytes: receivedBytes}
}
