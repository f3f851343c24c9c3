package operations_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// TestUntilOmitsWriteThatStallDelays holds the PUTs of one entry, whose date precedes the stall.
func TestUntilOmitsWriteThatStallDelays(t *testing.T) {
	const margin = 2 * time.Second // It exceeds the accuracy of a date.
	f := startMoveFixture(t)
	var isArmed atomic.Bool
	var timeInStall atomic.Pointer[time.Time]
	stall := sync.OnceFunc(func() {
		time.Sleep(margin)
		timeInStall.Store(new(time.Now()))
		time.Sleep(margin)
	})
	const valueBytes = 4000
	f.member.ServeFlags = []string{f.startGateway(func(request *http.Request) int {
		if isArmed.Load() && isPutBelow(request, sourceURL, logformat.KeyPrefix) && request.ContentLength > valueBytes/2 {
			stall()
		}
		return 0
	})}
	f.member.Restart()
	isArmed.Store(true)
	f.putKeys(1, generateValue(valueBytes))
	output := f.requireSuccess("history", "key/21", "--until", timeInStall.Load().Format(time.RFC3339Nano), "--work-dir", t.TempDir())
	assert.NotContains(knownbug.ExpectFailure(t, "20.2"), output, "key/21")
}
