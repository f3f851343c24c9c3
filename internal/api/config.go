package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/crypto/bcrypt"

	"github.com/nilvane/tailrace/internal/api/gateway"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// Config holds the settings of the client listener and its services. AddFlags
// describes each field.
type Config struct {
	ListenURLs        []string
	AdvertiseURLs     []string
	ListenHTTPURLs    []string
	ListenMetricsURLs []string
	AllowInsecure     bool
	EnablePprof       bool
	EnableGateway     bool
	CORSOrigins       []string
	AllowedHosts      []string

	CertFile                   string
	KeyFile                    string
	TrustedCAFile              string
	ClientCertAuth             bool
	ClientCRLFile              string
	ClientCertAllowedHostnames []string
	TLSMinVersion              string
	TLSMaxVersion              string
	CipherSuites               []string

	AuthToken                   string
	AuthTokenTTLSeconds         int
	BcryptCost                  int
	MaxConcurrentStreams        uint32
	MaxInflightRequests         int64
	WatchProgressNotifyInterval time.Duration
	LockDeadlinePercentile      int
	SlowRequestDuration         time.Duration

	KeepaliveMinTime  time.Duration
	KeepaliveInterval time.Duration
	KeepaliveTimeout  time.Duration
}

// DefaultConfig listens on loopback, and otherwise has etcd's defaults.
func DefaultConfig() Config {
	return Config{
		ListenURLs:                  []string{"http://127.0.0.1:2379"},
		EnableGateway:               true,
		AuthToken:                   "simple",
		BcryptCost:                  bcrypt.DefaultCost,
		MaxConcurrentStreams:        maxStreamsPerConnection,
		TLSMinVersion:               "TLS1.2",
		AuthTokenTTLSeconds:         300,
		WatchProgressNotifyInterval: 10 * time.Minute,
		LockDeadlinePercentile:      90,
		SlowRequestDuration:         300 * time.Millisecond,
		KeepaliveMinTime:            5 * time.Second,
		KeepaliveInterval:           2 * time.Hour,
		KeepaliveTimeout:            20 * time.Second,
	}
}

// AddFlags binds a flag to each field, with the field's value as its default.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.ListenURLs, "listen-client-urls", c.ListenURLs, "`URLs` on which to serve clients")
	flags.StringSliceVar(&c.AdvertiseURLs, "advertise-client-urls", c.AdvertiseURLs, "client `URLs` in the member list (default: --listen-client-urls)")
	flags.StringSliceVar(&c.ListenHTTPURLs, "listen-client-http-urls", c.ListenHTTPURLs, "`URLs` that serve JSON, metrics and health checks in place of --listen-client-urls")
	flags.StringSliceVar(&c.ListenMetricsURLs, "listen-metrics-urls", c.ListenMetricsURLs, "additional `URLs` that serve only metrics and health checks")
	flags.BoolVar(&c.AllowInsecure, "allow-insecure", c.AllowInsecure, "serve clients beyond loopback without TLS or authentication")
	flags.BoolVar(&c.EnablePprof, "enable-pprof", c.EnablePprof, "serve Go profiles under /debug/pprof/ on the client URLs")
	flags.BoolVar(&c.EnableGateway, "enable-grpc-gateway", c.EnableGateway, "serve the API as JSON under /v3/, and the console under /ui/")
	flags.StringSliceVar(&c.CORSOrigins, "cors", c.CORSOrigins, "`origins` of the web pages that may use the client URLs, or * (default: none)")
	flags.StringSliceVar(&c.AllowedHosts, "host-whitelist", c.AllowedHosts, "`names` that the Host header of a request without TLS may have (default: all)")
	flags.StringVar(&c.CertFile, "cert-file", c.CertFile, "PEM `file` with the certificate of https client URLs")
	flags.StringVar(&c.KeyFile, "key-file", c.KeyFile, "PEM `file` with the key of --cert-file")
	flags.StringVar(&c.TrustedCAFile, "trusted-ca-file", c.TrustedCAFile, "PEM `file` with CAs; https clients must present a certificate from one of them")
	flags.BoolVar(&c.ClientCertAuth, "client-cert-auth", c.ClientCertAuth, "use the common name of a client certificate as the user name")
	flags.StringVar(&c.ClientCRLFile, "client-crl-file", c.ClientCRLFile, "PEM or DER `file` with revocation lists of client certificates")
	flags.StringSliceVar(&c.ClientCertAllowedHostnames, "client-cert-allowed-hostname", c.ClientCertAllowedHostnames, "`names` of which a client certificate must have one (default: any)")
	flags.StringVar(&c.TLSMinVersion, "tls-min-version", c.TLSMinVersion, "lowest TLS `version` for clients: TLS1.2 or TLS1.3")
	flags.StringVar(&c.TLSMaxVersion, "tls-max-version", c.TLSMaxVersion, "highest TLS `version` for clients: TLS1.2 or TLS1.3")
	flags.StringSliceVar(&c.CipherSuites, "cipher-suites", c.CipherSuites, "`names` of the cipher suites for clients on TLS 1.2 (default: Go's)")
	flags.StringVar(&c.AuthToken, "auth-token", c.AuthToken, "`type` of further tokens to accept: simple for none, or jwt,sign-method=METHOD,pub-key=FILE")
	flags.IntVar(&c.BcryptCost, "bcrypt-cost", c.BcryptCost, "`cost` of the hashes of new passwords, from 4 to 16")
	flags.Uint32Var(&c.MaxConcurrentStreams, "max-concurrent-streams", c.MaxConcurrentStreams, "`number` of calls that one connection may have open; values above the default, and 0, select it")
	flags.IntVar(&c.AuthTokenTTLSeconds, "auth-token-ttl", c.AuthTokenTTLSeconds, "`seconds` without use after which a token expires")
	flags.Int64Var(&c.MaxInflightRequests, "max-inflight-requests", c.MaxInflightRequests, "`number` of calls that wait for the store at once; further calls queue for up to 4 s (default: 20,000, or more with over 1 GiB of memory)")
	flags.DurationVar(&c.WatchProgressNotifyInterval, "watch-progress-notify-interval", c.WatchProgressNotifyInterval, "time between periodic watch progress notifications")
	flags.IntVar(&c.LockDeadlinePercentile, "lock-deadline-percentile", c.LockDeadlinePercentile, "`percentile` of write latency below which the deadline of a client-side lock attempt times out without a write; 0 starts all")
	flags.DurationVar(&c.SlowRequestDuration, "warning-unary-request-duration", c.SlowRequestDuration, "time from which a call is logged as slow; 0 logs none")
	flags.DurationVar(&c.KeepaliveMinTime, "grpc-keepalive-min-time", c.KeepaliveMinTime, "shortest time between a client's pings")
	flags.DurationVar(&c.KeepaliveInterval, "grpc-keepalive-interval", c.KeepaliveInterval, "idle time after which the server pings a client; 0 turns that off")
	flags.DurationVar(&c.KeepaliveTimeout, "grpc-keepalive-timeout", c.KeepaliveTimeout, "time after which an unanswered ping closes the connection; 0 turns pings off")
}

func (c *Config) validate() error {
	switch {
	case len(c.ListenURLs) == 0:
		return errors.New("--listen-client-urls is empty")
	case c.AuthTokenTTLSeconds <= 0 || c.AuthTokenTTLSeconds > math.MaxInt32:
		return fmt.Errorf("--auth-token-ttl must be positive and at most %d, not %d", math.MaxInt32, c.AuthTokenTTLSeconds)
	case c.BcryptCost < bcrypt.MinCost || c.BcryptCost > auth.MaxHashCost:
		return fmt.Errorf("--bcrypt-cost must be from %d to %d, not %d", bcrypt.MinCost, auth.MaxHashCost, c.BcryptCost)
	case min(c.KeepaliveMinTime, c.KeepaliveInterval, c.KeepaliveTimeout) < 0:
		return fmt.Errorf("--grpc-keepalive-min-time, --grpc-keepalive-interval and --grpc-keepalive-timeout must not be negative, but are %v, %v and %v", c.KeepaliveMinTime, c.KeepaliveInterval, c.KeepaliveTimeout)
	case c.MaxInflightRequests < 0:
		return fmt.Errorf("--max-inflight-requests must not be negative, but is %d", c.MaxInflightRequests)
	case c.LockDeadlinePercentile < 0 || c.LockDeadlinePercentile > 100:
		return fmt.Errorf("--lock-deadline-percentile must be from 0 to 100, not %d", c.LockDeadlinePercentile)
	case c.SlowRequestDuration < 0:
		return fmt.Errorf("--warning-unary-request-duration must not be negative, but is %s", c.SlowRequestDuration)
	case c.WatchProgressNotifyInterval <= 0:
		return fmt.Errorf("--watch-progress-notify-interval must be positive, not %s", c.WatchProgressNotifyInterval)
	}
	for _, text := range c.AdvertiseURLs {
		if _, _, err := parseEndpoint("--advertise-client-urls", text); err != nil {
			return err
		}
	}
	return c.getAccessControl().Validate()
}

func (c *Config) getAccessControl() gateway.AccessControl {
	return gateway.AccessControl{Origins: c.CORSOrigins, Hosts: c.AllowedHosts}
}

func (c *Config) getMaxStreams() int {
	return int(min(cmp.Or(c.MaxConcurrentStreams, maxStreamsPerConnection), maxStreamsPerConnection))
}
