package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
)

// reportV2Keys warns of the keys that etcd up to 3.5 serves through its v2 API. Neither a snapshot nor the v3 API has them.
// It asks every endpoint, because --enable-v2 is a flag of each member.
func (f *clientFlags) reportV2Keys(ctx context.Context) {
	var requests sync.WaitGroup
	var warning sync.Once
	ctx, cancel := context.WithTimeout(ctx, f.config.DialTimeout)
	defer cancel()
	for _, endpoint := range f.config.Endpoints {
		requests.Go(func() {
			if isServed, err := f.isV2Served(ctx, endpoint); err != nil {
				slog.Warn("cannot check whether etcd has keys of the v2 API, which the import would omit", "endpoint", endpoint, "error", err)
			} else if isServed {
				warning.Do(func() {
					slog.Warn("omitting any keys of etcd's v2 API, which Tailrace does not serve; move their clients to the v3 API first", "endpoint", endpoint)
				})
			}
		})
	}
	requests.Wait()
}

// isV2Served reports whether endpoint serves the v2 API. An empty root proves nothing, because etcd lists no name that starts with an underscore.
func (f *clientFlags) isV2Served(ctx context.Context, endpoint string) (bool, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if f.tls.HasFiles() {
		credentials, err := f.loadTLS()
		if err != nil {
			return false, err
		}
		transport.TLSClientConfig = credentials.GetConfig().Clone()
	}
	if !strings.Contains(endpoint, "://") {
		scheme := "http://"
		if f.usesTLS() {
			scheme = "https://"
		}
		endpoint = scheme + endpoint
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(endpoint, "/")+"/v2/keys/", nil)
	if err != nil {
		return false, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return false, nil
	} else if response.StatusCode != http.StatusOK {
		return false, fmt.Errorf("GET /v2/keys/ has status %d", response.StatusCode)
	}
	return true, nil
}
