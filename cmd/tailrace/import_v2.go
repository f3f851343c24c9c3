package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
)

// maxV2RootBytes bounds the listing of the v2 API's root directory.
const maxV2RootBytes = 16 << 20

// reportV2Keys warns of the keys that etcd up to 3.5 serves through its v2 API. Neither a snapshot nor the v3 API has them.
// It asks every endpoint, because --enable-v2 is a flag of each member.
func (f *clientFlags) reportV2Keys(ctx context.Context) {
	var requests sync.WaitGroup
	var warning sync.Once
	ctx, cancel := context.WithTimeout(ctx, f.config.DialTimeout)
	defer cancel()
	for _, endpoint := range f.config.Endpoints {
		requests.Go(func() {
			if keyCount, err := f.countV2Keys(ctx, endpoint); err != nil {
				slog.Warn("cannot check whether etcd has keys of the v2 API, which the import would omit", "endpoint", endpoint, "error", err)
			} else if keyCount > 0 {
				warning.Do(func() {
					slog.Warn("omitting the keys of etcd's v2 API, which Tailrace does not serve; move their clients to the v3 API first", "top_level_keys", keyCount)
				})
			}
		})
	}
	requests.Wait()
}

// countV2Keys counts the keys and directories in the v2 API's root, and returns 0 if endpoint does not serve that API.
func (f *clientFlags) countV2Keys(ctx context.Context, endpoint string) (int, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if f.tls.HasFiles() {
		credentials, err := f.loadTLS()
		if err != nil {
			return 0, err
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
		return 0, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return 0, nil
	} else if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("GET /v2/keys/ has status %d", response.StatusCode)
	}
	var root struct{ Node struct{ Nodes []struct{} } }
	err = json.NewDecoder(io.LimitReader(response.Body, maxV2RootBytes)).Decode(&root)
	return len(root.Node.Nodes), err
}
