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
