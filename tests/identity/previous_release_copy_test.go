package identity

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// Linked members exchange entries, each of which is then in only one of the two buckets.
func TestPreviousReleaseRefusesPreviousReleaseOnCopy(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, UsePreviousRelease: true})
	production := c.Members[0]
	putValue(t, production, "route", "production")
	staging := copyPrefix(t, c, false)
	staging.Start()
	isRefused := func() bool { return strings.Contains(production.ReadLog(), refusalMessage) }
	testassert.WaitUntil(t, "the member on the copy is refused or linked", func() bool {
		return isRefused() || readMetric(t, production, "peer_received_bytes_total") > 0
	})
	assert.True(knownbug.ExpectFailure(t, "9.5", knownbug.Always), isRefused())
}
