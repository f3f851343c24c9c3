package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestRequestIDsReturnAfterARaiseWithBothClocksAhead(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		member := f.startVersion4Cluster(48 * time.Hour)
		require.True(t, f.raiseWithin(member, 20*time.Second))
		f.restartWithDateOffsets(member, 0, 0)
		f.sleepFor(state.RequestWindow + time.Minute)
		assert.NoError(knownbug.ExpectFailure(t, "51.1"), f.putWithNewUUID(member))
	})
}
