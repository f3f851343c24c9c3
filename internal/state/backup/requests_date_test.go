package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

// restoreBackupWithDateAhead checks the retries of applied IDs in the restored state, and returns the error of a new ID.
func restoreBackupWithDateAhead(t *testing.T, lead time.Duration) error {
	source := openRequestFixture(t, command.DefaultSettings(), nil)
	timestamps := []time.Duration{-time.Minute, 0, 2 * time.Second, 4 * time.Minute, 9 * time.Minute}
	for _, timestamp := range timestamps {
		require.NoError(t, source.applyCommands(0, newPutWithID(timestamp, 1)))
	}
	require.NoError(t, source.applyCommands(lead, command.Command{Put: commandtest.NewPut("key", "", 0), RequestID: "permanent"}))
	restored := source.restoreBackup().restoreBackup()
	err := restored.applyCommands(3*time.Second, newPutWithID(3*time.Second, 2))
	revision := restored.Revision()
	for _, now := range []time.Duration{3 * time.Second, 5 * time.Minute, 15 * time.Minute} {
		for _, timestamp := range timestamps {
			assert.Error(t, restored.applyCommands(now, newPutWithID(timestamp, 1)), "lead %v, ID of %v at %v", lead, timestamp, now)
		}
	}
	assert.Equal(t, revision, restored.Revision())
	assert.NoError(t, restored.applyCommands(55*time.Minute, newPutWithID(55*time.Minute, 2)))
	return err
}

func TestRestoreAcceptsNewRequestIDAfterBackupWithDateAhead(t *testing.T) {
	for _, lead := range []time.Duration{5 * time.Minute, time.Hour} {
		t.Run(lead.String(), func(t *testing.T) {
			err := restoreBackupWithDateAhead(t, lead)
			assert.NoError(t, err)
		})
	}
}

func TestRestoreWithDateBehindRepeatsNoRequest(t *testing.T) {
	settings := command.DefaultSettings()
	for settings.FeatureVersion = command.FeatureStrictApply; settings.FeatureVersion <= command.FeatureVersion; settings.FeatureVersion++ {
		source, timestamps := openRequestFixture(t, settings, nil), []time.Duration{15 * time.Minute, time.Hour, 3 * time.Hour}
		for _, timestamp := range timestamps {
			require.NoError(t, source.applyCommands(timestamp, newPutWithID(timestamp, 1)))
		}
		restored := source.restoreBackup().restoreBackup()
		assert.NoError(t, restored.applyCommands(time.Minute, newPutWithID(time.Minute, 1)))
		for _, timestamp := range timestamps {
			assert.Error(t, restored.applyCommands(timestamp+time.Minute, newPutWithID(timestamp, 1)), "feature version %d", settings.FeatureVersion)
		}
	}
}

func TestRestoreOfEarlierReleaseWithDateBehindRepeatsNoRecentRequest(t *testing.T) {
	const lag = 3 * time.Hour
	restored := openRequestFixture(t, command.DefaultSettings(), contentsWithFloor{fixedContents{}, lag})
	assert.NoError(t, restored.applyCommands(11*time.Minute, newPutWithID(11*time.Minute, 1)))
	assert.Error(t, restored.applyCommands(lag, newPutWithID(lag-9*time.Minute, 1)))
}
