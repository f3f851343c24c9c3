package api

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/pflag"
)

// Config holds the settings of the client listener and its services. AddFlags
// describes each field.
type Config struct {
	ListenURLs        []string
	AdvertiseURLs     []string
	ListenMetricsURLs []string
	AllowInsecure     bool
	EnablePprof       bool

	CertFile       string
	KeyFile        string
	TrustedCAFile  string
	ClientCertAuth bool
	TLSMinVersion  string

	AuthTokenTTLSeconds         int
	MaxInflightRequests         int64
	WatchProgressNotifyInterval time.Duration
	LockDeadlinePercentile      int
	SlowRequestDuration         time.Duration

	KeepaliveMinTime  time.Duration
	KeepaliveInterval time.Duration
	KeepaliveTimeout  time.Duration
}

var tlsVersions = map[string]uint16{"TLS1.2": tls.VersionTLS12, "TLS1.3": tls.VersionTLS13}

// DefaultConfig listens on loopback, and otherwise has etcd's defaults.
func DefaultConfig() Config {
	return Config{
		ListenURLs:                  []string{"http://127.0.0.1:2379"},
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
	flags.StringSliceVar(&c.ListenMetricsURLs, "listen-metrics-urls", c.ListenMetricsURLs, "additional `URLs` that serve only metrics and health checks")
	flags.BoolVar(&c.AllowInsecure, "allow-insecure", c.AllowInsecure, "serve clients beyond loopback without TLS or authentication")
	flags.BoolVar(&c.EnablePprof, "enable-pprof", c.EnablePprof, "serve Go profiles under /debug/pprof/ on the client URLs")
	flags.StringVar(&c.CertFile, "cert-file", c.CertFile, "PEM `file` with the certificate of https client URLs")
	flags.StringVar(&c.KeyFile, "key-file", c.KeyFile, "PEM `file` with the key of --cert-file")
	flags.StringVar(&c.TrustedCAFile, "trusted-ca-file", c.TrustedCAFile, "PEM `file` with CAs; https clients must present a certificate from one of them")
	flags.BoolVar(&c.ClientCertAuth, "client-cert-auth", c.ClientCertAuth, "use the common name of a client certificate as the user name")
	flags.StringVar(&c.TLSMinVersion, "tls-min-version", c.TLSMinVersion, "lowest TLS `version` for clients: TLS1.2 or TLS1.3")
	flags.IntVar(&c.AuthTokenTTLSeconds, "auth-token-ttl", c.AuthTokenTTLSeconds, "`seconds` without use after which a token expires")
	flags.Int64Var(&c.MaxInflightRequests, "max-inflight-requests", c.MaxInflightRequests, "`number` of calls that wait for the store at once; further calls queue for up to 4 s (default: 20,000, or more with over 1 GiB of memory)")
	flags.DurationVar(&c.WatchProgressNotifyInterval, "watch-progress-notify-interval", c.WatchProgressNotifyInterval, "time between periodic watch progress notifications")
	flags.IntVar(&c.LockDeadlinePercentile, "lock-deadline-percentile", c.LockDeadlinePercentile, "`percentile` of write latency below which the deadline of a client-side lock attempt times out without a write; 0 starts all")
	flags.DurationVar(&c.SlowRequestDuration, "warning-unary-request-duration", c.SlowRequestDuration, "time from which a call is logged as slow; 0 logs none")
	flags.DurationVar(&c.KeepaliveMinTime, "grpc-keepalive-min-time", c.KeepaliveMinTime, "shortest time between a client's pings")
	flags.DurationVar(&c.KeepaliveInterval, "grpc-keepalive-interval", c.KeepaliveInterval, "idle time after which the server pings a client")
	flags.DurationVar(&c.KeepaliveTimeout, "grpc-keepalive-timeout", c.KeepaliveTimeout, "time after which an unanswered ping closes the connection")
}

func (c *Config) validate() error {
	switch {
	case len(c.ListenURLs) == 0:
		return errors.New("--listen-client-urls is empty")
	case (c.CertFile == "") != (c.KeyFile == ""):
		return errors.New("--cert-file and --key-file must be set together")
	case c.ClientCertAuth && c.TrustedCAFile == "":
		return errors.New("--client-cert-auth needs --trusted-ca-file")
	case c.TrustedCAFile != "" && c.CertFile == "":
		return errors.New("--trusted-ca-file needs --cert-file and --key-file")
	case tlsVersions[c.TLSMinVersion] == 0:
		return fmt.Errorf("--tls-min-version must be TLS1.2 or TLS1.3, not %q", c.TLSMinVersion)
	case c.AuthTokenTTLSeconds <= 0:
		return fmt.Errorf("--auth-token-ttl must be positive, not %d", c.AuthTokenTTLSeconds)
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
		if _, err := parseURL("--advertise-client-urls", text); err != nil {
			return err
		}
	}
	return nil
}

func parseURL(flagName, text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || !slices.Contains([]string{"http", "https"}, parsed.Scheme) || parsed.Port() == "" || len(parsed.Path) > len("/") {
		return nil, fmt.Errorf("%s: %q is not of the form http://HOST:PORT or https://HOST:PORT", flagName, text)
	}
	return parsed, nil
}

// endpoint is a resolved listen URL.
type endpoint struct {
	url     *url.URL
	address *net.TCPAddr
}

func (e endpoint) usesTLS() bool { return e.url.Scheme == "https" }

func (c *Config) resolveEndpoints(flagName string, texts []string) ([]endpoint, error) {
	endpoints := make([]endpoint, len(texts))
	for index, text := range texts {
		parsed, err := parseURL(flagName, text)
		if err != nil {
			return nil, err
		}
		address, err := net.ResolveTCPAddr("tcp", parsed.Host)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flagName, err)
		}
		endpoints[index] = endpoint{parsed, address}
		if endpoints[index].usesTLS() && c.CertFile == "" {
			return nil, fmt.Errorf("%s: %s needs --cert-file and --key-file", flagName, text)
		}
	}
	return endpoints, nil
}

// checkExposure refuses plaintext beyond loopback. It reports whether an
// endpoint beyond loopback has no authentication other than etcd's users.
func (c *Config) checkExposure(endpoints []endpoint) (needsAuthEnabled bool, err error) {
	if c.CertFile != "" && !slices.ContainsFunc(endpoints, endpoint.usesTLS) {
		return false, errors.New("--cert-file is set, but --listen-client-urls has no https URL")
	}
	for _, endpoint := range endpoints {
		if c.AllowInsecure || endpoint.address.IP.IsLoopback() {
			continue
		}
		if !endpoint.usesTLS() {
			return false, fmt.Errorf("--listen-client-urls: %s is not a loopback address and has no TLS: use https with --cert-file, --key-file and --trusted-ca-file, or set --allow-insecure", endpoint.url)
		}
		needsAuthEnabled = c.TrustedCAFile == ""
	}
	return needsAuthEnabled, nil
}
