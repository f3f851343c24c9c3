package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestWholeLogOfForkIsNotServed(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	fork, member := f.startFork(), f.Members[0]
	member.Restart()
	testassert.RequireOK(member.NewClient().Put(t.Context(), "original", ""))(t)
	member.Stop()
	member.Wipe()
	fork.putKeys(fork.Members[0], int(f.getTail()))
	fork.Members[0].Stop()
	f.writeObjects(fork.readObjects(logformat.KeyPrefix))
	member.Restart()
	response := testassert.RequireOK(member.NewClient().Get(t.Context(), "original"))(t)
	assert.NotEmpty(knownbug.ExpectFailure(t, "9.3"), response.Kvs)
}
