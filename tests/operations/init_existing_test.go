package operations_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestInitAllowsOnlyExistingClusterOfSameName(t *testing.T) {
	t.Parallel()
	store := teststore.Start(t, teststore.Devstore)
	assert.Contains(t, requireSuccess(t, store, "init", "--allow-existing", "--cluster-name", "prod"), "Initialised")
	assert.Contains(t, requireSuccess(t, store, "init", "--allow-existing", "--cluster-name", "prod"), "already exists")
	assert.Contains(t, requireFailure(t, store, "init", "--allow-existing", "--cluster-name", "test"), `--cluster-name "prod", not "test"`)
	assert.Contains(t, requireFailure(t, store, "init", "--cluster-name", "prod"), "already initialised")
}
