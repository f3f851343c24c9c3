package operations_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var (
	metricName   = regexp.MustCompile(`\b(?:tailrace|grpc_server)_[a-z_]+`)
	labelMatcher = regexp.MustCompile(`\b([a-z_]+)(?:=|!=|=~|!~)"`)
)

func TestAlertsAndManualUseExportedMetrics(t *testing.T) {
	t.Parallel()
	certificate := testcert.NewAuthority(t).Issue(t, "member")
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{
		"--listen-client-urls", "https://127.0.0.1:0", "--cert-file", certificate.CertificateFile, "--key-file", certificate.KeyFile,
	}})
	testassert.RequireOK(c.NewClient().Put(t.Context(), "key", ""))(t)
	metrics := fetchMetrics(t, c.Members[0].Endpoint())
	exported := metricName.FindAllString(metrics, -1)
	alerts := string(testassert.RequireOK(os.ReadFile("../../deploy/prometheus-alerts.yaml"))(t))
	for _, text := range []string{alerts, string(testassert.RequireOK(os.ReadFile("../../docs/monitoring.md"))(t))} {
		names := metricName.FindAllString(text, -1)
		require.NotEmpty(t, names)
		assert.Subset(t, exported, names)
	}
	for _, match := range labelMatcher.FindAllStringSubmatch(alerts, -1) {
		if label := match[1]; label != "job" { // Prometheus adds that one.
			assert.True(t, strings.Contains(metrics, label+`="`), "no metric has the label %s", label)
		}
	}
}

func TestMetricsShowPeersDiskAndOutage(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	member := c.Members[0]
	waitForMetric := func(pattern string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.Regexp(collect, `(?m)^`+pattern, fetchMetrics(t, member.Endpoint()))
		}, testTimeout, pollInterval)
	}
	waitForMetric(`tailrace_ready 1$`)
	waitForMetric(`tailrace_peer_sent_bytes_total [1-9]`)
	waitForMetric(`tailrace_disk_available_bytes [1-9]`)
	c.CutFromStore(devstore.FailureReset)
	waitForMetric(`tailrace_store_reachable 0$`)
}
