package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
)

// ErrMalformedIdentity reports an identity object that is not valid JSON, which may be damage in transit.
var ErrMalformedIdentity = errors.New("cannot be decoded")

// Incarnation is one use of a prefix, from the creation of its identity object to the deletion.
// A cluster that moves away and back has the same ClusterID and URL as before, but another MoveID.
// rotate-keys and log-stores leave it unchanged.
type Incarnation struct {
	ClusterID uint64
	// MoveID is that of the Origin, or 0 if no move has created the prefix.
	MoveID uint64
}

// GetIncarnation returns the use of the prefix from which the identity was read.
func (i Identity) GetIncarnation() Incarnation { return Incarnation{i.ClusterID, i.Origin.MoveID} }

// CheckObject returns nil if body, the content of IdentityKey, is the identity of this incarnation.
// The text of its error completes a sentence that starts with that key.
func (i Incarnation) CheckObject(body []byte) error {
	var stored struct {
		ClusterID    uint64 `json:"cluster_id,string"`
		IsIncomplete bool   `json:"incomplete"`
		LogOwnerURL  string `json:"log_of"`
		Origin       Origin `json:"moved_from"`
	}
	switch err := json.Unmarshal(body, &stored); {
	case err != nil:
		return fmt.Errorf("%w (%w)", ErrMalformedIdentity, err)
	case stored.ClusterID != i.ClusterID:
		return fmt.Errorf("names cluster %x instead of %x, so the prefix was initialised again", stored.ClusterID, i.ClusterID)
	case stored.LogOwnerURL != "":
		return fmt.Errorf("marks a log store of %q, so the prefix was emptied and used again", stored.LogOwnerURL)
	case stored.IsIncomplete:
		return errors.New("reserves the prefix for an import or a restore, so the prefix was emptied and used again")
	case stored.Origin.MoveID != i.MoveID:
		return fmt.Errorf("names move %x instead of %x, so the prefix was emptied and the cluster has moved back into it", stored.Origin.MoveID, i.MoveID)
	}
	return nil
}
