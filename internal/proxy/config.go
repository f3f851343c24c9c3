package proxy

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nilvane/tailrace/internal/base/clustername"
	"github.com/nilvane/tailrace/internal/base/tlsfiles"
)

// Config has one field for each flag of `tailrace proxy`.
type Config struct {
	Endpoints     []string
	ListenURLs    []string
	StaleReadURLs []string
	ClusterName   string
	Zone          string

	TLS              tlsfiles.ClientFlags
	ShareCertificate bool

	ProbeInterval time.Duration
}

// DefaultConfig lacks only Endpoints.
func DefaultConfig() Config {
	return Config{ListenURLs: []string{"http://127.0.0.1:2379"}, ProbeInterval: 200 * time.Millisecond}
}

// AddFlags binds a flag to each field, with the field's value as its default.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.Endpoints, "endpoints", c.Endpoints, "client `URLs` of members; the proxy finds the others in the member list")
	flags.StringSliceVar(&c.ListenURLs, "listen-client-urls", c.ListenURLs, "`URLs` on which to serve clients: http://HOST:PORT on loopback, or unix://PATH")
	flags.StringSliceVar(&c.StaleReadURLs, "listen-stale-read-urls", c.StaleReadURLs, "further `URLs` that serve only reads and watches, and on which every read is a stale read")
	flags.StringVar(&c.ClusterName, "cluster-name", c.ClusterName, "`name` or hexadecimal ID of the only cluster that gets calls (default: the cluster at most of --endpoints)")
	flags.StringVar(&c.Zone, "zone", c.Zone, "failure `zone` of this host; calls prefer the members in it")
	c.TLS.AddFlags(flags, "")
	flags.BoolVar(&c.ShareCertificate, "share-certificate", c.ShareCertificate, "serve callers while authentication is disabled, although --cert then gives each of them full access")
	flags.DurationVar(&c.ProbeInterval, "probe-interval", c.ProbeInterval, "silence after which a member with streams is probed, and the `time` that it has to answer")
}

// endpoint is the address of a member.
type endpoint struct {
	address string
	usesTLS bool
}

// parseEndpoint takes usesTLS for text without a scheme, as etcdctl does.
func parseEndpoint(text string, usesTLS bool) (endpoint, error) {
	withScheme := text
	if !strings.Contains(text, "://") {
		withScheme = "//" + text
	}
	parsed, err := url.Parse(withScheme)
	if err == nil {
		_, _, err = net.SplitHostPort(parsed.Host)
	}
	if err != nil || parsed.Scheme != "" && parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || parsed.Port() == "" || len(parsed.Path) > len("/") {
		return endpoint{}, fmt.Errorf("%q is not of the form http://HOST:PORT or https://HOST:PORT", text)
	}
	return endpoint{parsed.Host, parsed.Scheme == "https" || parsed.Scheme == "" && usesTLS}, nil
}

func (e endpoint) isLoopback() bool {
	host, _, _ := net.SplitHostPort(e.address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// isLocal reports whether e leads to the host that dials it.
func (e endpoint) isLocal() bool {
	host, _, _ := net.SplitHostPort(e.address)
	return e.isLoopback() || net.ParseIP(host).IsUnspecified()
}

// parseEndpoints validates c.
func (c *Config) parseEndpoints() ([]endpoint, credentials.TransportCredentials, error) {
	switch {
	case len(c.Endpoints) == 0:
		return nil, nil, errors.New("--endpoints is empty")
	case len(c.ListenURLs) == 0:
		return nil, nil, errors.New("--listen-client-urls is empty")
	case c.ProbeInterval <= 0:
		return nil, nil, fmt.Errorf("--probe-interval must be positive, not %s", c.ProbeInterval)
	}
	if err := clustername.Validate(c.ClusterName); err != nil {
		return nil, nil, err
	}
	var endpoints []endpoint
	hasTLSFiles := c.TLS.HasFiles()
	for _, text := range c.Endpoints {
		parsed, err := parseEndpoint(text, hasTLSFiles)
		if err != nil {
			return nil, nil, fmt.Errorf("--endpoints: %w", err)
		}
		if endpoints = append(endpoints, parsed); parsed.usesTLS != endpoints[0].usesTLS {
			return nil, nil, fmt.Errorf("--endpoints must all be http or all be https, unlike %q and %q", c.Endpoints[0], text)
		}
	}
	if !endpoints[0].usesTLS {
		if hasTLSFiles {
			return nil, nil, fmt.Errorf("--cacert and --cert need https in --endpoints, not %q", c.Endpoints[0])
		}
		return endpoints, insecure.NewCredentials(), nil
	}
	tlsCredentials, err := c.TLS.Load()
	return endpoints, tlsCredentials, err
}
