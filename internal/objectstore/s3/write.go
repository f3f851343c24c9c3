package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// Put implements objectstore.Store.
func (b *backend) Put(ctx context.Context, key string, body []byte) error {
	return b.sendRequest(storehttp.OperationPut, key, func() error { return b.putObject(ctx, key, body, nil) })
}

// Create implements objectstore.Store.
func (b *backend) Create(ctx context.Context, key string, body []byte) error {
	return b.sendRequest(storehttp.OperationCreate, key, func() error { return b.putObject(ctx, key, body, aws.String("*")) })
}

// putObject sends a checksum, without which a store commits a body that was damaged or cut short in transit. It is
// Content-MD5, because SeaweedFS ignores the faster x-amz-checksum-crc32, except for a directory bucket, which refuses that.
func (b *backend) putObject(ctx context.Context, key string, body []byte, ifNoneMatch *string, options ...func(*awss3.Options)) error {
	input := &awss3.PutObjectInput{
		Bucket: &b.location.Bucket, Key: b.qualifyKey(key), Body: bytes.NewReader(body), IfNoneMatch: ifNoneMatch,
		ServerSideEncryption: b.encryption, SSEKMSKeyId: b.kmsKeyID,
	}
	var checksum [md5.Size]byte
	if b.isDirectoryBucket() {
		input.ChecksumCRC32 = aws.String(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body))))
	} else {
		checksum = md5.Sum(body)
		input.ContentMD5 = aws.String(base64.StdEncoding.EncodeToString(checksum[:]))
	}
	finishPut := b.recentPuts.BeginPut(key, len(body), ifNoneMatch != nil)
	output, err := b.client.PutObject(ctx, input, options...)
	if err != nil {
		return err
	}
	// The response may come from a gateway that stored nothing. The development store of release 0.2 sends no ETag either.
	isChecksumEchoed := input.ChecksumCRC32 != nil && *input.ChecksumCRC32 == aws.ToString(output.ChecksumCRC32)
	if !isChecksumEchoed && !isPutResponse(output, checksum) && !b.hasObject(ctx, key, body) {
		return errors.Join(errors.New("response lacks the object's ETag, and a read does not confirm the object"), ctx.Err())
	}
	if date, hasDate := awsmiddleware.GetServerTime(output.ResultMetadata); hasDate {
		finishPut(date)
	}
	return nil
}

// isPutResponse tells a store's response from a gateway's static page. An encrypted
// object has another ETag than its checksum, but no shorter one.
func isPutResponse(output *awss3.PutObjectOutput, checksum [md5.Size]byte) bool {
	etag, expected := strings.Trim(aws.ToString(output.ETag), `"`), hex.EncodeToString(checksum[:])
	response, isHTTP := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	return etag == expected || len(etag) >= len(expected) && isHTTP && response.ContentLength == 0
}

// hasObject reports whether a read shows body at key. It uses a listing for an empty body, which any bare status 200 would match.
func (b *backend) hasObject(ctx context.Context, key string, body []byte) bool {
	if len(body) == 0 {
		objects, err := b.List(ctx, key, 1)
		return err == nil && len(objects) == 1 && objects[0].Key == key && objects[0].Size == 0
	}
	stored, err := b.Get(ctx, key)
	return err == nil && bytes.Equal(stored, body)
}
