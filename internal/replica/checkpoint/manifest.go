package checkpoint

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	manifestVersion = 1
	// taggedManifestVersion is that of a manifest in which a file has a KeyTag.
	taggedManifestVersion = 2
	maximumChunkSize      = 64 << 20
)

// fileNamePattern keeps a manifest from naming a path outside the directory.
var fileNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// Manifest lists the files of one checkpoint.
type Manifest struct {
	ClusterID uint64 `json:"cluster_id"`
	ID        uint64 `json:"id"`
	Position  uint64 `json:"position"`
	Hash      uint64 `json:"hash"`
	Files     []File `json:"files"`
	// EntryChecksum is that of the log entry at Position, or 0 if it is unknown.
	EntryChecksum uint32 `json:"entry_checksum,omitempty"`
	// MaxRevision and MaxDate, in Unix milliseconds, are the author's just after the snapshot, or 0 if they are unknown.
	MaxRevision int64 `json:"max_revision,omitempty"`
	MaxDate     int64 `json:"max_date,omitempty"`
	// HostDate is the author's wall-clock time at that moment if MaxDate is far behind it, or else 0.
	HostDate int64 `json:"host_date,omitempty"`
}

// File is a database file, stored as one object for each chunk.
type File struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// OwnerID is the checkpoint that uploaded the chunks.
	OwnerID   uint64 `json:"owner_id"`
	ChunkSize int64  `json:"chunk_size"`
	// Checksums holds the XXH64 of each chunk.
	Checksums []uint64 `json:"checksums"`
	// KeyTag precedes Name in the keys of the chunks. Only a seed sets it, from feature version 4.
	KeyTag string `json:"key_tag,omitempty"`
}

type manifestEnvelope struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint64          `json:"checksum"`
	Manifest      json.RawMessage `json:"manifest"`
}

// GetSize returns the total size of the files.
func (m Manifest) GetSize() (size int64) {
	for _, file := range m.Files {
		size += file.Size
	}
	return size
}

// GetProvenPosition returns the position up to which the log is committed if the checkpoint
// is verified. A later entry has published it, unless it is a seed.
func (m Manifest) GetProvenPosition() uint64 {
	if m.ID > SeedID || m.EntryChecksum != 0 {
		return m.Position + 1
	}
	return m.Position
}

// ClassifyOpenError wraps err, from opening the downloaded files, in ErrDamaged if their content caused it.
func (m Manifest) ClassifyOpenError(err error) error {
	if m.ID != 0 && mvcc.IsDamagedContent(err) {
		return fmt.Errorf("%w: checkpoint %d does not open: %w", ErrDamaged, m.ID, err)
	}
	return fmt.Errorf("open checkpoint %d: %w", m.ID, err)
}

// CheckState returns ErrDamaged unless the restored files have the manifest's
// position and hash. The zero manifest stands for an empty state.
func (m Manifest) CheckState(position, hash uint64) error {
	if m.ID != 0 && (position != m.Position || hash != m.Hash) {
		return fmt.Errorf("%w: its state has position %d and hash %x, its manifest %d and %x", ErrDamaged, position, hash, m.Position, m.Hash)
	}
	return nil
}

// Chunk is one object of a checkpoint.
type Chunk struct {
	Key  string
	Size int64
}

// ListChunks returns the objects that hold the files.
func (m Manifest) ListChunks() (chunks []Chunk) {
	for _, file := range m.Files {
		for index := range file.countChunks() {
			_, length := file.getChunkBounds(index)
			chunks = append(chunks, Chunk{file.formatChunkKey(index), length})
		}
	}
	return chunks
}

// IsImmutable reports whether an open database never changes the file.
func (f File) IsImmutable() bool { return isImmutable(f.Name) }

func (f File) countChunks() int {
	if f.Size == 0 {
		return 0
	}
	return int((f.Size-1)/f.ChunkSize + 1)
}

func (f File) getChunkBounds(index int) (offset, length int64) {
	offset = int64(index) * f.ChunkSize
	return offset, min(f.ChunkSize, f.Size-offset)
}

func (m Manifest) getFormatVersion() int {
	if slices.ContainsFunc(m.Files, func(file File) bool { return file.KeyTag != "" }) {
		return taggedManifestVersion
	}
	return manifestVersion
}

func encodeManifest(manifest Manifest) ([]byte, error) {
	body, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	return json.Marshal(manifestEnvelope{FormatVersion: manifest.getFormatVersion(), Checksum: xxhash.Sum64(body), Manifest: body})
}

func decodeManifest(object []byte) (Manifest, error) {
	var envelope manifestEnvelope
	if err := json.Unmarshal(object, &envelope); err != nil {
		return Manifest{}, err
	}
	if envelope.FormatVersion != manifestVersion && envelope.FormatVersion != taggedManifestVersion {
		return Manifest{}, fmt.Errorf("unknown format version %d", envelope.FormatVersion)
	}
	if checksum := xxhash.Sum64(envelope.Manifest); checksum != envelope.Checksum {
		return Manifest{}, fmt.Errorf("checksum is %d, expected %d", checksum, envelope.Checksum)
	}
	var manifest Manifest
	if err := json.Unmarshal(envelope.Manifest, &manifest); err != nil {
		return Manifest{}, err
	}
	if expected := manifest.getFormatVersion(); envelope.FormatVersion != expected {
		return Manifest{}, fmt.Errorf("unknown format version %d for these files, expected %d", envelope.FormatVersion, expected)
	}
	return manifest, manifest.validate()
}

func (m Manifest) validate() error {
	previousName := ""
	for _, file := range m.Files {
		switch {
		case !fileNamePattern.MatchString(file.Name) || file.Name <= previousName:
			return fmt.Errorf("file name %q is invalid or out of order", file.Name)
		case !fileNamePattern.MatchString(file.KeyTag + file.Name):
			return fmt.Errorf("file %s has the invalid key_tag %q", file.Name, file.KeyTag)
		case file.OwnerID == 0 || file.OwnerID > m.ID:
			return fmt.Errorf("file %s has owner_id %d in checkpoint %d", file.Name, file.OwnerID, m.ID)
		case file.Size < 0 || file.ChunkSize < 1 || file.ChunkSize > maximumChunkSize || len(file.Checksums) != file.countChunks():
			return fmt.Errorf("file %s has size %d, chunk_size %d and %d checksums", file.Name, file.Size, file.ChunkSize, len(file.Checksums))
		}
		previousName = file.Name
	}
	return nil
}
