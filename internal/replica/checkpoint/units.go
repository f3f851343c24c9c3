package checkpoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A unit table is an ordinary file of its checkpoint, so a release that does not know
// it still downloads, checks and collects it. Its fields are little-endian:
//
//	version u32, unit size u32, file size u64, index offset u64, a u32 for each unit, the index
const (
	unitTableSuffix      = ".units"
	unitTableVersion     = 1
	unitTableHeaderBytes = 24
	unitChecksumBytes    = 4
	// maxUnitSize is a page, and about one compressed block of values.
	maxUnitSize = 4 << 10
	minUnitSize = 64
)

// ErrUnknownUnitTable reports a unit table of a later release. Its blob file must be downloaded whole.
var ErrUnknownUnitTable = errors.New("unit table has an unknown format version")

// UnitTable lets a member read parts of one blob file before it has all chunks.
type UnitTable struct {
	// UnitSize is the length of each unit but the last, which ends at FileSize.
	UnitSize, FileSize int64
	// Index is a copy of the end of the file, which locates its blocks.
	Index []byte
	// checksums holds the low half of each unit's XXH64.
	checksums []byte
}

// IsUnitTable reports whether the file called name is a unit table.
func IsUnitTable(name string) bool { return strings.HasSuffix(name, unitTableSuffix) }

// FormatUnitTableName returns a name that depends on the content of f, so
// that a table cannot be taken for that of another database's file with the same name.
func (f File) FormatUnitTableName() string {
	content := binary.LittleEndian.AppendUint64(nil, uint64(f.ChunkSize))
	for _, checksum := range f.Checksums {
		content = binary.LittleEndian.AppendUint64(content, checksum)
	}
	return fmt.Sprintf("%s.%016x%s", f.Name, xxhash.Sum64(content), unitTableSuffix)
}

// FindUnitTable returns the file that holds the unit table of file. Releases up to 0.3 write none.
func (m Manifest) FindUnitTable(file File) (table File, isFound bool) {
	index, isFound := slices.BinarySearchFunc(m.Files, file.FormatUnitTableName(), func(candidate File, name string) int { return cmp.Compare(candidate.Name, name) })
	if !isFound {
		return File{}, false
	}
	return m.Files[index], true
}

func newUnitTable(file File) UnitTable {
	const minUnitsPerChunk = 16
	return UnitTable{UnitSize: min(max(file.ChunkSize/minUnitsPerChunk, minUnitSize), maxUnitSize), FileSize: file.Size}
}

// CountUnits returns the number of units of the file.
func (t UnitTable) CountUnits() int { return int((t.FileSize + t.UnitSize - 1) / t.UnitSize) }

// appendUnits adds the checksums of the next units. Only the file's last unit may be short.
func (t *UnitTable) appendUnits(content []byte) {
	for unit := range slices.Chunk(content, int(t.UnitSize)) {
		t.checksums = binary.LittleEndian.AppendUint32(t.checksums, uint32(xxhash.Sum64(unit)))
	}
}

// MatchesUnits reports whether content is that of whole units, from firstUnit on.
func (t UnitTable) MatchesUnits(firstUnit int, content []byte) bool {
	checksums := t.checksums[firstUnit*unitChecksumBytes:]
	for unit := range slices.Chunk(content, int(t.UnitSize)) {
		if len(checksums) == 0 || binary.LittleEndian.Uint32(checksums) != uint32(xxhash.Sum64(unit)) {
			return false
		}
		checksums = checksums[unitChecksumBytes:]
	}
	return true
}

func (t UnitTable) encode() []byte {
	header := binary.LittleEndian.AppendUint32(nil, unitTableVersion)
	header = binary.LittleEndian.AppendUint32(header, uint32(t.UnitSize))
	header = binary.LittleEndian.AppendUint64(header, uint64(t.FileSize))
	header = binary.LittleEndian.AppendUint64(header, uint64(t.FileSize)-uint64(len(t.Index)))
	return slices.Concat(header, t.checksums, t.Index)
}

// DecodeUnitTable checks content against stored, the result of FindUnitTable for file. It returns ErrUnknownUnitTable or ErrDamaged.
func DecodeUnitTable(file, stored File, content []byte) (UnitTable, error) {
	if int64(len(content)) != stored.Size {
		return UnitTable{}, fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, stored.Name, len(content), stored.Size)
	}
	for index, checksum := range stored.Checksums {
		if offset, length := stored.getChunkBounds(index); xxhash.Sum64(content[offset:offset+length]) != checksum {
			return UnitTable{}, fmt.Errorf("%w: chunk %d of %s does not match its checksum", ErrDamaged, index, stored.Name)
		}
	}
	table, err := decodeUnitTable(content, file.Size)
	if err != nil && !errors.Is(err, ErrUnknownUnitTable) {
		return UnitTable{}, fmt.Errorf("%w: %s: %w", ErrDamaged, stored.Name, err)
	}
	return table, err
}

func decodeUnitTable(content []byte, expectedFileSize int64) (UnitTable, error) {
	if len(content) < unitTableHeaderBytes {
		return UnitTable{}, fmt.Errorf("unit table has %d bytes, expected at least %d", len(content), unitTableHeaderBytes)
	}
	if version := binary.LittleEndian.Uint32(content); version != unitTableVersion {
		return UnitTable{}, fmt.Errorf("%w: %d", ErrUnknownUnitTable, version)
	}
	table := UnitTable{UnitSize: int64(binary.LittleEndian.Uint32(content[4:])), FileSize: int64(binary.LittleEndian.Uint64(content[8:]))}
	indexOffset, body := binary.LittleEndian.Uint64(content[16:]), content[unitTableHeaderBytes:]
	if table.UnitSize < minUnitSize || table.FileSize != expectedFileSize || indexOffset > uint64(table.FileSize) ||
		int64(len(body)) != int64(table.CountUnits())*unitChecksumBytes+table.FileSize-int64(indexOffset) {
		return UnitTable{}, fmt.Errorf("unit table of %d bytes has unit size %d, index offset %d and file size %d, expected file size %d",
			len(content), table.UnitSize, indexOffset, table.FileSize, expectedFileSize)
	}
	checksumBytes := table.CountUnits() * unitChecksumBytes
	// The copy lets a caller free the index.
	table.checksums, table.Index = slices.Clone(body[:checksumBytes]), body[checksumBytes:]
	return table, nil
}
