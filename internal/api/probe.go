package api

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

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
// It has one request and one response, and is a stream only because those can send metadata.
func (s *Server) registerProbe(zone string) {
	answerProbe := func(_ any, stream grpc.ServerStream) error {
		if err := stream.RecvMsg(new(emptypb.Empty)); err != nil {
			return err
		}
		// Package client chooses members itself, and would not probe a connection that takes no new calls.
		transport.ExemptFromShedding(stream)
		budget.GetClient(stream.Context()).IgnoreCall()
		fields := metadata.Pairs(zoneKey, zone, clusterNameKey, s.state.Settings().ClusterName)
		if health, _ := s.health.Check(stream.Context(), &grpc_health_v1.HealthCheckRequest{}); health.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
			fields.Set(unreadyKey, "true")
		}
		if err := stream.SetHeader(fields); err != nil {
			return err
		}
		return stream.SendMsg(s.newCurrentHeader())
	}
	s.grpc.RegisterService(&grpc.ServiceDesc{
		ServiceName: "tailrace.Member", Streams: []grpc.StreamDesc{{StreamName: "Probe", Handler: answerProbe, ServerStreams: true}},
	}, s)
}
