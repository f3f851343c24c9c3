package recovery_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestIdleMemberReplacesCheckpointsWithDamagedContent(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.writeUntilTruncated(f.members[0])
		f.sleepFor(time.Minute)
		damagedKeys := f.bucket.ListKeys("checkpoints/verified/")
		for _, key := range f.bucket.ListKeys("checkpoints/data/") {
			if object, _ := f.bucket.Lookup(key); strings.Contains(key, ".sst.") {
				f.bucket.Set(key, bytes.Repeat([]byte{1}, len(object)))
			}
		}
		f.sleepFor(10 * time.Minute)
		assert.NotEqual(f.t, damagedKeys, f.bucket.ListKeys("checkpoints/verified/"))

		// A replacement may reuse a damaged chunk of the other lineage, which one rotation finds. Each scrub reads 16 chunks.
		f.sleepFor(time.Duration(len(f.bucket.ListKeys("checkpoints/data/"))/16+1) * 5 * time.Minute)
		for _, key := range f.bucket.ListKeys("checkpoints/data/") {
			if object, _ := f.bucket.Lookup(key); strings.Contains(key, ".sst.") {
				assert.NotEqual(f.t, bytes.Repeat([]byte{1}, len(object)), object, key)
			}
		}
	})
}
