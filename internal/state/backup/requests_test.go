package backup

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// requestFixture is a state whose times are offsets from one date.
type requestFixture struct {
	*state.Machine
	t *testing.T
}

func toUnixMillis(offset time.Duration) int64 { return 1_800_000_000_000 + offset.Milliseconds() }

// openRequestFixture starts from contents, unless they are nil, one second after the date.
func openRequestFixture(t *testing.T, settings command.Settings, contents state.Contents) requestFixture {
	options := state.Options{ClusterID: 1, InitialSettings: settings, Directory: t.TempDir(), CacheSize: 16 << 20}
	if contents != nil {
		require.NoError(t, state.Create(options, state.Seed{Position: 8, LogTime: toUnixMillis(time.Second), Revision: 1e6, CheckpointID: 1}, contents))
	}
	machine := testassert.RequireOK(state.Open(options))(t)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	return requestFixture{machine, t}
}

// applyCommands returns the error of the first command.
func (f requestFixture) applyCommands(now time.Duration, commands ...command.Command) error {
	position := f.Position() + 1
	batch := state.Batch{Incarnation: 1, Sequence: position, ExpiresAt: math.MaxInt64, NeedsResults: true, Commands: commands}
	applied := testassert.RequireOK(f.Apply([]state.Entry{{Position: position, Timestamp: toUnixMillis(now), Batches: []state.Batch{batch}}}))(f.t)
	return applied.Outcomes[0].Results[0].Err
}

func newPutWithID(timestamp time.Duration, suffix uint64) command.Command {
	return command.Command{Put: commandtest.NewPut("key", "", 0), RequestID: commandtest.FormatUUIDv7(toUnixMillis(timestamp), suffix)}
}

func (f requestFixture) restoreBackup() requestFixture {
	export := testassert.RequireOK(f.Export(auth.Identity{}))(f.t)
	defer export.Close()
	var file bytes.Buffer
	require.NoError(f.t, writeAsRelease03(&file, export))
	if f.Settings().FeatureVersion < command.FeatureStrictApply {
		require.EqualValues(f.t, formatVersion, file.Bytes()[len(magic)])
	}
	return openRequestFixture(f.t, f.Settings(), testassert.RequireOK(openBytes(file.Bytes()))(f.t))
}

func TestRestoreRefusesOnlyTheRequestIDsThatWereAhead(t *testing.T) {
	settings := command.DefaultSettings()
	checkRestoreOfRequestIDThatWasAhead(t, settings)
	settings.FeatureVersion = command.FeatureBoundedApply
	checkRestoreOfRequestIDThatWasAhead(t, settings)
	checkRestoreOfRequestIDThatWasAhead(t, command.FallbackSettings())
}

func checkRestoreOfRequestIDThatWasAhead(t *testing.T, settings command.Settings) {
	source := openRequestFixture(t, settings, nil)
	require.NoError(t, source.applyCommands(0, newPutWithID(9*time.Minute, 1)))
	restored := source.restoreBackup().restoreBackup()
	assert.NoError(t, restored.applyCommands(2*time.Second, newPutWithID(2*time.Second, 1)))
	assert.NoError(t, restored.applyCommands(2*time.Second, newPutWithID(9*time.Minute, 2)))
	for _, now := range []time.Duration{2 * time.Second, 15 * time.Minute, time.Hour} {
		assert.Error(t, restored.applyCommands(now, newPutWithID(9*time.Minute, 1)), now)
	}
}

func TestRestoreRepeatsNoneOfManyRequestIDsThatWereAhead(t *testing.T) {
	source := openRequestFixture(t, command.DefaultSettings(), nil)
	const bucketCount = 40
	for bucket := range time.Duration(bucketCount) {
		commands := make([]command.Command, 1000)
		for index := range commands {
			commands[index] = newPutWithID(time.Minute+bucket*time.Second, uint64(index))
		}
		require.NoError(t, source.applyCommands(0, commands...))
	}
	restored := source.restoreBackup()
	for bucket := range time.Duration(bucketCount) {
		assert.Error(t, restored.applyCommands(2*time.Second, newPutWithID(time.Minute+bucket*time.Second, 0)))
	}
}

func TestRestoreRefusesRequestIDThatADateJumpEvicted(t *testing.T) {
	settings := command.DefaultSettings()
	for settings.FeatureVersion = command.FeatureBoundedApply; settings.FeatureVersion <= command.FeatureStrictApply; settings.FeatureVersion++ {
		source := openRequestFixture(t, settings, nil)
		require.NoError(t, source.applyCommands(0, newPutWithID(5*time.Minute, 1)))
		correction := command.TimeCorrection{Offset: time.Hour.Milliseconds(), AheadSince: toUnixMillis(0)}
		require.NoError(t, source.applyCommands(time.Hour, command.Command{TimeCorrection: &correction}))
		assert.ErrorIs(t, source.restoreBackup().applyCommands(2*time.Second, newPutWithID(5*time.Minute, 1)), state.ErrRequestIDTooOld)
	}
}

func TestImportAcceptsRequestIDOfClockThatIsBehind(t *testing.T) {
	imported := openRequestFixture(t, command.DefaultSettings(), fixedContents{})
	assert.NoError(t, imported.applyCommands(2*time.Second, newPutWithID(-2*time.Minute, 1)))
	assert.ErrorIs(t, imported.applyCommands(2*time.Second, newPutWithID(-11*time.Minute, 1)), state.ErrRequestIDTooOld)
}

// The source may have applied an ID from before the restore after its backup, so a clock that is behind waits for its lag.
func TestRestoreAcceptsRequestIDOfClockThatIsBehindAfterItsLag(t *testing.T) {
	restored := openRequestFixture(t, command.DefaultSettings(), nil).restoreBackup()
	assert.ErrorIs(t, restored.applyCommands(2*time.Second, newPutWithID(-2*time.Minute, 1)), state.ErrRequestIDTooOld)
	assert.NoError(t, restored.applyCommands(2*time.Minute+time.Second, newPutWithID(time.Second, 1)))
}

// correctDate follows a step of the date from the time of the restore back to now.
func (f requestFixture) correctDate(now time.Duration) {
	correction := command.TimeCorrection{Offset: f.LogTime() - toUnixMillis(now), AheadSince: toUnixMillis(now)}
	require.NoError(f.t, f.applyCommands(now, command.Command{TimeCorrection: &correction}))
}

func TestRestoreWithDateAheadRefusesNewIDsForOneWindow(t *testing.T) {
	source := openRequestFixture(t, command.DefaultSettings(), nil)
	require.NoError(t, source.applyCommands(-time.Hour, newPutWithID(-time.Hour, 1)))
	restored := source.restoreBackup()
	restored.correctDate(-time.Hour)
	withTick := func(put command.Command) command.Command {
		put.Clocks = &command.ClockReading{Position: restored.Position(), IsTick: true, ElapsedMillis: state.RequestWindow.Milliseconds()}
		return put
	}
	assert.ErrorIs(t, restored.applyCommands(-time.Hour, withTick(newPutWithID(-time.Hour, 1))), state.ErrRequestIDTooOld)
	const now = state.RequestWindow - time.Hour
	assert.NoError(t, restored.applyCommands(now, withTick(newPutWithID(now, 1))))
}

func TestCorrectionToWrongDateKeepsRestoredIDsRefused(t *testing.T) {
	const backupTime = -20 * time.Minute
	for _, timestamp := range []time.Duration{backupTime, backupTime + 9*time.Minute} {
		source := openRequestFixture(t, command.DefaultSettings(), nil)
		require.NoError(t, source.applyCommands(backupTime, newPutWithID(timestamp, 1)))
		restored := source.restoreBackup()
		restored.correctDate(-time.Hour)
		assert.ErrorIs(t, restored.applyCommands(backupTime, newPutWithID(timestamp, 1)), state.ErrRequestIDTooOld, timestamp)
	}
}

func TestLargeCorrectionKeepsRestoredIDsRefused(t *testing.T) {
	source := openRequestFixture(t, command.DefaultSettings(), nil)
	require.NoError(t, source.applyCommands(0, newPutWithID(0, 1)))
	restored := source.restoreBackup()
	restored.correctDate(-2 * time.Hour)
	assert.Error(t, restored.applyCommands(0, newPutWithID(0, 1)))
}

// contentsWithFloor has only the floor that earlier releases write. That of release 0.2 ignores the IDs that a date jump evicted.
type contentsWithFloor struct {
	state.Contents
	floor time.Duration
}

func (c contentsWithFloor) GetSummary() state.Summary {
	summary := c.Contents.GetSummary()
	summary.RequestFloor, summary.FutureRequests = toUnixMillis(c.floor), nil
	return summary
}

func TestRestoreFromRelease02RefusesRequestIDThatADateJumpEvicted(t *testing.T) {
	settings := command.DefaultSettings()
	settings.FeatureVersion = command.FeatureBoundedApply
	source := openRequestFixture(t, settings, nil)
	require.NoError(t, source.applyCommands(0, newPutWithID(5*time.Minute, 1)))
	correction := command.TimeCorrection{Offset: time.Hour.Milliseconds(), AheadSince: toUnixMillis(0)}
	require.NoError(t, source.applyCommands(time.Hour, command.Command{TimeCorrection: &correction}))
	export := testassert.RequireOK(source.Export(auth.Identity{}))(t)
	defer export.Close()
	restored := openRequestFixture(t, settings, contentsWithFloor{export, 0})
	assert.Error(knownbug.ExpectFailure(t, "2.16"), restored.applyCommands(2*time.Second, newPutWithID(5*time.Minute, 1)))
}
