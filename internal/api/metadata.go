package api

import (
	"cmp"
	"context"
	"strconv"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	requestIDKey   = "tailrace-request-id"
	minRevisionKey = "tailrace-min-revision"
)

// metadataKeys are all that the services read. The transports drop the others.
var metadataKeys = []string{
	requestIDKey, minRevisionKey, lock.AttemptsKey, lock.RepeatableKey, callerKey, requireAuthKey, watchPositionsKey,
	adminpb.TokenExtensionKey, rpctypes.MetadataClientAPIVersionKey, watchCompactionKey, recordedErrorsKey,
	rpctypes.MetadataRequireLeaderKey, rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger,
}

// getMetadata returns the first value of key.
func getMetadata(ctx context.Context, key string) string {
	if values := transport.GetMetadata(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}

func requiresLeader(ctx context.Context) bool {
	return getMetadata(ctx, rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
}

func parseRequestID(ctx context.Context) (string, error) {
	values := transport.GetMetadata(ctx, requestIDKey)
	switch len(values) {
	case 0:
		return "", nil
	case 1:
		id := command.EscapeRequestID(values[0])
		return id, cmp.Or(command.ValidateRequestID(id), command.CheckRequestIDIsDistinct(id))
	}
	return "", status.Errorf(codes.InvalidArgument, "tailrace: %s has %d values, expected one", requestIDKey, len(values))
}

// parseMinRevision returns the highest of the values, or 0.
func parseMinRevision(ctx context.Context) (int64, error) {
	var minRevision int64
	for _, text := range transport.GetMetadata(ctx, minRevisionKey) {
		revision, err := strconv.ParseInt(text, 10, 64)
		if err != nil || revision < 0 {
			return 0, status.Errorf(codes.InvalidArgument, "tailrace: %s must be a non-negative integer, not %.40q", minRevisionKey, text)
		}
		minRevision = max(minRevision, revision)
	}
	return minRevision, nil
}
