package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/command"
)

// decodeRaise returns a raise to a version that this build lacks, as it comes from the log.
func (h *harness) decodeRaise() command.Command {
	raised := h.Settings()
	raised.FeatureVersion = command.FeatureVersion + 1
	raise, err := command.Decode(command.Encode(command.Command{Settings: &raised, ExpectedSettings: h.Settings()}))
	require.NoError(h.t, err)
	return raise
}

func TestRaiseThatTakesNoEffectStopsNoOlderBuild(t *testing.T) {
	h := newHarness(t)
	raise := h.decodeRaise()
	outcomes := h.applyBatches(Batch{Incarnation: 2, ExpiresAt: h.now - 1, Commands: []command.Command{raise}, NeedsResults: true})
	require.Equal(t, BatchExpired, outcomes[0].Status)

	delayed := raise
	delayed.DelayMillis = math.MaxInt64
	require.ErrorIs(t, h.applyCommand(delayed).Err, rpctypes.ErrGRPCTimeout)

	h.updateSettings(func(settings *command.Settings) { settings.QuotaBytes++ })
	require.ErrorIs(t, h.applyCommand(raise).Err, ErrSettingsChanged)
	require.EqualValues(t, command.FeatureVersion, h.Settings().FeatureVersion)
}

func TestRaiseThatTakesEffectStopsAnOlderBuild(t *testing.T) {
	for _, requestID := range []string{"", "request"} {
		h := newHarness(t)
		raise, position := h.decodeRaise(), h.Position()
		raise.RequestID = requestID
		_, err := h.Apply([]Entry{{Position: position + 1, Timestamp: h.now, Batches: []Batch{{ExpiresAt: math.MaxInt64, Commands: []command.Command{raise}}}}})
		require.ErrorContains(t, err, "this build supports up to")
		require.Equal(t, position, h.Position())
		require.EqualValues(t, command.FeatureVersion, h.Settings().FeatureVersion)
	}
}
