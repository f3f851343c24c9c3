package integrity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlySegmentsAtRecentTailNeedNoRetirementCheck(t *testing.T) {
	c := newStartingChecker(t)
	c.ObserveNotFound(c.BeginFetch(7, false))
	c.runScan(ScanResult{})
	require.True(t, c.mayFollowTruncation(7), "after a 404 that preceded the scan")
	c.ObserveNotFound(c.BeginFetch(7, false))
	require.False(t, c.mayFollowTruncation(1))

	c.now += TailTimeout + 1
	c.ObserveNotFound(c.BeginFetch(8, false))
	require.True(t, c.mayFollowTruncation(7), "the tail has left the segment")
	require.False(t, c.mayFollowTruncation(8))
	require.False(t, c.mayFollowTruncation(16))

	c.BeginStep(1)
	require.True(t, c.mayFollowTruncation(8), "after a date jump")
}

func TestResponsesShareOnlyLaterRetirementCheck(t *testing.T) {
	c := newStartingChecker(t)
	var requests []Confirmation
	for position := uint64(1); position <= 9; position++ {
		require.True(t, c.HoldResponse(position, nil, NoWrites, nil))
		requests = append(requests, c.takeConfirmations()...)
	}
	c.advanceTime(maxRetirementCheckInterval)
	var responseCounts []int
	for _, request := range append(requests, c.takeConfirmations()...) {
		responseCounts = append(responseCounts, len(request.responses))
	}
	require.Equal(t, []int{1, 6, 2}, responseCounts)
}

func TestResponseWithWritesWaitsForIdentityCheck(t *testing.T) {
	c := newServingChecker(t)
	require.False(t, c.HoldResponse(1, nil, NoWrites, nil))
	require.True(t, c.HoldResponse(1, nil, c.now-1, nil))
	request := c.takeConfirmations()[0]
	require.Equal(t, c.now-1, request.IdentitySince)
	require.False(t, request.ChecksRetirement)
}

func TestHeldResponseIsAcceptedUnlessSegmentIsRetired(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		c, isAccepted := newStartingChecker(t), false
		c.HoldResponse(1, nil, NoWrites, func() { isAccepted = true })
		c.HandleConfirmation(c.takeConfirmations()[0], isRetired)
		require.Equal(t, !isRetired, isAccepted)
		require.Equal(t, isRetired, c.IsTruncated())
	}
}

func TestUncheckedWritesBlockRelayUntilLaterIdentityCheck(t *testing.T) {
	c := newServingChecker(t)
	c.ObserveUncheckedWrites()
	earlier := c.takeConfirmations()[0]
	c.advanceTime(MinCheckInterval)
	c.ObserveUncheckedWrites()
	c.HandleConfirmation(earlier, false)
	require.False(t, c.CanRelay())
	c.HandleConfirmation(c.takeConfirmations()[0], false)
	require.True(t, c.CanRelay())
}
