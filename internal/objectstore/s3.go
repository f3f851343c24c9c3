package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/prometheus/client_golang/prometheus"
)

// maxKeysPerRequest is S3's limit for a LIST page and for DeleteObjects.
const maxKeysPerRequest = 1000

// S3 is a Store on an S3-compatible service.
type S3 struct {
	client     *s3.Client
	location   Location
	logger     *slog.Logger
	encryption types.ServerSideEncryption
	// kmsKeyID is nil unless a key is selected.
	kmsKeyID    *string
	transport   *datedClient
	credentials *reloadingCredentials
	requests    *prometheus.HistogramVec

	putCount, getCount atomic.Uint64
	recentPuts         recentPuts
}

var _ Store = (*S3)(nil)

// Location returns the bucket and prefix.
func (s *S3) Location() Location { return s.location }

// Collector returns the counts and durations of requests, by operation and outcome.
func (s *S3) Collector() prometheus.Collector { return s.requests }

// RequestCounts counts requests by S3's price classes: a LIST counts as a PUT, and a DELETE is free.
type RequestCounts struct{ PutCount, GetCount uint64 }

// CountRequests returns the requests sent so far.
func (s *S3) CountRequests() RequestCounts {
	return RequestCounts{s.putCount.Load(), s.getCount.Load()}
}

// EstimateTime implements Clock.
func (s *S3) EstimateTime() time.Time { return s.transport.estimateTime() }

// GetDateLead implements Clock.
func (s *S3) GetDateLead() time.Duration { return s.transport.clock.GetLead() }

// GetUnconfirmedDateStep implements Clock.
func (s *S3) GetUnconfirmedDateStep() time.Duration { return s.transport.clock.GetUnconfirmedStep() }

// CountDateJumps implements Clock.
func (s *S3) CountDateJumps() uint64 { return s.transport.clock.CountJumps() }

// observe runs one request, records it and classifies its error.
func (s *S3) observe(operation, key string, request func() error) error {
	switch operation {
	case "get":
		s.getCount.Add(1)
	case "put", "create", "list":
		s.putCount.Add(1)
	}
	start := time.Now()
	outcome, err := classifyError(request())
	s.requests.WithLabelValues(operation, outcome).Observe(time.Since(start).Seconds())
	if err != nil {
		s.credentials.noteRejection(err)
		return fmt.Errorf("%s %s/%s: %w", operation, s.location, key, err)
	}
	return nil
}

func (s *S3) qualifyKey(key string) *string { return aws.String(s.location.Prefix + key) }

func (s *S3) getObject(ctx context.Context, key string, byteRange *string) (*s3.GetObjectOutput, error) {
	return s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.location.Bucket, Key: s.qualifyKey(key), Range: byteRange})
}

// Get implements Store.
func (s *S3) Get(ctx context.Context, key string) (body []byte, err error) {
	err = s.observe("get", key, func() error {
		response, err := s.getObject(ctx, key, nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		// net/http fails a body that ends before its Content-Length.
		buffer := bytes.NewBuffer(make([]byte, 0, max(aws.ToInt64(response.ContentLength), 0)+bytes.MinRead))
		if _, err := buffer.ReadFrom(response.Body); err != nil {
			return classifyBodyError(err, buffer.Len())
		}
		if err := s.confirmBodyEnd(ctx, key, response, buffer.Len()); err != nil {
			return err
		}
		body = buffer.Bytes()
		return nil
	})
	return body, err
}

// GetRange implements Store.
func (s *S3) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	byteRange := fmt.Sprintf("%d-%d", offset, offset+int64(len(buffer))-1)
	return s.observe("get", key, func() error {
		response, err := s.getObject(ctx, key, aws.String("bytes="+byteRange))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if actual := aws.ToString(response.ContentRange); !strings.HasPrefix(actual, "bytes "+byteRange+"/") {
			return fmt.Errorf("requested bytes %s, received Content-Range %q", byteRange, actual)
		}
		receivedBytes, err := io.ReadFull(response.Body, buffer)
		return classifyBodyError(err, receivedBytes)
	})
}

// GetPrefix implements Store.
func (s *S3) GetPrefix(ctx context.Context, key string, maxBytes int) (prefix []byte, err error) {
	err = s.observe("get", key, func() error {
		response, err := s.getObject(ctx, key, aws.String(fmt.Sprintf("bytes=0-%d", maxBytes-1)))
		if getStatusCode(err) == http.StatusRequestedRangeNotSatisfiable {
			return nil // The object is empty.
		}
		if err != nil {
			return err
		}
		defer response.Body.Close()
		prefix, err = io.ReadAll(io.LimitReader(response.Body, int64(maxBytes)))
		if err == nil && len(prefix) < maxBytes {
			return s.confirmBodyEnd(ctx, key, response, len(prefix))
		}
		return classifyBodyError(err, len(prefix))
	})
	return prefix, err
}

func classifyBodyError(err error, receivedBytes int) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return TruncatedResponseError{ReceivedBytes: receivedBytes}
	}
	return err
}

// Put implements Store.
func (s *S3) Put(ctx context.Context, key string, body []byte) error {
	return s.observe("put", key, func() error { return s.putObject(ctx, key, body, nil) })
}

// Create implements Store.
func (s *S3) Create(ctx context.Context, key string, body []byte) error {
	return s.observe("create", key, func() error { return s.putObject(ctx, key, body, aws.String("*")) })
}

// putObject sends a checksum, without which a store commits a body that was damaged or cut short in
// transit. It is Content-MD5, because SeaweedFS ignores the faster x-amz-checksum-crc32.
func (s *S3) putObject(ctx context.Context, key string, body []byte, ifNoneMatch *string, options ...func(*s3.Options)) error {
	checksum, sentAt := md5.Sum(body), time.Since(s.transport.start)
	output, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.location.Bucket, Key: s.qualifyKey(key), Body: bytes.NewReader(body),
		ContentMD5: aws.String(base64.StdEncoding.EncodeToString(checksum[:])), IfNoneMatch: ifNoneMatch,
		ServerSideEncryption: s.encryption, SSEKMSKeyId: s.kmsKeyID,
	}, options...)
	if err != nil {
		return err
	}
	// The response may come from a gateway that stored nothing. The development store of release 0.2 sends no ETag either.
	if !isPutResponse(output, checksum) && !s.hasObject(ctx, key, body) {
		return errors.Join(errors.New("response lacks the object's ETag, and a read does not confirm the object"), ctx.Err())
	}
	if date, hasDate := awsmiddleware.GetServerTime(output.ResultMetadata); hasDate {
		duration := time.Since(s.transport.start) - sentAt
		put := datedPut{key: key, startDate: date.Add(-duration), sentAt: sentAt, createdSize: -1}
		if (ifNoneMatch != nil || strings.HasPrefix(key, selfTestKeyPrefix)) && duration < MaxClockStep/2 {
			put.createdSize = int64(len(body))
		}
		s.recentPuts.addPut(put)
	}
	return nil
}

// isPutResponse tells a store's response from a gateway's static page. An encrypted
// object has another ETag than its checksum, but no shorter one.
func isPutResponse(output *s3.PutObjectOutput, checksum [md5.Size]byte) bool {
	etag, expected := strings.Trim(aws.ToString(output.ETag), `"`), hex.EncodeToString(checksum[:])
	response, isHTTP := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	return etag == expected || len(etag) >= len(expected) && isHTTP && response.ContentLength == 0
}

// hasObject reports whether a read shows body at key. It uses a listing for an empty body, which any bare status 200 would match.
func (s *S3) hasObject(ctx context.Context, key string, body []byte) bool {
	if len(body) == 0 {
		objects, err := s.List(ctx, key, 1)
		return err == nil && len(objects) == 1 && objects[0].Key == key && objects[0].Size == 0
	}
	stored, err := s.Get(ctx, key)
	return err == nil && bytes.Equal(stored, body)
}

// List implements Store.
func (s *S3) List(ctx context.Context, prefix string, limit int) ([]ObjectInfo, error) {
	return s.ListAfter(ctx, prefix, "", limit)
}

// ListAfter implements Store.
func (s *S3) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]ObjectInfo, error) {
	var objects []ObjectInfo
	earlierPuts := s.recentPuts.getPuts()
	input := &s3.ListObjectsV2Input{Bucket: &s.location.Bucket, Prefix: s.qualifyKey(prefix)}
	if afterKey != "" {
		input.StartAfter = s.qualifyKey(afterKey)
	}
	for {
		if limit > 0 {
			input.MaxKeys = aws.Int32(int32(min(limit-len(objects), maxKeysPerRequest)))
		}
		var page *s3.ListObjectsV2Output
		err := s.observe("list", prefix, func() (err error) {
			page, err = s.client.ListObjectsV2(ctx, input)
			if err == nil && page.IsTruncated == nil {
				// The SDK decodes an empty body as an empty page, which could hide a pin.
				return errors.New("response lacks the IsTruncated element")
			}
			if err == nil && *page.IsTruncated && aws.ToString(page.NextContinuationToken) == "" {
				return errors.New("truncated response lacks a continuation token")
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			objects = append(objects, ObjectInfo{
				Key:          strings.TrimPrefix(aws.ToString(object.Key), s.location.Prefix),
				Size:         aws.ToInt64(object.Size),
				LastModified: aws.ToTime(object.LastModified),
			})
		}
		s.transport.clock.observeListing(earlierPuts, objects)
		if limit > 0 && len(objects) >= limit {
			return objects[:limit], nil
		}
		if !*page.IsTruncated {
			return objects, nil
		}
		input.ContinuationToken = page.NextContinuationToken
	}
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, keys ...string) error {
	for chunk := range slices.Chunk(keys, maxKeysPerRequest) {
		// Unlike S3, some stores answer the DELETE of a vacant key with NoSuchKey.
		err := s.observe("delete", chunk[0], func() error { return s.deleteObjects(ctx, chunk) })
		if err != nil && (len(chunk) > 1 || !errors.Is(err, ErrNotFound)) {
			return err
		}
	}
	return nil
}

func (s *S3) deleteObjects(ctx context.Context, keys []string) error {
	if len(keys) == 1 {
		_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.location.Bucket, Key: s.qualifyKey(keys[0])})
		return err
	}
	objects := make([]types.ObjectIdentifier, len(keys))
	for index, key := range keys {
		objects[index].Key = s.qualifyKey(key)
	}
	output, err := s.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: &s.location.Bucket, Delete: &types.Delete{Objects: objects, Quiet: aws.Bool(true)},
	}, s3.WithAPIOptions(useContentMD5))
	if err != nil {
		return err
	}
	if len(output.Errors) > 0 {
		first := output.Errors[0]
		return fmt.Errorf("%d of %d keys failed, first %q: %w", len(output.Errors), len(keys),
			aws.ToString(first.Key), &smithy.GenericAPIError{Code: aws.ToString(first.Code), Message: aws.ToString(first.Message)})
	}
	return nil
}

// useContentMD5 replaces the SDK's CRC-32 with the checksum that the API
// reference requires for DeleteObjects, and the only one that older stores accept.
func useContentMD5(stack *middleware.Stack) error {
	_, setupErr := stack.Initialize.Remove("AWSChecksum:SetupInputContext")
	_, computeErr := stack.Finalize.Remove("AWSChecksum:ComputeInputPayloadChecksum")
	return errors.Join(setupErr, computeErr, smithyhttp.AddContentChecksumMiddleware(stack))
}

// CreateBucket creates the bucket on a local store. It succeeds if the caller
// already owns the bucket.
func (s *S3) CreateBucket(ctx context.Context) error {
	return s.observe("create_bucket", "", func() error {
		_, err := s.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &s.location.Bucket})
		if _, isOwned := errors.AsType[*types.BucketAlreadyOwnedByYou](err); isOwned {
			return nil
		}
		return err
	})
}
