//go:build clients

package clients_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// etcdQueries use the metrics of etcd's standard alerts that have a meaning here.
var etcdQueries = []string{
	"etcd_server_has_leader == 1",
	"etcd_mvcc_db_total_size_in_bytes / etcd_server_quota_backend_bytes > 0",
	"etcd_mvcc_db_total_size_in_use_in_bytes / etcd_mvcc_db_total_size_in_bytes == 1",
	"rate(etcd_server_proposals_failed_total[1m])",
	"histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket[1m])) > 0.02",
}

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(testassert.RequireOK(os.ReadFile("../../deploy/grafana-dashboard.json"))(t), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$job", "tailrace", "$__rate_interval", "5m").Replace(target.Expr))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

// hasData reports whether any series of the query's result is a number.
func hasData(ctx context.Context, address, query string) (bool, error) {
	_, body, err := callHTTP(ctx, nil, http.MethodGet, "http://"+address+"/api/v1/query?query="+url.QueryEscape(query), "")
	var response struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if err != nil || json.Unmarshal([]byte(body), &response) != nil || response.Error != "" {
		return false, errors.Join(err, errors.New(body))
	}
	for _, series := range response.Data.Result {
		if series.Value[1] != "NaN" {
			return true, nil
		}
	}
	return false, nil
}

func TestPrometheusAnswersEveryQueryOfTheDashboard(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.PrefixQuotas = command.NewLimitTable(map[string]int64{"key": 1 << 30})
	cluster := startCluster(t, settings)
	enableTLS(t, cluster)
	var targets []string
	for _, member := range cluster.Members {
		targets = append(targets, member.Address)
	}
	config := writeFile(t, "prometheus.yaml", fmt.Sprintf(`
rule_files: [%q]
scrape_configs: [{job_name: tailrace, scrape_interval: 3s, static_configs: [{targets: ["%s"]}]}]
`, testassert.RequireOK(filepath.Abs("../../deploy/prometheus-alerts.yaml"))(t), strings.Join(targets, `", "`)))
	address, client := teststore.ReserveAddress(t), cluster.NewClient()
	prometheus := startServer(t, "prometheus", "prometheus", "--config.file", config, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", address)
	for _, query := range append(listDashboardQueries(t), etcdQueries...) {
		waitForOutput(t, prometheus, query+": true", func() (string, error) {
			found, err := hasData(t.Context(), address, query)
			if !found {
				_, putErr := client.Put(t.Context(), "key", "value")
				_, getErr := client.Get(t.Context(), "key")
				err = errors.Join(err, putErr, getErr)
			}
			return fmt.Sprint(query, ": ", found), err
		})
	}
}
