package datadir

import (
	"encoding/json"
	"errors"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/state/catalog"
)

// hashesName is inside the state's directory, so that a restore deletes the
// hashes together with the state that computed them.
const hashesName = "checkpoint-hashes.json"

const hashesFormatVersion = 1

type hashesFile struct {
	FormatVersion int               `json:"format_version"`
	ByPosition    map[uint64]uint64 `json:"hashes"`
}

// CheckpointHashes keeps across restarts the hashes that this member computed at
// the positions of verified checkpoints. Without them, a collector that never
// runs for two checkpoints in a row would delete nothing. A lost or damaged file
// only delays deletion, so it is not synced, and one of another version is not used.
type CheckpointHashes struct {
	fs         vfs.FS
	path       string
	byPosition map[uint64]uint64
}

// LoadCheckpointHashes returns the hashes that the state has saved, if any.
func (d *Directory) LoadCheckpointHashes() *CheckpointHashes {
	h := &CheckpointHashes{fs: d.fs, path: d.fs.PathJoin(d.GetPath(StateName), hashesName)}
	if file, err := h.fs.Open(h.path); err == nil {
		var stored hashesFile
		if errors.Join(json.NewDecoder(file).Decode(&stored), file.Close()) == nil && stored.FormatVersion == hashesFormatVersion {
			h.byPosition = stored.ByPosition
		}
	}
	return h
}

// IsComputed reports whether this member computed the hash of verified.
func (h *CheckpointHashes) IsComputed(verified catalog.Checkpoint) bool {
	hash, isKnown := h.byPosition[verified.Position]
	return isKnown && hash == verified.Hash
}

// UpdateFrom keeps the hashes for the checkpoints in current. Those of getHash take precedence.
func (h *CheckpointHashes) UpdateFrom(current catalog.Catalog, getHash func(position uint64) (hash uint64, isKnown bool)) error {
	updated := map[uint64]uint64{}
	for _, verified := range current.Verified {
		hash, isKnown := getHash(verified.Position)
		if !isKnown {
			hash, isKnown = h.byPosition[verified.Position]
		}
		if isKnown {
			updated[verified.Position] = hash
		}
	}
	if maps.Equal(updated, h.byPosition) {
		return nil
	}
	h.byPosition = updated
	file, err := h.fs.Create(h.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(hashesFile{hashesFormatVersion, updated}), file.Close())
}
