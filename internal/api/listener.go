// Package api serves the etcd v3 API, as gRPC and as JSON, from a replica.
package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/api/clientport"
	"github.com/nilvane/tailrace/internal/base/budget"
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
	config           Config
	logger           *slog.Logger
	metrics          *metrics
	checkDisk        func() error
	budget           *budget.Clients
	clients          *clientport.Router
	monitoring       *clientport.Router
	httpServers      []*http.Server
	tasks            sync.WaitGroup
	advertisedURLs   []string
	needsAuthEnabled bool
	tagKey           *TagKey

	serverMutex sync.Mutex
	server      *Server // nil while no generation is ready
	stopReason  error
}

// Listen validates config and opens its ports.
func Listen(config Config, options ListenerOptions) (*Listener, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.MaxInflightRequests = cmp.Or(config.MaxInflightRequests, getDefaultSlotCount(options.Clients.GetLimits()))
	l := &Listener{
		config: config, logger: options.Logger, checkDisk: options.CheckDisk, metrics: newMetrics(options.Registerer), tagKey: newTagKey(time.Now()),
		budget: options.Clients, clients: clientport.NewRouter(options.Logger, options.Clients), monitoring: clientport.NewRouter(options.Logger, options.Monitors),
	}
	options.Registerer.MustRegister(admissionCollector{l}, usageCollector{l})
	if err := l.openPorts(); err != nil {
		l.Close()
		return nil, err
	}
	l.serveHTTP(l.monitoring, l.newMonitoringMux(options.MetricsHandler))
	mux := l.newMonitoringMux(options.MetricsHandler)
	// A web page must not write through the loopback port of its visitor.
	mux.Handle("/", http.NewCrossOriginProtection().Handler(http.HandlerFunc(l.serveGateway)))
	if config.EnablePprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	l.serveHTTP(l.clients, mux)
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
	l.monitoring.Close()
	l.tasks.Wait()
}

func (l *Listener) openPorts() error {
	config := &l.config
	clientEndpoints, err := config.resolveEndpoints("--listen-client-urls", config.ListenURLs)
	if err != nil {
		return err
	}
	monitoringEndpoints, err := config.resolveEndpoints("--listen-metrics-urls", config.ListenMetricsURLs)
	if err != nil {
		return err
	}
	if l.needsAuthEnabled, err = config.checkExposure(clientEndpoints); err != nil {
		return err
	}
	var certificates *clientport.Certificates
	if config.CertFile != "" {
		certificates, err = clientport.LoadCertificates(clientport.TLSOptions{
			CertificateFile: config.CertFile, KeyFile: config.KeyFile,
			TrustedCAFile: config.TrustedCAFile, MinVersion: tlsVersions[config.TLSMinVersion], WaitForHandshake: l.waitForHandshake,
		}, l.logger)
		if err != nil {
			return err
		}
	}
	if l.advertisedURLs, err = listenOnEndpoints(l.clients, clientEndpoints, certificates); err != nil {
		return fmt.Errorf("--listen-client-urls: %w", err)
	}
	if len(config.AdvertiseURLs) > 0 {
		l.advertisedURLs = config.AdvertiseURLs
	}
	if _, err = listenOnEndpoints(l.monitoring, monitoringEndpoints, certificates); err != nil {
		return fmt.Errorf("--listen-metrics-urls: %w", err)
	}
	return nil
}

// listenOnEndpoints returns URLs that reach the ports, also if an endpoint has
// port 0 or the unspecified address.
func listenOnEndpoints(router *clientport.Router, endpoints []endpoint, certificates *clientport.Certificates) ([]string, error) {
	var urls []string
	for _, endpoint := range endpoints {
		var endpointCertificates *clientport.Certificates
		if endpoint.usesTLS() {
			endpointCertificates = certificates
		}
		bound, err := router.Listen(endpoint.address.String(), endpointCertificates)
		if errors.Is(err, syscall.EADDRINUSE) {
			return nil, fmt.Errorf("%w: stop the process that uses the port, or choose another port", err)
		}
		if err != nil {
			return nil, err
		}
		host := endpoint.url.Hostname()
		if bound.IP.IsUnspecified() {
			if host, err = os.Hostname(); err != nil {
				return nil, err
			}
		}
		urls = append(urls, endpoint.url.Scheme+"://"+net.JoinHostPort(host, strconv.Itoa(bound.Port)))
	}
	return urls, nil
}

type connectionKey struct{}

func (l *Listener) serveHTTP(router *clientport.Router, handler http.Handler) {
	var clients sync.Map // From net.Conn to *budget.Client.
	server := &http.Server{
		Handler:           handler,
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
			case http.StateClosed, http.StateHijacked:
				clients.Delete(conn)
				client.Close()
			}
		},
	}
	l.httpServers = append(l.httpServers, server)
	l.tasks.Go(func() { _ = server.Serve(router.HTTPListener()) }) // It returns only after Close.
}
