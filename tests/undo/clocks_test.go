package undo_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

func TestTimeBeforeWriteWithDateBehindIsRefused(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	goodRevision := f.putKey("key", "good")
	f.Members[0].Stop()
	f.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = -time.Minute })
	time.Sleep(2 * time.Second) // The entries' dates are accurate to about a second.
	instant := replay.FormatTime(time.Now())
	f.Members[0].Restart()
	badRevision := f.putKey("key", "bad")

	for _, arguments := range [][]string{{"revert", "key", "--at", instant}, {"history", "key", "--until", instant}} {
		_, err := runCommand(t, f.Store, append(arguments, f.formatEndpointsFlag())...)
		assert.ErrorContains(t, err, fmt.Sprintf("between revisions %d and %d", goodRevision, badRevision), arguments)
	}
	assert.Contains(t, f.requireOutput("history", "key", "--show-values", "--since", instant, f.formatEndpointsFlag()), "bad")
	_, err := runCommand(t, f.Store, "revert", "key", "--at", "1s", f.formatEndpointsFlag())
	assert.ErrorContains(t, err, "--at 1s is ambiguous")
}
