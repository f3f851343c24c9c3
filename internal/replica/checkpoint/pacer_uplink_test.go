package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// The log takes 60% of 50 Mbit/s. Its entries wait in the same queue as the chunks.
func TestPacerLeavesNoStandingQueueOnBusyUplink(t *testing.T) {
	_, queueDelays := linkModel{idleRate: 2.5e6}.runUpload(t, 0)
	assert.Less(knownbug.ExpectFailure(t, "10.43"), queueDelays[modelChunkCount*95/100], maxQueueDelay)
}
