package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestIDFromDateJumpBelowFeatureVersion3AppliesOnce(t *testing.T) {
	h := newHarnessAtVersion(t, 1)
	rightTime := h.now
	h.advanceTime(dateJump)
	wrongTime := h.now
	require.NoError(t, h.putWithIDAt(wrongTime))
	h.advanceTime(2 * RequestWindow)
	h.now = rightTime + 2*RequestWindow.Milliseconds()
	h.enableTimeCorrections()
	h.correctTime()
	h.now = wrongTime
	assert.Equal(knownbug.ExpectFailure(t, "2.17"), ErrRequestIDTooOld, h.putWithIDAt(wrongTime))
}
