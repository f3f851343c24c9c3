package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestDisputedCredentialDateOutlastsRestarts(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureStrictApply)
	verifyAfterRestart := func(issuedAt int64) error {
		h.restart()
		_, err := h.Auth().VerifyOutsideClaims(auth.OutsideClaims{User: "alice", IssuedAt: time.UnixMilli(issuedAt)})
		return err
	}
	h.advanceTime(dateJump)
	h.requireApplied(command.Command{Auth: &auth.Operation{Kind: auth.UserAdd, User: "alice"}, Annotations: command.Annotations{HostDate: startTime}})
	h.now = startTime + time.Minute.Milliseconds()
	require.Error(t, verifyAfterRestart(h.now))
	h.correctTime()
	require.NoError(t, verifyAfterRestart(h.now))
	require.Error(t, verifyAfterRestart(startTime))
}

func TestOneWrongClockNeitherKeepsARevokedTokenNorLocksOutNewOnes(t *testing.T) {
	for _, clockError := range []time.Duration{-year, -time.Hour, -3 * time.Second, time.Hour, year} {
		for _, isStoreWrong := range []bool{false, true} {
			h := newHarnessAtVersion(t, command.FeatureAgeClock)
			isValid := func(issuedAt int64) bool {
				h.restart()
				_, err := h.Auth().VerifyOutsideClaims(auth.OutsideClaims{User: "alice", IssuedAt: time.UnixMilli(issuedAt)})
				return err == nil
			}
			h.requireApplied(command.Command{Auth: &auth.Operation{Kind: auth.UserAdd, User: "alice"}})
			staleReading := h.newTick()
			if isStoreWrong {
				h.storeError = clockError
			} else {
				h.hostError = clockError
			}
			h.advanceTime(time.Minute)
			h.advanceTime(time.Minute)
			revokedTime := h.now
			require.True(t, isValid(revokedTime))
			h.requireApplied(command.Command{Auth: &auth.Operation{Kind: auth.UserChangePassword, User: "alice"}})
			h.requireApplied(command.Command{Put: newPut("key", "", 0), Clocks: staleReading})
			h.advanceTime(time.Second)
			require.False(t, isValid(revokedTime), "error %v, of the store: %v", clockError, isStoreWrong)

			h.storeError, h.hostError = 0, 0
			h.advanceTime(time.Second)
			require.True(t, isValid(h.now+1000), "error %v, of the store: %v", clockError, isStoreWrong)
			h.storeError, h.hostError = -year, -year
			h.advanceTime(time.Second)
			require.False(t, isValid(revokedTime), "error %v, of the store: %v", clockError, isStoreWrong)
		}
	}
}
