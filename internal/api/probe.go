package api

import (
	"context"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/budget"
)

// The response metadata of a probe. A zone can be any text, so its key is a binary one.
const (
	zoneKey        = "tailrace-zone-bin"
	unreadyKey     = "tailrace-unready"
	clusterNameKey = "tailrace-cluster-name"
)

// registerProbe serves /tailrace.Member/Probe, with which package client finds a member that is silent,
// lagging or not ready. Like a health check it needs no credentials, admission or store request.
// Each proxy sends several a second, so it starts no goroutine.
func (s *Server) registerProbe(zone string) {
	s.grpc.RegisterAsync("/tailrace.Member/Probe", func(call *transport.Call) {
		// Package client chooses members itself, and would not probe a connection that takes no new calls.
		call.ExemptFromShedding()
		budget.GetClient(call).IgnoreCall()
		fields := metadata.MD{zoneKey: {zone}, clusterNameKey: {s.state.Settings().ClusterName}, heartbeatsKey: {"true"}}
		if !s.isReady(call) {
			fields.Set(unreadyKey, "true")
		}
		transport.SendHeader(call, fields)
		call.Finish(s.newCurrentHeader(), nil)
	})
}

func (s *Server) isReady(ctx context.Context) bool {
	health, _ := s.health.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return health.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING
}
