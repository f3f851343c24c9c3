package proxy

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	authCheckInterval    = 2 * time.Second
	startupRetryInterval = 100 * time.Millisecond
	// requireAuthKey makes a member refuse a call, and end a stream, while authentication is disabled.
	requireAuthKey = "tailrace-require-auth"
)

var errCertificateUse = status.Error(codes.PermissionDenied,
	"tailrace: authentication is disabled, so the proxy's --cert would give its callers full access; enable authentication, or set --share-certificate")

// errRevisionUnknown differs from ErrGRPCNoLeader, after which clientv3 ends its watches instead of resuming them.
var errRevisionUnknown = status.Error(codes.Unavailable, "tailrace: the proxy has not read the cluster's current revision since its start")

// accessGate holds callers back until the proxy has read the cluster's current revision, so
// that stale reads do not go back in time across a restart of the proxy. It also refuses
// them while the proxy's certificate is all that protects the cluster, because members
// before release 0.3 ignore requireAuthKey.
type accessGate struct {
	requiresAuth  bool
	opened        chan struct{}
	isAuthEnabled atomic.Bool
}

func (g *accessGate) checkAccess(ctx context.Context) error {
	select {
	case <-g.opened:
	default:
		select {
		case <-g.opened:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-time.After(leaderTimeout):
			if getMetadata(ctx, rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader {
				return rpctypes.ErrGRPCNoLeader
			}
			return errRevisionUnknown
		}
	}
	if g.requiresAuth && !g.isAuthEnabled.Load() {
		return errCertificateUse
	}
	return nil
}

// runAccessChecks keeps the last answer while no member answers.
func (p *proxy) runAccessChecks(ctx context.Context) {
	for !p.checkAuthStatus(ctx) {
		if sleep(ctx, startupRetryInterval); ctx.Err() != nil {
			return
		}
	}
	close(p.gate.opened)
	for wasEnabled := true; p.gate.requiresAuth && ctx.Err() == nil; p.checkAuthStatus(ctx) {
		isEnabled := p.gate.isAuthEnabled.Load()
		if wasEnabled && !isEnabled {
			slog.WarnContext(ctx, "refusing all calls", "error", errCertificateUse)
		}
		wasEnabled = isEnabled
		sleep(ctx, authCheckInterval)
	}
}

// checkAuthStatus uses the one default read that needs no credentials. p.revisions sees its header.
func (p *proxy) checkAuthStatus(ctx context.Context) (hasSucceeded bool) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	response, err := pb.NewAuthClient(p.conn).AuthStatus(ctx, &pb.AuthStatusRequest{})
	if err == nil {
		p.gate.isAuthEnabled.Store(response.Enabled)
	}
	return err == nil
}
