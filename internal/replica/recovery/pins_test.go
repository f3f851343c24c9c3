package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleMemberReplacesExpiredPins(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeFor(member, time.Second)
		f.sleepFor(30 * time.Second)
		pinKeys := f.bucket.ListKeys("pins/")
		require.NotEmpty(f.t, pinKeys)
		for _, key := range pinKeys {
			f.bucket.Remove(key)
		}
		f.waitUntil(2*time.Minute, "the pins are replaced", func() bool { return len(f.bucket.ListKeys("pins/")) == len(pinKeys) })
		f.requireWrites(member)
	})
}
