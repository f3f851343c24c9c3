package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

// OverwritePolicy says what a change of the identity does on a store without conditional overwrites.
type OverwritePolicy bool

const (
	// RequireCondition returns selftest.ErrNoConditionalReplace.
	RequireCondition OverwritePolicy = false
	// AllowUnconditional sends a plain PUT, so that a leaked CA can be replaced on any store. It is not the default,
	// because that PUT can take effect after the prefix has been given to another cluster. Select it if
	// the prefix will never be reused. See journal/bugs/6.28-late-rotation.md.
	AllowUnconditional OverwritePolicy = true
)

// ReplacePeerCA stores the identity of incarnation with a new CA. Of concurrent calls the last one wins.
func ReplacePeerCA(ctx context.Context, store objectstore.Backend, incarnation Incarnation, policy OverwritePolicy) error {
	authority, err := newAuthority()
	if err != nil {
		return err
	}
	return updateIdentity(ctx, store, incarnation, policy, func(identity *Identity) { identity.PeerCA = authority })
}

// updateIdentity may call update several times, each on the stored identity.
// It fails if a move is decided by its end, because that move may have read the earlier identity.
func updateIdentity(ctx context.Context, store objectstore.Backend, incarnation Incarnation, policy OverwritePolicy, update func(*Identity)) error {
	if policy == RequireCondition {
		if err := selftest.CheckReplace(ctx, store); err != nil {
			return err
		}
	}
	// Each attempt reads the identity again, because the prefix may have been given to another cluster during an outage.
	err := retry.DoBounded(ctx, func(ctx context.Context) error {
		oldBody, version, err := store.GetWithVersion(ctx, IdentityKey)
		if err != nil {
			return err
		}
		newBody, err := encodeUpdate(oldBody, incarnation, update)
		if err != nil {
			return retry.MarkPermanent(err)
		}
		refusal := store.Replace(ctx, IdentityKey, newBody, version)
		if !errors.Is(refusal, objectstore.ErrModified) && !errors.Is(refusal, objectstore.ErrRejected) && !errors.Is(refusal, objectstore.ErrAccessDenied) {
			return refusal
		}
		// If the object is unchanged, the store refuses the condition itself.
		switch body, err := store.Get(ctx, IdentityKey); {
		case err != nil:
			return err
		case !bytes.Equal(body, oldBody):
			return fmt.Errorf("replace %s/%s: %w", store.Location(), IdentityKey, objectstore.ErrConflict)
		case policy == AllowUnconditional:
			return store.Put(ctx, IdentityKey, newBody)
		default:
			return fmt.Errorf("%w: %w", selftest.ErrNoConditionalReplace, refusal)
		}
	})
	if err != nil {
		return err
	}
	return checkUnmoved(ctx, store, incarnation.ClusterID)
}

func encodeUpdate(body []byte, incarnation Incarnation, update func(*Identity)) ([]byte, error) {
	identity, err := decodeIdentity(body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", IdentityKey, err)
	}
	if err := incarnation.CheckObject(body); err != nil {
		return nil, fmt.Errorf("%s %w", IdentityKey, err)
	}
	update(&identity)
	return identityObject{Identity: identity}.encode()
}
