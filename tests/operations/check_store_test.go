package operations_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/ops/storecheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

var expiringBucket = map[string]string{
	"lifecycle": "<LifecycleConfiguration><Rule><ID>clean-up</ID><Status>Enabled</Status><Expiration><Days>7</Days></Expiration></Rule></LifecycleConfiguration>",
}

func newStoreCommand(t *testing.T, store *teststore.Server, arguments ...string) *exec.Cmd {
	return testcluster.NewCommand(t, 5*time.Minute, append(arguments, "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint)...)
}

func TestCheckStoreGivesVerdictAndLeavesNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		faults          devstore.Faults
		problem, note   string
		countLostClaims func(storecheck.Race) int
	}{
		"plain":      {countLostClaims: func(race storecheck.Race) int { return race.ExistsCount }},
		"409":        {faults: devstore.Faults{Preset: latency.S3Conflict}, countLostClaims: func(race storecheck.Race) int { return race.ConflictCount }},
		"429":        {faults: devstore.Faults{Preset: latency.R2}, countLostClaims: func(race storecheck.Race) int { return race.ThrottledCount }},
		"not atomic": {faults: devstore.Faults{IgnoresCreateOnly: true}, problem: "does not enforce create-only PUTs"},
		"expiring":   {faults: devstore.Faults{BucketSettings: expiringBucket}, problem: `rule "clean-up" expires objects`},
		"versioned": {
			faults: devstore.Faults{BucketSettings: map[string]string{"versioning": "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"}},
			note:   "versioning is enabled",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := teststore.Start(t, teststore.Devstore)
			require.NoError(t, store.Devstore.SetFaults(test.faults))
			command := newStoreCommand(t, store, "check-store", "--rounds", "20", "-w", "json")
			output, _ := command.Output()
			var report storecheck.Report
			require.NoError(t, json.Unmarshal(output, &report))
			assert.Equal(t, test.problem == "", report.IsSafe)
			assert.Equal(t, map[bool]int{true: 0, false: 1}[report.IsSafe], command.ProcessState.ExitCode())
			assert.Contains(t, strings.Join(report.Problems, ""), test.problem)
			assert.Contains(t, strings.Join(report.Notes, ""), test.note)
			assert.Zero(t, store.Devstore.GetStats().StoredObjects)
			if test.countLostClaims != nil {
				assert.Empty(t, report.Notes)
				assert.Zero(t, test.countLostClaims(report.Races[0]))
				assert.Positive(t, test.countLostClaims(report.Races[3]))
				assert.InDelta(t, 3914, report.Estimates[2].DollarsPerMonth, 1)
			}
		})
	}
}

func TestExpiryRuleIsRefusedByInitAndReportedByServingMember(t *testing.T) {
	t.Parallel()
	store := teststore.Start(t, teststore.Devstore)
	require.NoError(t, store.Devstore.SetFaults(devstore.Faults{BucketSettings: expiringBucket}))
	output, err := newStoreCommand(t, store, "init").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `rule "clean-up" expires objects`)
	require.Zero(t, store.Devstore.GetStats().StoredObjects)

	member := testcluster.Start(t, testcluster.Options{MemberCount: 1, Faults: &devstore.Faults{BucketSettings: expiringBucket}}).Members[0]
	testassert.WaitUntil(t, "the member reports the rule", func() bool { return strings.Contains(member.ReadLog(), "a lifecycle rule endangers") })
	response, err := http.Get(member.Endpoint() + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Contains(t, string(testassert.RequireOK(io.ReadAll(response.Body))(t)), "tailrace_bucket_lifecycle_unsafe 1")
	testassert.RequireOK(member.NewClient().Put(t.Context(), "key", "value"))(t)
}
