package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestDeniedMarkersBlockNoRestore(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, behind := f.members[0], f.members[1]
		f.writeKeys(writer, 20)
		behind.stop()
		f.writeUntilTruncated(writer)
		f.writeUntil(writer, "the member's position is truncated", func() bool { return f.countRetiredPositions() > 60 })
		isDenied := map[string]bool{}
		for _, key := range f.bucket.ListKeys("retired/") {
			isDenied[key] = true
		}
		f.writeUntilTruncated(writer)
		f.startMember(behind)
		behind.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation == simstore.OperationGet && isDenied[key] {
				return &simstore.Outcome{Err: objectstore.ErrAccessDenied}
			}
			return nil
		}
		f.requireWrites(behind)
		assert.True(f.t, behind.hasFile("unconfirmed"))
	})
}
