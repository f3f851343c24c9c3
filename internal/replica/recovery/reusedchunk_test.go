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
	})
}
