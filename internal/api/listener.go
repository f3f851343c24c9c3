// Package api serves the etcd v3 API, as gRPC and as JSON, from a replica.
package api

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/api/clientport"
	"github.com/nilvane/tailrace/internal/api/gateway"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/api/usage"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const (
	httpHeaderTimeout = 10 * time.Second
	httpIdleTimeout   = 2 * time.Minute
	// maxHeaderBytes is low because net/http's map of short fields takes many times their size.
	maxHeaderBytes = 16 << 10
)

// ListenerOptions holds the process-wide dependencies of a Listener. All are required.
type ListenerOptions struct {
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
	MetricsHandler http.Handler
	// Clients limits the connections to the client URLs, and Monitors those to the metrics URLs.
	Clients, Monitors *budget.Clients
	// CheckDisk returns an error while clients should prefer another member.
	CheckDisk func() error
}

// Listener owns the client ports for the life of the process. Between one
// Server and the next it answers health checks and refuses gRPC connections.
type Listener struct {
	config      Config
	logger      *slog.Logger
	metrics     *metrics
	checkDisk   func() error
	budget      *budget.Clients
	renewalPath *renewalpath.Monitor
	clients     *clientport.Router
	httpClients *clientport.Router
	monitoring  *clientport.Router
	// clientHandler serves the requests to --listen-client-urls that are not gRPC.
	clientHandler    http.Handler
	jwtVerifier      *jwtVerifier // nil without --auth-token
	httpServers      []*http.Server
	tasks            sync.WaitGroup
	advertisedURLs   []string
	needsAuthEnabled bool
	tagKey           *TagKey
	// hasCheckedAuth is set once a Server has started with needsAuthEnabled. Later ones, as after
	// a restore, also start while authentication is disabled, and refuse each remote call.
	hasCheckedAuth bool
	lockCleanups   lock.PendingCleanups
	// usageHistory outlives a Server, because the load that it shows may have made the member lag.
	usageHistory *usage.History

	serverMutex sync.Mutex
	server      *Server // nil while no generation is ready
	stopReason  error
}

// Listen validates config and opens its ports.
func Listen(config Config, options ListenerOptions) (*Listener, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	verifier, err := newJWTVerifier(config.AuthToken)
	if err != nil {
		return nil, fmt.Errorf("--auth-token: %w", err)
	}
	config.MaxInflightRequests = cmp.Or(config.MaxInflightRequests, getDefaultSlotCount(options.Clients.GetLimits()))
	renewalPath := renewalpath.NewMonitor(scheduler.System{}.Now)
	l := &Listener{
		jwtVerifier: verifier, config: config, logger: options.Logger, checkDisk: options.CheckDisk, metrics: newMetrics(options.Registerer), tagKey: newTagKey(time.Now()),
		budget: options.Clients, renewalPath: renewalPath, clients: clientport.NewRouter(options.Logger, options.Clients, renewalPath),
		httpClients: clientport.NewRouter(options.Logger, options.Clients, renewalPath), usageHistory: usage.NewHistory(time.Now()),
		// No renewal arrives on these ports, so nothing reads their Monitor.
		monitoring: clientport.NewRouter(options.Logger, options.Monitors, renewalpath.NewMonitor(scheduler.System{}.Now)),
	}
	options.Registerer.MustRegister(admissionCollector{l}, usageCollector{l}, newJoinDelayGauge(l))
	if err := l.openPorts(options.Registerer); err != nil {
		l.Close()
		return nil, err
	}
	metricsHandler := shareScrapes(options.MetricsHandler)
	l.serveHTTP(l.monitoring, gateway.AccessControl{Origins: config.CORSOrigins}.Wrap(l.newMonitoringMux(metricsHandler)))
	l.clientHandler = config.getAccessControl().Wrap(l.newClientMux(metricsHandler))
	if l.serveHTTP(l.httpClients, l.clientHandler); len(config.ListenHTTPURLs) > 0 {
		l.clientHandler = http.NotFoundHandler()
	}
	l.serveHTTP(l.clients, l.clientHandler)
	return l, nil
}

// AdvertisedURLs returns the client URLs for the member list.
func (l *Listener) AdvertisedURLs() []string { return l.advertisedURLs }

// IsServing reports whether a Server is running and not stopping.
func (l *Listener) IsServing() bool { return l.getServer() != nil }

// Close closes the ports and the HTTP connections. Stop the Server first.
func (l *Listener) Close() {
	for _, server := range l.httpServers {
		server.Close()
	}
	l.clients.Close()
	l.httpClients.Close()
	l.monitoring.Close()
	l.tasks.Wait()
}

func (l *Listener) openPorts(registerer prometheus.Registerer) error {
	config := &l.config
	clientEndpoints, clientErr := config.resolveEndpoints("--listen-client-urls", config.ListenURLs)
	httpEndpoints, httpErr := config.resolveEndpoints("--listen-client-http-urls", config.ListenHTTPURLs)
	monitoringEndpoints, monitoringErr := config.resolveEndpoints("--listen-metrics-urls", config.ListenMetricsURLs)
	tlsOptions, tlsErr := config.buildTLSOptions()
	err := cmp.Or(tlsErr, clientErr, httpErr, monitoringErr)
	if err != nil {
		return err
	}
	if l.needsAuthEnabled, err = config.checkExposure(slices.Concat(clientEndpoints, httpEndpoints)); err != nil {
		return err
	}
	var certificates *clientport.Certificates
	if config.CertFile != "" {
		tlsOptions.WaitForHandshake = l.waitForHandshake
		if certificates, err = clientport.LoadCertificates(tlsOptions, l.logger); err != nil {
			return err
		}
		registerer.MustRegister(certificateCollector{certificates})
	}
	if l.advertisedURLs, err = listenOnEndpoints(l.clients, clientEndpoints, certificates); err != nil {
		return fmt.Errorf("--listen-client-urls: %w", err)
	}
	if len(config.AdvertiseURLs) > 0 {
		if l.advertisedURLs, err = resolveAdvertisedURLs(config.AdvertiseURLs); err != nil {
			return err
		}
	}
	if _, err = listenOnEndpoints(l.httpClients, httpEndpoints, certificates); err != nil {
		return fmt.Errorf("--listen-client-http-urls: %w", err)
	}
	if _, err = listenOnEndpoints(l.monitoring, monitoringEndpoints, certificates); err != nil {
		return fmt.Errorf("--listen-metrics-urls: %w", err)
	}
	return nil
}

// connectionKey marks the context of a request that is not gRPC. Over HTTP/1.1 its value is the net.Conn.
type connectionKey struct{}

// serveHTTP2 serves a request that shares its connection with gRPC calls.
func (l *Listener) serveHTTP2(writer http.ResponseWriter, request *http.Request) {
	l.clientHandler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), connectionKey{}, struct{}{})))
}

func (l *Listener) serveHTTP(router *clientport.Router, handler http.Handler) {
	var clients sync.Map // From net.Conn to *budget.Client.
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			// A proxy gets HTTP/1.1 while no Server runs, and must not keep that connection for gRPC.
			if request.TLS != nil && (!l.IsServing() || strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc")) {
				writer.Header().Set("Connection", "close")
			}
			handler.ServeHTTP(writer, request)
			// A WebSocket keeps its part of the budget until its handler has closed it.
			if _, isTracked := clients.Load(request.Context().Value(connectionKey{})); !isTracked {
				budget.GetClient(request.Context()).Close()
			}
		}),
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(l.logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			client := router.TakeClient(conn)
			clients.Store(conn, client)
			return context.WithValue(budget.WithClient(ctx, client), connectionKey{}, conn)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			stored, _ := clients.Load(conn)
			switch client := stored.(*budget.Client); state {
			case http.StateActive:
				client.SetCallCount(1)
			case http.StateNew, http.StateIdle:
				client.SetCallCount(0)
			case http.StateHijacked:
				clients.Delete(conn)
			case http.StateClosed:
				clients.Delete(conn)
				client.Close()
			}
		},
	}
	l.httpServers = append(l.httpServers, server)
	l.tasks.Go(func() { _ = server.Serve(router.HTTPListener()) }) // It returns only after Close.
}
