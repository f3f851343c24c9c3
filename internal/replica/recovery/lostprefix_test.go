package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/cluster"
)

func TestLostPrefixStopsMemberThatWaitsForCheckpoint(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.writeUntilTruncated(f.members[0])
		f.members[0].stop()
		f.removeObjects("checkpoints/")
		waiting := f.addMember()
		waiting.mayStop = true
		f.sleepFor(5 * time.Second)
		f.removeObjects(cluster.IdentityKey)
		f.waitUntil(30*time.Second, "the member stops", func() bool { return waiting.stopError != nil })
		assert.Equal(f.t, cluster.IdentityKey, f.requireStop(waiting))
	})
}
