package operations_test

import (
	"io"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// TestUntilOmitsWriteThatStallDelays holds the PUT of an entry, whose date precedes the stall, and executes it before all later ones.
func TestUntilOmitsWriteThatStallDelays(t *testing.T) {
	const margin = 2 * time.Second // It exceeds the accuracy of a date.
	f := startMoveFixture(t)
	const valueBytes = 4000
	store := f.store.Open(t, sourceURL)
	var isArmed atomic.Bool
	var stalledKey atomic.Pointer[string]
	var timeInStall atomic.Pointer[time.Time]
	released := make(chan struct{})
	f.member.ServeFlags = []string{f.startGateway(func(request *http.Request) int {
		if !isArmed.Load() || !isPutBelow(request, sourceURL, logformat.KeyPrefix) {
			return 0
		}
		key := logformat.KeyPrefix + path.Base(request.URL.Path)
		if request.ContentLength < valueBytes || !stalledKey.CompareAndSwap(nil, &key) {
			if stalled := stalledKey.Load(); stalled != nil && key >= *stalled {
				<-released // A claim with a later date must not win.
			}
			return 0
		}
		defer close(released)
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		time.Sleep(margin)
		timeInStall.Store(new(time.Now()))
		time.Sleep(margin)
		// The member may have abandoned the request, which the proxy would then drop.
		assert.NoError(t, store.Create(t.Context(), key, body))
		return http.StatusServiceUnavailable
	})}
	f.member.Restart()
	isArmed.Store(true)
	f.putKeys(1, generateValue(valueBytes))
	output := f.requireSuccess("history", "key/21", "--until", timeInStall.Load().Format(time.RFC3339Nano), "--work-dir", t.TempDir())
	assert.NotContains(knownbug.ExpectFailure(t, "20.2"), output, "key/21")
}
