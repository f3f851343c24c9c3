package api

import (
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// unknownHealthService stands for every name but the empty one, which alone has a status.
const unknownHealthService = "unknown"

// healthService bounds the memory of health.Server, which keeps each name that was ever watched.
type healthService struct{ *health.Server }

func (s healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	if request.Service != "" {
		request.Service = unknownHealthService
	}
	return s.Server.Watch(request, stream)
}
