package undo_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRevertAvoidsMemberWithoutTheStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{MemberCount: 2})
	f.client = f.Members[0].NewClient()
	revision := f.putKey("key", "first")
	f.putKey("key", "second")
	f.CutFromStore(devstore.FailureTimeout, f.Members[1])
	f.requireOutput("revert", "key", fmt.Sprint("--revision=", revision), "--yes", f.formatEndpointsFlag())
	assert.Equal(t, map[string]string{"key": "first"}, f.readValues("key"))
}
