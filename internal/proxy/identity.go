package proxy

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
)

const (
	callerKey = "tailrace-caller"
	// ignoreTokenKey lets package client read the cluster ID while its token is expired, or from another cluster.
	ignoreTokenKey = "tailrace-ignore-token"
	// anonymousToken replaces a missing token, because a member takes a call without one
	// as a call of the certificate's user. Members ignore it while authentication is disabled.
	anonymousToken = "anonymous"
)

var (
	forwardedKeys = []string{client.RequestIDKey, client.MinRevisionKey, client.RecordedErrorsKey, client.LockAttemptsKey, client.LockRepeatableKey, client.LockSingleAttemptKey, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataClientAPIVersionKey}
	acceptedKeys  = append([]string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger}, forwardedKeys...)

	errProxyLoop = status.Error(codes.FailedPrecondition, "tailrace: --endpoints of a proxy must name members, not another proxy")
)

type callerContextKey struct{}

func getCaller(ctx context.Context) *caller {
	if origin, isJSON := ctx.Value(callerContextKey{}).(*caller); isJSON {
		return origin
	}
	remote, _ := peer.FromContext(ctx)
	return remote.Addr.(*caller)
}

// forwardedCall is a caller's call, as it goes to the members.
type forwardedCall struct {
	// ctx has the outgoing metadata.
	ctx context.Context
	// token is empty for an anonymous caller.
	token          string
	requiresLeader bool
}

func (p *proxy) newForwardedCall(ctx context.Context) (forwardedCall, error) {
	if getMetadata(ctx, callerKey) != "" {
		return forwardedCall{}, errProxyLoop
	}
	if err := p.gate.checkAccess(ctx); err != nil {
		return forwardedCall{}, err
	}
	call := forwardedCall{
		token:          cmp.Or(getMetadata(ctx, rpctypes.TokenFieldNameGRPC), getMetadata(ctx, rpctypes.TokenFieldNameSwagger)),
		requiresLeader: getMetadata(ctx, rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader,
	}
	if strings.TrimPrefix(call.token, "Bearer ") == "" || getMetadata(ctx, ignoreTokenKey) != "" {
		call.token = ""
	}
	outgoing := metadata.MD{
		rpctypes.TokenFieldNameGRPC: {cmp.Or(call.token, anonymousToken)}, callerKey: {strconv.FormatUint(getCaller(ctx).number, 10)},
	}
	if p.gate.requiresAuth {
		outgoing.Set(requireAuthKey, "true")
	}
	for _, key := range forwardedKeys {
		if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
			outgoing[key] = values
		}
	}
	if seen := metadata.ValueFromIncomingContext(ctx, client.SeenRevisionKey); len(seen) > 0 {
		_, clusterID := p.revisions.GetHighestWithCluster()
		seenCluster, revision, _ := strings.Cut(seen[0], "/")
		if isSameCluster := seenCluster == strconv.FormatUint(clusterID, 16); isSameCluster && getCaller(ctx).isReadOnly {
			outgoing.Append(client.MinRevisionKey, revision)
		} else if index := slices.Index(outgoing[client.MinRevisionKey], revision); !isSameCluster && clusterID != 0 && index >= 0 {
			outgoing[client.MinRevisionKey] = slices.Delete(outgoing[client.MinRevisionKey], index, index+1)
		}
	}
	for key, values := range outgoing {
		for _, value := range values {
			// HTTP allows such a value, but gRPC would fail the call with an error that looks like a member's.
			if strings.ContainsFunc(value, func(character rune) bool { return character < ' ' || character > '~' }) {
				return forwardedCall{}, status.Errorf(codes.InvalidArgument, "tailrace: through the proxy, the value of %s must be printable ASCII", key)
			}
		}
	}
	p.holdToken(ctx, call.token)
	call.ctx = metadata.NewOutgoingContext(ctx, outgoing)
	return call, nil
}

// getMetadata returns the first value of key.
func getMetadata(ctx context.Context, key string) string {
	if values := metadata.ValueFromIncomingContext(ctx, key); len(values) > 0 {
		return values[0]
	}
	return ""
}

// dropLeaderRequirement lets a member answer the call in an outage of the store.
func (c *forwardedCall) dropLeaderRequirement() {
	if c.requiresLeader {
		outgoing, _ := metadata.FromOutgoingContext(c.ctx)
		outgoing.Delete(rpctypes.MetadataRequireLeaderKey)
		c.ctx, c.requiresLeader = metadata.NewOutgoingContext(c.ctx, outgoing), false
	}
}

// convertError gives an anonymous caller the error that it would get without anonymousToken.
func (c forwardedCall) convertError(err error) error {
	if c.token == "" && errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		return rpctypes.ErrGRPCUserEmpty
	}
	return err
}
