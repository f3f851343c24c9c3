package api

import (
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestDigestWithTheBitsOfUUIDv7IsARequestID(t *testing.T) {
	kv := pb.NewKVClient(startAccessFixture(t).dial())
	putKey := func(requestID string) (int64, error) {
		response, err := kv.Put(withMetadata(t, requestIDKey, requestID), &pb.PutRequest{Key: []byte("key")})
		return response.GetHeader().GetRevision(), err
	}
	current := uuid.Must(uuid.NewV7()).String()
	for firstID, retryID := range map[string]string{
		"d41d8cd98f007204a9800998ecf8427e": "d41d8cd98f007204a9800998ecf8427e",
		"001d8cd98f007204a9800998ecf8427e": "001d8cd98f007204a9800998ecf8427e",
		current:                            strings.ReplaceAll(current, "-", ""),
	} {
		require.Equal(t, testassert.RequireOK(putKey(firstID))(t), testassert.RequireOK(putKey(retryID))(t))
	}
	_, err := putKey("019500d98f007204a9800998ecf8427e") // As a UUIDv7, it is from February 2025.
	assert.NoError(knownbug.ExpectFailure(t, "2.28"), err)
}

func TestDigestWithFutureTimestampIsARequestID(t *testing.T) {
	kv := pb.NewKVClient(startAccessFixture(t).dial())
	ctx := withMetadata(t, requestIDKey, "02e000d98f007204a9800998ecf8427e") // As a UUIDv7, it is from 2070.
	assert.NoError(knownbug.ExpectFailure(t, "2.28"), getError(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})))
}
