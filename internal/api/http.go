package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/gateway"
)

// The etcd versions that the API matches. Kubernetes and Patroni select
// features by them.
const (
	etcdVersion        = "3.7.4"
	etcdClusterVersion = "3.7.0"
)

const healthTimeout = 5 * time.Second

var (
	errNotServing       = errors.New("the member is starting, restoring or stopping")
	errStoreUnreachable = errors.New("the object store is unreachable, or refuses writes")
)

func (l *Listener) newMonitoringMux(metricsHandler http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metricsHandler)
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
		gateway.WriteJSON(writer, http.StatusOK, map[string]string{"etcdserver": etcdVersion, "etcdcluster": etcdClusterVersion, "storage": etcdClusterVersion})
	})
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { writeProbeResult(writer, nil) })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		writeProbeResult(writer, l.checkReadiness(request))
	})
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, request *http.Request) {
		if err := l.checkHealth(request); err != nil {
			gateway.WriteJSON(writer, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": err.Error()})
		} else {
			gateway.WriteJSON(writer, http.StatusOK, map[string]string{"health": "true", "reason": ""})
		}
	})
	return mux
}

func (l *Listener) checkReadiness(request *http.Request) error {
	server := l.enterServer()
	if server == nil {
		return l.getStopReason()
	}
	defer server.httpCalls.Done()
	if !slices.Contains(request.URL.Query()["exclude"], "linearizable_read") && !server.backend.IsStoreReachable() {
		return errStoreUnreachable
	}
	return l.checkDisk()
}

func (l *Listener) checkHealth(request *http.Request) error {
	server := l.enterServer()
	if server == nil {
		return l.getStopReason()
	}
	defer server.httpCalls.Done()
	query := request.URL.Query()
	for _, alarm := range server.state.Alarms() {
		if !slices.Contains(query["exclude"], alarm.Alarm.String()) {
			return fmt.Errorf("ALARM %s", alarm.Alarm)
		}
	}
	if err := l.checkDisk(); err != nil && !slices.Contains(query["exclude"], "NOSPACE") {
		return err
	}
	if query.Get("serializable") == "true" {
		return nil
	}
	ctx, cancel := context.WithTimeout(server.abortCtx, healthTimeout)
	defer cancel()
	defer context.AfterFunc(*server.leaderCtx.Load(), cancel)()
	if !server.backend.IsStoreReachable() || server.backend.Barrier(ctx) != nil || !server.backend.IsStoreReachable() {
		return errStoreUnreachable
	}
	return nil
}

func (l *Listener) serveGateway(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength < 0 {
		// net/http would otherwise hold a refusal back until the body has ended.
		writer.Header().Set("Connection", "close")
	}
	server := l.enterServer()
	if server == nil {
		gateway.WriteError(writer, rpctypes.ErrGRPCStopped)
		return
	}
	defer server.httpCalls.Done()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(server.abortCtx, func() {
		cancel()
		ctx.Value(connectionKey{}).(net.Conn).Close() // Interrupts a blocked read or write.
	})()
	server.gateway.ServeHTTP(writer, request.WithContext(ctx))
}

// enterServer returns the ready Server with one call added to its httpCalls, or nil.
func (l *Listener) enterServer() *Server {
	l.serverMutex.Lock()
	defer l.serverMutex.Unlock()
	if l.server != nil {
		l.server.httpCalls.Add(1)
	}
	return l.server
}

// getServer returns the ready Server, which may stop at any time, or nil.
func (l *Listener) getServer() *Server {
	l.serverMutex.Lock()
	defer l.serverMutex.Unlock()
	return l.server
}

func (l *Listener) setServer(server *Server) {
	l.serverMutex.Lock()
	defer l.serverMutex.Unlock()
	l.server = server
}

func writeProbeResult(writer http.ResponseWriter, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}
