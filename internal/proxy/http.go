package proxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/nilvane/tailrace/internal/api/gateway"
)

var errNoReadyMember = errors.New("no member is ready")

func (p *proxy) newHTTPHandler(jsonGateway http.Handler) http.Handler {
	checkReadiness := func(request *http.Request) error { return p.checkReadiness(request.Context()) }
	mux := gateway.Probes{CheckHealth: checkReadiness, CheckSerializableRead: checkReadiness, CheckLinearizableRead: checkReadiness}.NewMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength < 0 {
			// net/http would otherwise hold a refusal back until the body has ended.
			writer.Header().Set("Connection", "close")
		}
		jsonGateway.ServeHTTP(writer, request)
	})
	return gateway.AccessControl{}.Wrap(mux)
}

// checkReadiness succeeds if callers are admitted and any member is ready.
func (p *proxy) checkReadiness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	if err := p.gate.checkAccess(ctx); err != nil {
		return err
	}
	for range p.members.count.Load() {
		response, err := grpc_health_v1.NewHealthClient(p.conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		if err != nil {
			return fmt.Errorf("%w: %w", errNoReadyMember, err)
		}
		if response.Status == grpc_health_v1.HealthCheckResponse_SERVING {
			return nil
		}
	}
	return errNoReadyMember
}
