// Package cluster defines the identity object that marks a bucket prefix as
// one Tailrace cluster.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// IdentityKey is the key of the identity object.
	IdentityKey = "cluster.json"
	// DefaultSegmentSize is the default number of log positions per segment.
	DefaultSegmentSize = 1024

	minSegmentSize = 4
	maxSegmentSize = 1 << 20

	formatVersion = 1
	// layoutFormatVersion is for a separate log, which an older release would look for in the cluster's own prefix.
	layoutFormatVersion = 2
)

var (
	// ErrNotInitialized reports a prefix without an identity object.
	ErrNotInitialized = errors.New("store prefix is not initialised (correct --store, or run `tailrace init` to create a new cluster)")
	// ErrAlreadyInitialized reports a prefix that belongs to a cluster.
	ErrAlreadyInitialized = errors.New("store prefix is already initialised (run `tailrace serve` to join, or choose another prefix)")
	// ErrPrefixNotEmpty reports a prefix that has objects but no identity object.
	ErrPrefixNotEmpty = errors.New("store prefix is not empty (choose an empty prefix)")
	// errIncomplete reports a prefix whose import or restore has not finished.
	errIncomplete = errors.New("store prefix holds an import or restore that has not finished " +
		"(wait for it or, if it was interrupted, run it again with another prefix)")
	// ErrAwaitingCutOver reports a prefix that `tailrace import --follow` will activate.
	ErrAwaitingCutOver = fmt.Errorf("the cut-over of `tailrace import --follow` is pending: %w", errIncomplete)
	// errUnknownVersion reports an identity object in another format.
	errUnknownVersion = errors.New("unknown format version (upgrade tailrace)")
)

// Identity is what all members of a cluster must agree on. Only PeerCA and the URLs and Generation of Log ever change.
type Identity struct {
	// ClusterID is random and never 0.
	ClusterID uint64 `json:"cluster_id,string"`
	// SegmentSize is the number of log positions that are pinned and retired together.
	SegmentSize uint64 `json:"segment_size"`
	// InitialSettings apply until the log changes them.
	InitialSettings command.Settings `json:"initial_settings,omitzero"`
	// PeerCA signs the certificates of peer links.
	PeerCA Authority `json:"peer_ca"`
	// IsSeeded is set if the cluster starts from the checkpoint of an import or a restore. Releases up to 0.2 ignore and omit it.
	// Its first segment then counts as retired without a marker, whose late PUT would truncate the prefix's next cluster.
	IsSeeded bool `json:"seeded,omitempty"`
	// Origin is set in the target of a move. Releases up to 0.3 ignore and omit it.
	Origin Origin `json:"moved_from,omitzero"`
	// Log is the zero value unless the log has buckets of its own.
	Log LogLayout `json:"log,omitzero"`
}

// GetFirstPosition returns the lowest position that can have an entry, or the seed's own.
func (i Identity) GetFirstPosition() uint64 {
	if i.IsSeeded {
		return i.SegmentSize
	}
	return 1
}

type identityObject struct {
	FormatVersion int `json:"format_version"`
	// IsIncomplete is the reservation of a release without ReservationKey.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// IsAwaited accompanies IsIncomplete.
	IsAwaited StartPolicy `json:"awaited,omitempty"`
	// LogOwnerURL is set in a LogMarker.
	LogOwnerURL string `json:"log_of,omitempty"`
	Identity
}

// NewIdentity generates the identity of a new cluster.
func NewIdentity(segmentSize uint64) (Identity, error) {
	authority, err := newAuthority()
	if err != nil {
		return Identity{}, err
	}
	identity := Identity{ClusterID: max(rand.Uint64(), 1), SegmentSize: segmentSize, InitialSettings: command.DefaultSettings(), PeerCA: authority}
	return identity, identity.validate()
}

func (i Identity) validate() error {
	if i.ClusterID == 0 {
		return errors.New("cluster ID is 0")
	}
	if i.SegmentSize < minSegmentSize || i.SegmentSize > maxSegmentSize {
		return fmt.Errorf("segment size %d is outside %d to %d", i.SegmentSize, minSegmentSize, maxSegmentSize)
	}
	if err := command.ValidateSettings(i.InitialSettings); err != nil {
		return err
	}
	_, err := i.PeerCA.parse()
	return cmp.Or(err, i.Log.validate())
}

// Initialize writes identity to an empty prefix. Of several concurrent calls
// exactly one succeeds.
func Initialize(ctx context.Context, store objectstore.Backend, identity Identity) error {
	if err := CheckVacant(ctx, store); err != nil {
		return err
	}
	body, err := identityObject{Identity: identity}.encode()
	if err != nil {
		return err
	}
	if err := createExclusive(ctx, store, IdentityKey, body, ErrAlreadyInitialized); err != nil {
		return err
	}
	// A loader may have reserved the prefix, and stored objects, since CheckVacant.
	return checkUnreserved(ctx, store)
}

func (o identityObject) encode() ([]byte, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	if o.FormatVersion = formatVersion; o.Log.IsSeparate() {
		o.FormatVersion = layoutFormatVersion
	}
	return json.MarshalIndent(o, "", "  ")
}

// createExclusive creates key, or returns errOccupied if it holds another body.
func createExclusive(ctx context.Context, store objectstore.Store, key string, body []byte, errOccupied error) error {
	if err := retry.CreateBounded(ctx, store, key, body); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	// The occupant may be an earlier attempt of this call, whose response was lost.
	stored, err := retry.GetBounded(ctx, store, key)
	if err == nil && !bytes.Equal(stored, body) {
		return errOccupied
	}
	return err
}

// CheckVacant returns nil if the prefix can take a new cluster. Any foreign
// object disqualifies it, because members delete objects under their prefix.
func CheckVacant(ctx context.Context, store objectstore.Backend) error {
	if err := checkNotNested(ctx, store); err != nil {
		return err
	}
	key, err := findForeignKey(ctx, store)
	if err != nil || key == "" {
		return err
	}
	if err := checkUnreserved(ctx, store); err != nil {
		return err
	}
	switch body, err := retry.GetBounded(ctx, store, IdentityKey); {
	case err == nil:
		if _, err := decodeIdentity(body); errors.Is(err, errIncomplete) || errors.Is(err, errIsLogStore) {
			return err
		}
		return ErrAlreadyInitialized
	case errors.Is(err, objectstore.ErrNotFound):
		return fmt.Errorf("%w: found %q", ErrPrefixNotEmpty, key)
	default:
		return err
	}
}

// findForeignKey returns the first key that is neither among ownKeys nor that of a self-test, or "".
func findForeignKey(ctx context.Context, store objectstore.Store, ownKeys ...string) (string, error) {
	const pageLength = 100
	for afterKey := ""; ; {
		var objects []objectstore.ObjectInfo
		if err := retry.DoBounded(ctx, func(ctx context.Context) (err error) {
			objects, err = store.ListAfter(ctx, "", afterKey, pageLength)
			return err
		}); err != nil {
			return "", err
		}
		for _, object := range objects {
			// A console's "create folder" stores an object at the prefix itself.
			if afterKey = object.Key; object.Key != "" && !objectstore.IsSelfTestKey(object.Key) && !slices.Contains(ownKeys, object.Key) {
				return object.Key, nil
			}
		}
		if len(objects) < pageLength {
			return "", nil
		}
	}
}

// Load reads the identity, retrying transient errors for a few seconds before
// it returns objectstore.ErrUnavailable.
func Load(ctx context.Context, store objectstore.Store) (Identity, error) {
	body, err := retry.GetBounded(ctx, store, IdentityKey)
	if errors.Is(err, objectstore.ErrNotFound) {
		if err := checkUnreserved(ctx, store); err != nil {
			return Identity{}, err
		}
		// An activation may have ended the reservation between the two reads.
		body, err = retry.GetBounded(ctx, store, IdentityKey)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return Identity{}, fmt.Errorf("%w: %w", ErrNotInitialized, err)
	}
	if err != nil {
		return Identity{}, err
	}
	identity, err := decodeIdentity(body)
	if err != nil {
		return Identity{}, fmt.Errorf("%s: %w", IdentityKey, err)
	}
	return identity, nil
}

func decodeIdentity(body []byte) (Identity, error) {
	var object identityObject
	err := json.Unmarshal(body, &object)
	// Unmarshal skips a field of another type, so the version is known even then.
	if object.FormatVersion != formatVersion && object.FormatVersion != layoutFormatVersion && (err == nil || object.FormatVersion != 0) {
		return Identity{}, fmt.Errorf("%w: found %d, expected %d or %d", errUnknownVersion, object.FormatVersion, formatVersion, layoutFormatVersion)
	}
	if err != nil {
		return Identity{}, err
	}
	if object.LogOwnerURL != "" {
		return Identity{}, fmt.Errorf("%w, whose --store is %q", errIsLogStore, object.LogOwnerURL)
	}
	if object.Log.IsSeparate() != (object.FormatVersion == layoutFormatVersion) {
		return Identity{}, fmt.Errorf("%w: version %d has a log layout, and no other has", errUnknownVersion, layoutFormatVersion)
	}
	if object.IsIncomplete {
		return Identity{}, object.IsAwaited.getError()
	}
	object.InitialSettings = cmp.Or(object.InitialSettings, command.FallbackSettings())
	return object.Identity, object.validate()
}
