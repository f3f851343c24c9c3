package simnetwork_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

const messageCount = 100

// exchangeMessages makes members 0 and 1 send each other numbered messages, and returns what each received.
func exchangeMessages(t *testing.T, configure func(*simnetwork.Network)) (received [2][]byte) {
	simulation := simscheduler.New(1)
	defer simulation.Close()
	network := simnetwork.New(simulation)
	configure(network)
	for id := range uint64(2) {
		endpoint := network.Attach(simulation, id)
		endpoint.Receive = func(_ uint64, message []byte) { received[id] = append(received[id], message...) }
		for index := range byte(messageCount) {
			endpoint.Send(1-id, []byte{index})
		}
	}
	require.NoError(t, simulation.Run(func(ctx context.Context) { require.NoError(t, simulation.Sleep(ctx, time.Second)) }))
	return received
}

func TestCutLinkAffectsOneDirection(t *testing.T) {
	received := exchangeMessages(t, func(network *simnetwork.Network) { network.CutLink(0, 1) })
	assert.Len(t, received[0], messageCount)
	assert.False(t, slices.IsSorted(received[0]), "messages are reordered")
	assert.Empty(t, received[1])
}

func TestFaultsLoseAndDuplicateMessages(t *testing.T) {
	assert.Empty(t, exchangeMessages(t, func(network *simnetwork.Network) { network.Faults.Loss = 1 })[0])
	assert.Len(t, exchangeMessages(t, func(network *simnetwork.Network) { network.Faults.Duplication = 1 })[0], 2*messageCount)
}
