package operations_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestFailureAlertCountsCallsThatEndAtTheClientDeadline(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	client := c.NewClient()
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.Latency = testassert.RequireOK(latency.Parse("fixed:600ms"))(t) })
	testassert.WaitUntil(t, "the member counts a failed read", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, _ = client.Get(ctx, "key")
		return strings.Contains(fetchMetrics(t, c.Members[0].Endpoint()), `grpc_code="DeadlineExceeded",grpc_method="Range"`)
	})
	alerts := string(testassert.RequireOK(os.ReadFile("../../deploy/prometheus-alerts.yaml"))(t))
	require.Regexp(t, `alert: TailraceRequestsFail\n.*\n.*grpc_code=~"[^"]*DeadlineExceeded`, alerts)
}
