package operations_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestStoreThatDoesNotSyncNeedsAssumption(t *testing.T) {
	t.Parallel()
	checkDurabilityRefusals(t, teststore.Versity, "versitygw")
}

// checkDurabilityRefusals tries each way to create a cluster on a real server, which messages call serverName.
func checkDurabilityRefusals(t *testing.T, kind teststore.Kind, serverName string) {
	const flag = "--assume-durable-store"
	problem := serverName + " acknowledges a PUT before it syncs"
	// The harness creates this cluster without the check, as an earlier release did.
	existing := testcluster.Start(t, testcluster.Options{MemberCount: 1, Store: kind})
	store, member := existing.Store, existing.Members[0]
	testassert.RequireOK(member.NewClient().Put(t.Context(), "key", "value"))(t)
	waitForMatch(t, "WARN.*"+problem, member.ReadLog)
	countObjects := func(storeURL string) int {
		return len(testassert.RequireOK(store.Open(t, storeURL).List(t.Context(), "", 0))(t))
	}

	for name, arguments := range map[string][]string{
		"init":           {"init"},
		"restore-file":   {"restore", saveBackup(t, member.NewClient()), "--work-dir", t.TempDir()},
		"restore-bucket": {"restore", "--from", devcluster.StoreURL, "--work-dir", t.TempDir()},
		"import":         {"import", "--endpoints", member.Address, "--work-dir", t.TempDir()},
	} {
		storeURL := devcluster.StoreURL + "-" + name
		arguments = append(arguments, "--store", storeURL)
		assert.Regexp(t, problem+".*sync,dirsync.*"+flag, requireFailure(t, store, arguments...), name)
		assert.Zero(t, countObjects(storeURL), name)
		if name != "import" { // It gets no further without a real etcd.
			assert.Contains(t, requireSuccess(t, store, append(arguments, flag)...), "Initialised cluster", name)
		}
	}

	initialization := testcluster.NewCommand(t, testTimeout, "init", "--store", devcluster.StoreURL+"-variable", "--s3-endpoint", store.Endpoint)
	initialization.Env = append(initialization.Env, "TAILRACE_ASSUME_DURABLE_STORE=true")
	output, err := initialization.CombinedOutput()
	assert.NoError(t, err, "%s", output)

	libraryStore := tailrace.Store{
		URL: devcluster.StoreURL + "-library", Endpoint: store.Endpoint,
		Credentials: credentials.NewStaticCredentialsProvider(devcluster.AccessKey, devcluster.SecretKey, ""),
	}
	assert.ErrorIs(t, tailrace.Initialize(t.Context(), libraryStore), tailrace.ErrStoreNotDurable)
	assert.Zero(t, countObjects(libraryStore.URL))
	libraryStore.AssumeDurable = true
	assert.NoError(t, tailrace.Initialize(t.Context(), libraryStore))

	report, _, err := runCommand(t, store, "check-store", "--rounds", "10")
	assert.EqualError(t, err, "exit status 1")
	assert.Regexp(t, "Problem: .*"+problem+".*"+flag+".*\nVerdict: UNSAFE", report)
	assert.Regexp(t, "(?s)Note: [^\n]*"+problem+".*Verdict: SAFE", requireSuccess(t, store, "check-store", "--rounds", "10", flag))
}
