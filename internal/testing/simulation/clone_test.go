package simulation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation"
)

// The seed runs four processes without peer links, two under each name.
func TestUnlinkedClonesKeepGetBudget(t *testing.T) {
	require.NoError(t, simulation.RunSeed(83009343, nil).Err)
}
