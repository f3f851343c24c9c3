package datadir

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// AppliedSlotCount covers 45 minutes of a log at the reference load, in 2 MiB.
	AppliedSlotCount = 1 << 17
	// A slot holds a position, the entry's checksum and the slot's own checksum.
	appliedSlotBytes     = 16
	appliedFormatVersion = 1
)

// AppliedEntries remembers the checksums of the entries that this data directory
// has applied, so that a member can tell a changed log from a fault of its own.
//
// The file is a ring of slots, indexed by position. It is not synced, and a slot
// that is torn, or of another cluster or format version, counts as empty. Damage to
// the file thus removes evidence, and never creates any.
type AppliedEntries struct {
	fs        vfs.FS
	path      string
	clusterID uint64

	mutex        sync.Mutex
	slots        []byte
	lastPosition uint64
	// The positions from firstUnsaved through lastUnsaved are not in the file yet. 0 means none.
	firstUnsaved, lastUnsaved uint64

	// file belongs to the task that calls Save.
	file vfs.File
}

// LoadAppliedEntries returns a usable result even with an error.
func (d *Directory) LoadAppliedEntries(clusterID uint64) (*AppliedEntries, error) {
	return loadAppliedEntries(d.fs, d.GetPath(appliedName), clusterID)
}

// Path returns the path of the file.
func (a *AppliedEntries) Path() string { return a.path }

func loadAppliedEntries(fs vfs.FS, path string, clusterID uint64) (*AppliedEntries, error) {
	a := &AppliedEntries{fs: fs, path: path, clusterID: clusterID}
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return a, nil
	} else if err != nil {
		return a, err
	}
	a.slots, err = io.ReadAll(io.LimitReader(file, AppliedSlotCount*appliedSlotBytes))
	for slot := range slices.Chunk(a.slots, appliedSlotBytes) {
		if position, _, isValid := a.decodeSlot(slot); isValid {
			a.lastPosition = max(a.lastPosition, position)
		}
	}
	return a, errors.Join(err, file.Close())
}

func getSlotOffset(position uint64) int { return int(position%AppliedSlotCount) * appliedSlotBytes }

func (a *AppliedEntries) computeSlotChecksum(slot []byte) uint32 {
	var digest xxhash.Digest
	digest.ResetWithSeed(a.clusterID + appliedFormatVersion)
	_, _ = digest.Write(slot[:12]) // Write never fails.
	return uint32(digest.Sum64())
}

func (a *AppliedEntries) decodeSlot(slot []byte) (position uint64, checksum uint32, isValid bool) {
	if len(slot) < appliedSlotBytes {
		return 0, 0, false
	}
	position = binary.BigEndian.Uint64(slot)
	return position, binary.BigEndian.Uint32(slot[8:]), position != 0 && binary.BigEndian.Uint32(slot[12:]) == a.computeSlotChecksum(slot)
}

// GetLastPosition returns the highest remembered position, or 0.
func (a *AppliedEntries) GetLastPosition() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.lastPosition
}

// GetChecksum returns the checksum of the entry at position, if it is remembered.
func (a *AppliedEntries) GetChecksum(position uint64) (checksum uint32, isKnown bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	storedPosition, checksum, isValid := a.decodeSlot(a.slots[min(getSlotOffset(position), len(a.slots)):])
	return checksum, isValid && storedPosition == position
}

// IsReplacedBy reports whether another entry is remembered for the position of entry.
func (a *AppliedEntries) IsReplacedBy(entry logformat.Entry) bool {
	checksum, isKnown := a.GetChecksum(entry.Position)
	return isKnown && checksum != entry.Checksum
}

// Add remembers entry, unless a replay is so far behind that its slot has a later one.
func (a *AppliedEntries) Add(entry logformat.Entry) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if entry.Position+AppliedSlotCount <= a.lastPosition {
		return
	}
	offset := getSlotOffset(entry.Position)
	a.slots = append(a.slots, make([]byte, max(offset+appliedSlotBytes-len(a.slots), 0))...)
	slot := a.slots[offset:]
	binary.BigEndian.PutUint64(slot, entry.Position)
	binary.BigEndian.PutUint32(slot[8:], entry.Checksum)
	binary.BigEndian.PutUint32(slot[12:], a.computeSlotChecksum(slot))
	if a.firstUnsaved == 0 {
		a.firstUnsaved = entry.Position
	}
	a.lastUnsaved, a.lastPosition = entry.Position, max(a.lastPosition, entry.Position)
}

// AddRestored remembers the last entry of a restored checkpoint, so that a checksum can confirm
// a database that has applied nothing since. It must not run beside Save.
func (a *AppliedEntries) AddRestored(position uint64, checksum uint32) error {
	if _, isKnown := a.GetChecksum(position); isKnown || checksum == 0 {
		return nil
	}
	a.Add(logformat.Entry{Position: position, Checksum: checksum})
	return a.Save()
}

// takeUnsaved returns a copy of the first unsaved slots that are adjacent in the file.
func (a *AppliedEntries) takeUnsaved() (offset int, slots []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.firstUnsaved == 0 {
		return 0, nil
	}
	first := a.firstUnsaved
	last := min(a.lastUnsaved, first|(AppliedSlotCount-1))
	if a.firstUnsaved = last + 1; last == a.lastUnsaved {
		a.firstUnsaved = 0
	}
	return getSlotOffset(first), slices.Clone(a.slots[getSlotOffset(first) : getSlotOffset(last)+appliedSlotBytes])
}

// Save writes the unsaved slots to the file.
func (a *AppliedEntries) Save() error {
	for offset, slots := a.takeUnsaved(); len(slots) > 0; offset, slots = a.takeUnsaved() {
		if a.file == nil {
			file, err := a.fs.OpenReadWrite(a.path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			a.file = file
		}
		if _, err := a.file.WriteAt(slots, int64(offset)); err != nil {
			return err
		}
	}
	return nil
}

// Close saves the slots and closes the file.
func (a *AppliedEntries) Close() error {
	err := a.Save()
	if a.file != nil {
		err = errors.Join(err, a.file.Close())
	}
	return err
}
