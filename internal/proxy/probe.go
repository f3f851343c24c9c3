package proxy

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
)

// newProbeService refuses the members' probe, because a proxy has no member ID or revision.
// The trailer offers client.LockSingleAttemptKey, and has the clusterName that the proxy requires.
func newProbeService(clusterName string) *grpc.ServiceDesc {
	refuseProbe := func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		// This fails only if the caller has left.
		_ = grpc.SetTrailer(ctx, metadata.Pairs(client.LockSingleAttemptKey, "true", client.ClusterNameKey, clusterName))
		return nil, status.Error(codes.Unimplemented, "tailrace: a proxy does not implement tailrace.Member")
	}
	return &grpc.ServiceDesc{ServiceName: "tailrace.Member", Methods: []grpc.MethodDesc{{MethodName: "Probe", Handler: refuseProbe}}}
}
