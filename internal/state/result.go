package state

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
)

// The first three are apply rules: changing one needs a new feature version.
const (
	// maxInlineKeys and maxEntryInlineKeys bound the work that one command and one
	// entry spend on responses. A response that needs more is deferred.
	maxInlineKeys      = 1024
	maxEntryInlineKeys = 32 << 10
	// maxBoundedEntryResponseBytes replaces maxEntryResponseBytes from FeatureBoundedApply on.
	maxBoundedEntryResponseBytes = 4 << 20
	// maxResultBytes bounds the keys and values in the results of one call of Apply.
	maxResultBytes = 16 << 20
)

// newLocalBudget returns the budget of a response that is not stored. It decides
// only when the response is read, so it may differ between members.
func (a *applier) newLocalBudget(needsResult bool) responseBudget {
	if !needsResult {
		return responseBudget{limit: noResponse}
	}
	return newInlineBudget(min(maxStoredResponseBytes, maxResultBytes-a.resultBytes), maxEntryInlineKeys-a.resultKeyCount)
}

// newInlineBudget allows no lookup once no byte is left, because a value is read before its size is charged.
func newInlineBudget(freeBytes, freeKeyCount int64) responseBudget {
	if freeBytes <= 0 {
		return responseBudget{}
	}
	return responseBudget{limit: freeBytes, keyLimit: max(min(maxInlineKeys, freeKeyCount), 0)}
}

// newStoredBudget returns the budget within which every member builds the response to a request ID.
func (a *applier) newStoredBudget() responseBudget {
	if !a.rules.storesResponseOutlines {
		return responseBudget{limit: min(maxStoredResponseBytes, maxEntryResponseBytes-a.entryResponseBytes), keyLimit: noKeyLimit}
	}
	limit := int64(maxStoredResponseBytes)
	if a.meter.isThrottled() {
		limit = trivialWork.bytes
	}
	return newInlineBudget(min(limit, maxBoundedEntryResponseBytes-a.entryResponseBytes), maxEntryInlineKeys-a.entryResponseKeyCount)
}

// newResult converts the outcome of c, which took the state from baseRevision to revision.
func (a *applier) newResult(c *command.Command, response proto.Message, err error, baseRevision, revision int64) Result {
	budget := &a.query.budget
	a.resultKeyCount += budget.keyCount
	deferred := a.repeated
	switch {
	case deferred != nil:
	case err != nil:
		if refusal, isProvisional := errors.AsType[provisionalRefusal](err); isProvisional {
			return Result{Err: refusal.error, IsProvisional: true}
		}
		return Result{Err: err}
	case budget.isExceeded() || budget.used > 0 && a.resultBytes+budget.used > maxResultBytes:
		a.resultBytes += budget.peak // It was read in vain.
		deferred = newDeferredResponse(c, response, baseRevision, revision)
		deferred.keepsLeases = a.query.keepsLeases
	default:
		a.resultBytes += budget.used
		return Result{Response: response, IsAuthRepeat: a.isRepeat && c.Auth != nil, IsLastWithdrawal: c.Withdrawal != nil && revision > baseRevision}
	}
	a.holdLocally(deferred)
	return Result{Deferred: deferred}
}

// newLostResponseError uses a code that no client retries or mistakes for a refusal.
func newLostResponseError(revision int64, reason string) error {
	return status.Errorf(codes.AlreadyExists, "tailrace: request was processed at revision %d, but %s", revision, reason)
}
