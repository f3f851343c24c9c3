package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/cluster"
)

func TestStopForALostPrefixEndsInAnotherIncarnation(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, stopped := f.members[0], f.members[1]
		f.requireWrites(stopped)
		writer.stop()
		stopped.mayStop = true
		f.bucket.Set(cluster.IdentityKey, []byte(`{"cluster_id":"1","moved_from":{"move_id":"3"}}`))
		f.waitUntil(time.Minute, "the member stops", func() bool { return stopped.stopError != nil })
		assert.ErrorContains(f.t, stopped.stopError, "moved back")

		f.origin = cluster.Origin{MoveID: 3, TargetURL: "s3://bucket/prefix"}
		f.startMember(writer)
		f.writeUntilTruncated(writer)
		f.writeUntilTruncated(writer)
		stopped.mayStop = false
		f.startMember(stopped)
		f.requireWrites(stopped)
	})
}
