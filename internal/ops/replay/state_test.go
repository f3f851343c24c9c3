package replay

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestEntryThatCrashesApplyNamesTheRevisionBeforeIt(t *testing.T) {
	machine, err := state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: t.TempDir(), CacheSize: minCacheSize})
	require.NoError(t, err)
	replayed := &State{Machine: machine}
	batch := state.Batch{ExpiresAt: math.MaxInt64, LoadCommands: func() ([]command.Command, error) { panic("a bug") }}
	_, err = replayed.applyRecord(&Record{Position: 1, Decoded: state.Entry{Position: 1, Batches: []state.Batch{batch}}})
	require.EqualError(t, err, "log/00000000000000000001 crashes apply (a bug); --revision 1 selects the state before it")
	require.NoError(t, machine.Close())
}
