package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// ReservationKey is the key of the object that reserves a prefix while an import, a restore or a move uploads its contents.
//
// It is separate from the identity, which a loader thus never overwrites or deletes. An operator may have
// given the prefix to another cluster by the time that a request of the loader takes effect.
const ReservationKey = "reservation.json"

const reservationFormatVersion = 1

// ErrReservationLost reports a prefix that was emptied, or given to another cluster, during a load.
var ErrReservationLost = errors.New("store prefix is no longer reserved for this command, which leaves it as it is (choose another prefix)")

// StartPolicy says what a member does that starts before its prefix is complete.
type StartPolicy bool

// The start policies.
const (
	MembersFail StartPolicy = false
	MembersWait StartPolicy = true
)

func (p StartPolicy) getError() error {
	if p == MembersWait {
		return ErrAwaitingCutOver
	}
	return errIncomplete
}

type reservationObject struct {
	FormatVersion int         `json:"format_version"`
	ClusterID     uint64      `json:"cluster_id,string"`
	IsAwaited     StartPolicy `json:"awaited,omitempty"`
	// Only a move sets MoveID and SourceURL.
	MoveID    uint64 `json:"move_id,string,omitempty"`
	SourceURL string `json:"source,omitempty"`
}

// Reservation is a loader's claim to a prefix. Load fails until Activate has succeeded.
type Reservation struct {
	store objectstore.Store
	body  []byte
}

// ReservePrefix reserves an empty prefix for cluster clusterID. Of several concurrent calls at most one succeeds.
func ReservePrefix(ctx context.Context, store objectstore.Backend, clusterID uint64, policy StartPolicy) (Reservation, error) {
	return createReservation(ctx, store, reservationObject{ClusterID: clusterID, IsAwaited: policy})
}

func createReservation(ctx context.Context, store objectstore.Backend, object reservationObject) (Reservation, error) {
	if err := CheckVacant(ctx, store); err != nil {
		return Reservation{}, err
	}
	object.FormatVersion = reservationFormatVersion
	body, err := json.Marshal(object)
	if err != nil {
		return Reservation{}, err
	}
	if err := createExclusive(ctx, store, ReservationKey, body, errIncomplete); err != nil {
		return Reservation{}, err
	}
	// A cluster may have been created since CheckVacant.
	switch _, err := retry.GetBounded(ctx, store, IdentityKey); {
	case errors.Is(err, objectstore.ErrNotFound):
		return Reservation{store, body}, nil
	case err != nil:
		return Reservation{}, err
	}
	return Reservation{}, errors.Join(ErrAlreadyInitialized, deleteReservation(ctx, store))
}

func deleteReservation(ctx context.Context, store objectstore.Store) error {
	return retry.DoBounded(ctx, func(ctx context.Context) error { return store.Delete(ctx, ReservationKey) })
}

// CheckOwnership makes one attempt. It returns ErrReservationLost unless the prefix has this reservation and no identity.
func (r Reservation) CheckOwnership(ctx context.Context) error {
	if err := r.compareObject(r.store.Get(ctx, ReservationKey)); err != nil {
		return err
	}
	switch _, err := r.store.Get(ctx, IdentityKey); {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil
	case err != nil:
		return err
	}
	return ErrReservationLost
}

// ConfirmOwnership is CheckOwnership under retry.DoBounded.
func (r Reservation) ConfirmOwnership(ctx context.Context) error {
	return retry.DoBounded(ctx, func(ctx context.Context) error {
		err := r.CheckOwnership(ctx)
		if errors.Is(err, ErrReservationLost) {
			return retry.MarkPermanent(err)
		}
		return err
	})
}

// compareObject takes the result of a GET of ReservationKey.
func (r Reservation) compareObject(stored []byte, err error) error {
	if errors.Is(err, objectstore.ErrNotFound) || err == nil && !bytes.Equal(stored, r.body) {
		return ErrReservationLost
	}
	return err
}

// Activate creates the identity object, from which members start, and ends the reservation.
func (r Reservation) Activate(ctx context.Context, identity Identity) error {
	body, err := identityObject{Identity: identity}.encode()
	if err != nil {
		return err
	}
	if err := createExclusive(ctx, activationStore{r.store, r}, IdentityKey, body, ErrReservationLost); err != nil {
		return err
	}
	// The create-only PUT also succeeds in a prefix that was emptied just before it.
	if err := r.compareObject(retry.GetBounded(ctx, r.store, ReservationKey)); err != nil {
		return err
	}
	_ = deleteReservation(ctx, r.store) // Members ignore a reservation beside an identity.
	return nil
}

// activationStore checks the reservation before each attempt of a Create.
type activationStore struct {
	objectstore.Store
	reservation Reservation
}

func (s activationStore) Create(ctx context.Context, key string, body []byte) error {
	switch err := s.reservation.compareObject(s.Get(ctx, ReservationKey)); {
	case errors.Is(err, ErrReservationLost):
		return retry.MarkPermanent(err)
	case err != nil:
		return err
	}
	return s.Store.Create(ctx, key, body)
}

// checkUnreserved returns errIncomplete, ErrAwaitingCutOver or ErrAwaitingMove if the prefix is reserved.
func checkUnreserved(ctx context.Context, store objectstore.Store) error {
	switch object, _, err := readReservation(ctx, store); {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil
	case err != nil:
		return err
	case object.MoveID != 0:
		return ErrAwaitingMove
	default:
		return object.IsAwaited.getError()
	}
}

func readReservation(ctx context.Context, store objectstore.Store) (object reservationObject, body []byte, err error) {
	if body, err = retry.GetBounded(ctx, store, ReservationKey); err != nil {
		return object, nil, err
	}
	if json.Unmarshal(body, &object) != nil || object.FormatVersion != reservationFormatVersion {
		return object, nil, fmt.Errorf("%s: %w: found %d, expected %d", ReservationKey, errUnknownVersion, object.FormatVersion, reservationFormatVersion)
	}
	return object, body, nil
}
