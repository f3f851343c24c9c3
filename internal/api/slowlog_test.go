package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowRequestLogOmitsTextOfUndecodableRequest(t *testing.T) {
	var output strings.Builder
	f := openFixture(t, func(c *Config) { c.SlowRequestDuration = time.Nanosecond })
	f.listener.logger = slog.New(slog.NewTextHandler(&output, nil))
	require.NoError(t, f.startServer())
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v3/kv/put", strings.NewReader(`{"key":"YQ==","value":"my:secret"}`))
	f.server.gateway.ServeHTTP(httptest.NewRecorder(), request)
	require.Contains(t, output.String(), "InvalidArgument")
	require.NotContains(t, output.String(), "secret")
}
