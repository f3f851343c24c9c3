package datadir

import (
	"errors"
	"fmt"
	"os"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const ownerFormatVersion = 1

// ownerRecord names the cluster of a data directory. It holds the part of
// cluster.json that a rebuild needs after that object is lost.
type ownerRecord struct {
	FormatVersion   int              `json:"format_version"`
	ClusterID       uint64           `json:"cluster_id,string"`
	InitialSettings command.Settings `json:"initial_settings,omitzero"`
	// MovedToURL is the cluster's prefix, if that is the target of a move.
	MovedToURL string `json:"moved_to,omitempty"`
	// MoveID accompanies MovedToURL. Releases up to 0.4 ignore and omit it.
	MoveID uint64 `json:"move_id,string,omitempty"`
}

// loadOwner returns the zero value if the directory has no record, as one of release 0.1.
func (d *Directory) loadOwner() (owner ownerRecord, err error) {
	switch err := d.readJSON(ownerName, &owner); {
	case errors.Is(err, os.ErrNotExist), errors.Is(err, errMalformed), err == nil && owner.FormatVersion == 0:
		return ownerRecord{}, nil
	case err == nil && owner.FormatVersion != ownerFormatVersion:
		return ownerRecord{}, fmt.Errorf("%s has format version %d, expected %d", d.GetPath(ownerName), owner.FormatVersion, ownerFormatVersion)
	default:
		return owner, err
	}
}

// CheckOwner keeps a restore from replacing another cluster's database, even one that does not open.
func (d *Directory) CheckOwner(identity cluster.Identity) error {
	owner, err := d.loadOwner()
	if err != nil || owner.ClusterID == 0 || owner.ClusterID == identity.ClusterID || !d.Contains(StateName) && !d.Contains(ReplacedName) {
		return err
	}
	// Unlike the record, the applied entries have checksums, which include the cluster ID.
	if d.readLastPositionOf(owner.ClusterID) == 0 && d.readLastPositionOf(identity.ClusterID) != 0 {
		return nil
	}
	return fmt.Errorf("%w: it has cluster ID %x, and %s has %x. If the old cluster's prefix is lost, %s",
		state.ErrWrongCluster, owner.ClusterID, cluster.IdentityKey, identity.ClusterID, formatRebuildAdvice(d.path, d.ReadStoredPosition()))
}

// IsOfOtherIncarnation reports whether the directory is known to have last followed the cluster of identity before or after another move.
func (d *Directory) IsOfOtherIncarnation(identity cluster.Identity) bool {
	owner, _ := d.loadOwner() // The zero value names no cluster.
	if owner.MoveID == 0 && owner.MovedToURL != "" {
		return owner.ClusterID == identity.ClusterID && owner.MovedToURL != identity.Origin.TargetURL
	}
	return owner.ClusterID == identity.ClusterID && owner.MoveID != identity.Origin.MoveID
}

// readLastPositionOf returns the last position that the directory has applied, or 0 if its files do not tell.
func (d *Directory) readLastPositionOf(clusterID uint64) uint64 {
	applied, _ := loadAppliedEntries(d.fs, d.GetPath(appliedName), clusterID) // An unreadable file counts as empty.
	return applied.GetLastPosition()
}

// HasOwner is false for a directory that only release 0.1 has used.
func (d *Directory) HasOwner() bool { return d.Contains(ownerName) }

// SaveOwner records that the directory belongs to the cluster of identity.
func (d *Directory) SaveOwner(identity cluster.Identity) error {
	owner := ownerRecord{ownerFormatVersion, identity.ClusterID, identity.InitialSettings, identity.Origin.TargetURL, identity.Origin.MoveID}
	if stored, err := d.loadOwner(); err != nil || stored == owner {
		return err
	}
	return d.writeJSON(ownerName, owner)
}
