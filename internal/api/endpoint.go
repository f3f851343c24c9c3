package api

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/nilvane/tailrace/internal/api/clientport"
)

// endpoint is a listen URL. Either socketPath is set, or host and address are.
type endpoint struct {
	text, host, socketPath string
	address                *net.TCPAddr
	usesTLS                bool
}

// parseEndpoint leaves address unresolved. As in etcd, the socket of unix://HOST:PORT is a file of that name.
func parseEndpoint(flagName, text string) (parsed endpoint, hostPort string, err error) {
	if scheme, path, _ := strings.Cut(text, "://"); (scheme == "unix" || scheme == "unixs") && path != "" {
		return endpoint{text: text, socketPath: path, usesTLS: scheme == "unixs"}, "", nil
	}
	target, err := url.Parse(text)
	if err != nil || !slices.Contains([]string{"http", "https"}, target.Scheme) || target.Port() == "" || len(target.Path) > len("/") {
		return endpoint{}, "", fmt.Errorf("%s: %q is not of the form http://HOST:PORT, https://HOST:PORT, unix://PATH or unixs://PATH", flagName, text)
	}
	return endpoint{text: text, host: target.Hostname(), usesTLS: target.Scheme == "https"}, target.Host, nil
}

func (c *Config) resolveEndpoints(flagName string, texts []string) (endpoints []endpoint, err error) {
	for _, text := range texts {
		resolved, hostPort, err := parseEndpoint(flagName, text)
		if err != nil {
			return nil, err
		}
		if resolved.socketPath == "" {
			if resolved.address, err = net.ResolveTCPAddr("tcp", hostPort); err != nil {
				return nil, fmt.Errorf("%s: %w", flagName, err)
			}
		}
		if resolved.usesTLS && c.CertFile == "" {
			return nil, fmt.Errorf("%s: %s needs --cert-file and --key-file", flagName, text)
		}
		endpoints = append(endpoints, resolved)
	}
	return endpoints, nil
}

// checkExposure refuses plaintext beyond loopback. It reports whether an
// endpoint beyond loopback has no authentication other than etcd's users.
func (c *Config) checkExposure(endpoints []endpoint) (needsAuthEnabled bool, err error) {
	if c.CertFile != "" && !slices.ContainsFunc(endpoints, func(e endpoint) bool { return e.usesTLS }) {
		return false, errors.New("--cert-file is set, but --listen-client-urls has no https URL")
	}
	for _, endpoint := range endpoints {
		if c.AllowInsecure || endpoint.socketPath != "" || endpoint.address.IP.IsLoopback() {
			continue
		}
		if !endpoint.usesTLS {
			return false, fmt.Errorf("the client URL %s is not a loopback address and has no TLS: use https with --cert-file, --key-file and --trusted-ca-file, or set --allow-insecure", endpoint.text)
		}
		needsAuthEnabled = c.TrustedCAFile == ""
	}
	return needsAuthEnabled, nil
}

// listenOnEndpoints returns URLs that reach the ports.
func listenOnEndpoints(router *clientport.Router, endpoints []endpoint, certificates *clientport.Certificates) (urls []string, err error) {
	for _, endpoint := range endpoints {
		url, err := endpoint.listen(router, certificates)
		if errors.Is(err, syscall.EADDRINUSE) {
			return nil, fmt.Errorf("%w: stop the process that uses the port, or choose another port", err)
		} else if err != nil {
			return nil, err
		}
		urls = append(urls, url)
	}
	return urls, nil
}

// resolveAdvertisedURLs replaces the unspecified address, with which each client would dial its own host, by this host's name.
func resolveAdvertisedURLs(texts []string) ([]string, error) {
	urls := slices.Clone(texts)
	for index, text := range texts {
		target, err := url.Parse(text)
		if err != nil || !strings.HasPrefix(target.Scheme, "http") || target.Hostname() != "" && !net.ParseIP(target.Hostname()).IsUnspecified() {
			continue
		}
		host, err := os.Hostname()
		if err != nil {
			return nil, fmt.Errorf("--advertise-client-urls %s: %w", text, err)
		}
		urls[index] = target.Scheme + "://" + net.JoinHostPort(host, target.Port())
	}
	return urls, nil
}

// listen returns a URL that reaches the port, also if e has port 0 or the unspecified address.
func (e endpoint) listen(router *clientport.Router, certificates *clientport.Certificates) (string, error) {
	scheme := "https://"
	if !e.usesTLS {
		scheme, certificates = "http://", nil
	}
	if e.socketPath != "" {
		return e.text, router.ListenUnix(e.socketPath, certificates)
	}
	bound, err := router.Listen(e.address.String(), certificates)
	if err != nil {
		return "", err
	}
	if bound.IP.IsUnspecified() {
		e.host, err = os.Hostname()
	}
	return scheme + net.JoinHostPort(e.host, strconv.Itoa(bound.Port)), err
}
