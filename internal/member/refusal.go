package member

import (
	"context"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// refusedProposal is a command with a request ID that checkGrowth has refused.
// A retry stores nothing and must get its first response, so it is still proposed.
type refusedProposal struct {
	generation *generation
	proposal   command.Command
	refusal    error
}

// Wait implements replica.Pending.
func (p *refusedProposal) Wait(ctx context.Context) ([]state.Result, error) {
	if p.generation.State().AnnotateRefusal(&p.proposal, p.refusal) {
		result, err := p.generation.Replica.Propose(ctx, p.proposal)
		return []state.Result{result}, err
	}
	if err := p.generation.Barrier(ctx); err != nil {
		return nil, err
	}
	result := state.Result{Err: p.refusal}
	isRetry, err := p.generation.State().IsRequestIDUsed(p.proposal.RequestID)
	if isRetry {
		result, err = p.generation.Replica.Propose(ctx, p.proposal)
	}
	return []state.Result{result}, err
}
