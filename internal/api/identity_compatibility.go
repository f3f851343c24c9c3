package api

import (
	"context"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// versionedBackend keeps auth.Conditions out of the log while members that cannot decode them may run.
type versionedBackend struct{ Backend }

func (b versionedBackend) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	b.clearUnsupportedConditions(&proposal.Identity)
	return b.Backend.Propose(ctx, proposal)
}

func (b versionedBackend) StartProposal(proposal command.Command) (pending replica.Pending, index int, err error) {
	b.clearUnsupportedConditions(&proposal.Identity)
	return b.Backend.StartProposal(proposal)
}

func (b versionedBackend) clearUnsupportedConditions(identity *auth.Identity) {
	if identity.Conditions != (auth.Conditions{}) && b.State().Settings().FeatureVersion < command.FeatureStrictApply {
		identity.Conditions = auth.Conditions{}
	}
}

// canApplyAuthorize reports whether apply notices every revocation that this member has yet to apply.
// Otherwise proposal needs a barrier first. Below command.FeatureStrictApply, apply has no
// auth.Conditions, and allows lease commands to the certificate of a deleted user.
func (s *Server) canApplyAuthorize(identity auth.Identity, proposal *command.Command) bool {
	if identity.User == "" || s.state.Settings().FeatureVersion >= command.FeatureStrictApply {
		return true
	}
	return identity.Conditions == (auth.Conditions{}) && proposal.LeaseGrant == nil && proposal.LeaseRevoke == nil
}
