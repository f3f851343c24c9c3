package proxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/nilvane/tailrace/internal/api/gateway"
)

var errNoReadyMember = errors.New("no member is ready")

func (p *proxy) newHTTPHandler(jsonGateway http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength < 0 {
			// net/http would otherwise hold a refusal back until the body has ended.
			writer.Header().Set("Connection", "close")
		}
		jsonGateway.ServeHTTP(writer, request)
	})
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
		clusterVersion := version.APIVersion + ".0"
		gateway.WriteJSON(writer, http.StatusOK, map[string]string{"etcdserver": version.Version, "etcdcluster": clusterVersion, "storage": clusterVersion})
	})
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if err := p.checkReadiness(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(writer, "ok")
		}
	})
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, request *http.Request) {
		if err := p.checkReadiness(request.Context()); err != nil {
			gateway.WriteJSON(writer, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": err.Error()})
		} else {
			gateway.WriteJSON(writer, http.StatusOK, map[string]string{"health": "true", "reason": ""})
		}
	})
	return mux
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
