package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// MoveKey is the key of the create-only object that selects the one move that may seal the log of a prefix.
const MoveKey = "move.json"

// AbandonedMoveAdvice says when MoveKey may be deleted. Until then, a command may still seal the log.
const AbandonedMoveAdvice = "if the target is lost, no move runs and `tailrace status` shows no seal, delete the source's " + MoveKey

const moveFormatVersion = 1

var (
	// ErrAwaitingMove reports a prefix that `tailrace move` will activate.
	ErrAwaitingMove = errors.New("store prefix is the target of a `tailrace move` that has not finished (wait for it or, if it was interrupted, repeat it)")
	// ErrNotMoveTarget reports a prefix that is neither reserved nor activated by the given move.
	ErrNotMoveTarget = errors.New("store prefix is not the target of this move")
)

// Move is the decision to continue a cluster under another prefix. It precedes every seal, and never changes.
// The cluster serves from the source until the log has a seal.
type Move struct {
	// ID is random and never 0. The target's reservation, the seals and the target's identity all have it.
	ID        uint64 `json:"move_id,string"`
	ClusterID uint64 `json:"cluster_id,string"`
	TargetURL string `json:"target"`
	// MinSealPosition is a lower bound of the positions of the seals. The target has the log below it,
	// and the retirement records of the first CopiedSegmentCount segments.
	MinSealPosition    uint64 `json:"min_seal_position"`
	CopiedSegmentCount uint64 `json:"copied_segments"`
}

// Origin names the lowest seal of the prefix from which a cluster has moved.
type Origin struct {
	MoveID       uint64 `json:"move_id,string"`
	SealPosition uint64 `json:"seal_position"`
	// TargetURL is the URL by which the seal names this prefix.
	TargetURL string `json:"target"`
}

type moveObject struct {
	FormatVersion int `json:"format_version"`
	Move
}

// LoadMove returns the move away from the prefix of store, or the zero value.
func LoadMove(ctx context.Context, store objectstore.Store) (Move, error) {
	body, err := retry.GetBounded(ctx, store, MoveKey)
	if errors.Is(err, objectstore.ErrNotFound) {
		return Move{}, nil
	} else if err != nil {
		return Move{}, err
	}
	var object moveObject
	switch err := json.Unmarshal(body, &object); {
	case object.FormatVersion != moveFormatVersion && (err == nil || object.FormatVersion != 0):
		return Move{}, fmt.Errorf("%s: %w: found %d, expected %d", MoveKey, errUnknownVersion, object.FormatVersion, moveFormatVersion)
	case err != nil:
		return Move{}, fmt.Errorf("%s: %w", MoveKey, err)
	case object.ID == 0:
		return Move{}, fmt.Errorf("%s has no move_id", MoveKey)
	}
	return object.Move, nil
}

// checkUnmoved fails if a move away from store is decided.
func checkUnmoved(ctx context.Context, store objectstore.Store, clusterID uint64) error {
	move, err := LoadMove(ctx, store)
	if err == nil && move.ClusterID == clusterID {
		return fmt.Errorf("the cluster has moved to %q, or is about to (once `tailrace move` has finished, use that as --store; %s)", move.TargetURL, AbandonedMoveAdvice)
	}
	return err
}

// DecideMove proposes a move away from source, and returns the one that has won.
func DecideMove(ctx context.Context, source objectstore.Store, proposal Move) (Move, error) {
	body, err := json.Marshal(moveObject{moveFormatVersion, proposal})
	if err != nil {
		return Move{}, err
	}
	if err := retry.CreateBounded(ctx, source, MoveKey, body); !errors.Is(err, objectstore.ErrExists) {
		return proposal, err
	}
	return LoadMove(ctx, source)
}

// FindMoveReservation returns the reservation of an unfinished move of cluster clusterID from sourceURL to target.
// Without one, moveID is 0 and the error is that of CheckVacant.
func FindMoveReservation(ctx context.Context, target objectstore.Backend, clusterID uint64, sourceURL string) (_ Reservation, moveID uint64, _ error) {
	vacancyErr := CheckVacant(ctx, target)
	if !errors.Is(vacancyErr, ErrAwaitingMove) {
		return Reservation{}, 0, vacancyErr
	}
	object, body, err := readReservation(ctx, target)
	if err != nil {
		return Reservation{}, 0, err
	}
	if object.ClusterID != clusterID || object.SourceURL != sourceURL {
		return Reservation{}, 0, fmt.Errorf("%w: it is reserved for the move of cluster %x from %q", ErrPrefixNotEmpty, object.ClusterID, object.SourceURL)
	}
	return Reservation{target, body}, object.MoveID, nil
}

// ReserveForMove is FindMoveReservation, but reserves an empty prefix. Concurrent calls with equal arguments share one reservation.
func ReserveForMove(ctx context.Context, target objectstore.Backend, clusterID uint64, sourceURL string) (_ Reservation, moveID uint64, _ error) {
	object := reservationObject{ClusterID: clusterID, IsAwaited: MembersWait, MoveID: max(rand.Uint64(), 1), SourceURL: sourceURL}
	reservation, err := createReservation(ctx, target, object)
	if errors.Is(err, ErrAwaitingMove) || errors.Is(err, errIncomplete) {
		if reservation, object.MoveID, err = FindMoveReservation(ctx, target, clusterID, sourceURL); err == nil && object.MoveID == 0 {
			err = ErrReservationLost
		}
	}
	return reservation, object.MoveID, err
}

// LoadMoveTarget returns the identity that move has created in target, ErrAwaitingMove until then, or ErrNotMoveTarget.
func LoadMoveTarget(ctx context.Context, target objectstore.Store, move Move) (Identity, error) {
	identity, err := Load(ctx, target)
	if errors.Is(err, ErrAwaitingMove) {
		switch reservation, _, readErr := readReservation(ctx, target); {
		case errors.Is(readErr, objectstore.ErrNotFound):
			identity, err = Load(ctx, target) // The activation has ended the reservation.
		case readErr != nil:
			return Identity{}, readErr
		case reservation.MoveID != move.ID:
			return Identity{}, fmt.Errorf("%w: it is reserved for another move", ErrNotMoveTarget)
		}
	}
	switch {
	case errors.Is(err, ErrNotInitialized), errors.Is(err, errIncomplete):
		return Identity{}, fmt.Errorf("%w: it has neither %s nor the move's %s", ErrNotMoveTarget, IdentityKey, ReservationKey)
	case err == nil && (identity.ClusterID != move.ClusterID || identity.Origin.MoveID != move.ID):
		return Identity{}, fmt.Errorf("%w: its %s names cluster %x and move %x, expected %x and %x",
			ErrNotMoveTarget, IdentityKey, identity.ClusterID, identity.Origin.MoveID, move.ClusterID, move.ID)
	}
	return identity, err
}
