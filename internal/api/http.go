package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"github.com/gorilla/websocket"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/console"
	"github.com/nilvane/tailrace/internal/api/gateway"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
)

const healthTimeout = 5 * time.Second

var (
	errNotServing       = errors.New("the member is starting, restoring or stopping")
	errStoreUnreachable = errors.New("the object store is unreachable, or refuses writes")
	errCorruptionAlarm  = errors.New("alarm activated: CORRUPT")
)

func (l *Listener) newMonitoringMux(metricsHandler http.Handler) *http.ServeMux {
	mux := gateway.Probes{
		CheckHealth:           l.checkHealth,
		CheckSerializableRead: l.newServerCheck(func(*Server) error { return l.checkDisk() }),
		CheckLinearizableRead: l.newServerCheck(func(server *Server) error {
			if !server.backend.IsStoreReachable() {
				return errStoreUnreachable
			}
			return nil
		}),
		CheckCorruption: l.checkCorruption,
	}.NewMux()
	mux.Handle("/metrics", metricsHandler)
	return mux
}

// newClientMux serves everything but gRPC on a client port.
func (l *Listener) newClientMux(metricsHandler http.Handler) *http.ServeMux {
	mux := l.newMonitoringMux(metricsHandler)
	if l.config.EnableGateway {
		mux.HandleFunc("/v3/", l.serveGateway)
		mux.HandleFunc("/v3beta/", l.serveGateway)
		console.Register(mux)
	}
	if l.config.EnablePprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return mux
}

// newServerCheck returns a check that also fails while no Server runs.
func (l *Listener) newServerCheck(check func(*Server) error) func(*http.Request) error {
	return func(*http.Request) error {
		server := l.enterServer()
		if server == nil {
			return l.getStopReason()
		}
		defer server.httpCalls.Done()
		return check(server)
	}
}

// checkCorruption omits the stop reason, which an operator would take for a report of corruption.
func (l *Listener) checkCorruption(*http.Request) error {
	server := l.enterServer()
	if server == nil {
		return errors.New("not checked while this member does not serve")
	}
	defer server.httpCalls.Done()
	if slices.ContainsFunc(server.state.Alarms(), func(alarm *pb.AlarmMember) bool { return alarm.Alarm == pb.AlarmType_CORRUPT }) {
		return errCorruptionAlarm
	}
	return nil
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
		if server.backend.IsStoreReachable() && server.peers != nil && server.peers.GetLag() > stallTimeout {
			return errors.New("the member cannot keep up with the log")
		}
		return errStoreUnreachable
	}
	return nil
}

func (l *Listener) serveGateway(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength < 0 {
		// net/http would otherwise hold a refusal back until the body has ended.
		writer.Header().Set("Connection", "close")
	}
	// Over HTTP/2, the transport has started the span.
	isCall := request.Method == http.MethodPost || websocket.IsWebSocketUpgrade(request)
	if ctx := request.Context(); isCall && renewalpath.GetSpan(ctx) == nil {
		if span := budget.GetClient(ctx).StartSpan(priorityByPath[request.URL.Path]); span != nil {
			defer span.End()
			request = request.WithContext(context.WithValue(ctx, renewalpath.ContextKey{}, span))
		}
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
		if conn, isHTTP1 := ctx.Value(connectionKey{}).(net.Conn); isHTTP1 {
			conn.Close() // Interrupts a blocked read or write.
		}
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

// HoldConnections is for a short pause of all members. A refused client would back off
// for longer than the pause, or move to the first member that returns, as all others do.
func (l *Listener) HoldConnections(timeout time.Duration) { l.clients.HoldGRPCConnections(timeout) }

func (l *Listener) setServer(server *Server) {
	l.serverMutex.Lock()
	defer l.serverMutex.Unlock()
	l.server = server
}
