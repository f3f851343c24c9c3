package proxy

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// revisionRefreshInterval is how often the proxy reads the cluster's revision while it serves forced stale reads.
const revisionRefreshInterval = time.Second

// checkReadOnlyCall refuses a call at one of --listen-stale-read-urls unless it is known to change nothing.
func checkReadOnlyCall(ctx context.Context, target method) error {
	if !getCaller(ctx).isReadOnly {
		return nil
	}
	switch target.name {
	case pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName, pb.Watch_Watch_FullMethodName, pb.Auth_Authenticate_FullMethodName,
		pb.Cluster_MemberList_FullMethodName, pb.Maintenance_Status_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "tailrace: %s is one of the proxy's --listen-stale-read-urls, which do not serve %s", getCaller(ctx).listenURL, target.name)
}

// forceStaleRead makes request a stale read if it is a range at one of --listen-stale-read-urls, and then reports true.
func (p *proxy) forceStaleRead(ctx context.Context, request any) bool {
	read, isRead := request.(*pb.RangeRequest)
	if !isRead || !getCaller(ctx).isReadOnly {
		return false
	}
	read.Serializable = true
	p.hasForcedStaleRead.Store(true)
	return true
}

// refreshRevision lets forced stale reads leave a member that lags. They wait for the highest
// revision that the proxy has seen, which would otherwise be that member's own.
func (p *proxy) refreshRevision(ctx context.Context) {
	for ctx.Err() == nil {
		if sleep(ctx, revisionRefreshInterval); p.hasForcedStaleRead.Swap(false) {
			p.checkAuthStatus(ctx)
		}
	}
}
