package backfill

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// partialFile is a blob file with holes. Its invariants are:
//
//   - Only bytes that match a checksum of the checkpoint are written to it.
//   - A part counts as local only after this process has written or verified it. Nothing
//     else records progress within a file, so a crash cannot make a hole look filled.
type partialFile struct {
	fs     vfs.FS
	path   string
	stored checkpoint.File
	table  checkpoint.UnitTable
	// indexOffset starts the end of the file, which is always local.
	indexOffset             int64
	localUnits, localChunks bitSet

	// removalMutex is held for writing to set isForgotten, so that no write creates the file again.
	removalMutex sync.RWMutex
	isForgotten  atomic.Bool

	// unallocatedBytes is the size of the holes, as the file system reports it. It only falls, and totalUnallocatedBytes with it.
	unallocatedBytes      atomic.Int64
	totalUnallocatedBytes *atomic.Int64

	// Download.mutex guards these.
	isChunkStarted      []bool
	remainingChunkCount int
}

type bitSet []atomic.Uint64

func newBitSet(count int) bitSet { return make(bitSet, (count+63)/64) }

func (s bitSet) add(index int64) { s[index/64].Or(1 << (index % 64)) }

func (s bitSet) contains(index int64) bool { return s[index/64].Load()&(1<<(index%64)) != 0 }

// newPartialFile writes the index of table to the file at path, which gives the file its size.
func newPartialFile(fs vfs.FS, path string, stored checkpoint.File, table checkpoint.UnitTable, totalUnallocatedBytes *atomic.Int64) (*partialFile, error) {
	chunkCount := len(stored.Checksums)
	f := &partialFile{
		fs: fs, path: path, stored: stored, table: table, indexOffset: stored.Size - int64(len(table.Index)),
		localUnits: newBitSet(table.CountUnits()), localChunks: newBitSet(chunkCount),
		isChunkStarted: make([]bool, chunkCount), remainingChunkCount: chunkCount, totalUnallocatedBytes: totalUnallocatedBytes,
	}
	f.unallocatedBytes.Store(stored.Size)
	totalUnallocatedBytes.Add(stored.Size)
	f.table.Index = nil
	return f, f.writeAt(table.Index, f.indexOffset)
}

func (f *partialFile) isLocal(start, end int64) bool {
	unitSize, chunkSize := f.table.UnitSize, f.stored.ChunkSize
	for start < min(end, f.indexOffset) {
		switch {
		case f.localChunks.contains(start / chunkSize):
			start += chunkSize - start%chunkSize
		case f.localUnits.contains(start / unitSize):
			start += unitSize - start%unitSize
		default:
			return false
		}
	}
	return true
}

// access opens the file for one operation, because a database can have more files than the process has descriptors.
func (f *partialFile) access(operation func(vfs.File) error) error {
	f.removalMutex.RLock()
	defer f.removalMutex.RUnlock()
	if f.isForgotten.Load() {
		return nil
	}
	file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	return errors.Join(operation(file), file.Close())
}

func (f *partialFile) forget() {
	f.removalMutex.Lock()
	defer f.removalMutex.Unlock()
	f.isForgotten.Store(true)
	f.releaseSpace()
}

// releaseSpace follows the last write. A file system that compresses never allocates the file's size.
func (f *partialFile) releaseSpace() { f.lowerUnallocatedBytes(0) }

func (f *partialFile) lowerUnallocatedBytes(byteCount int64) {
	for previous := f.unallocatedBytes.Load(); byteCount < previous; previous = f.unallocatedBytes.Load() {
		if f.unallocatedBytes.CompareAndSwap(previous, byteCount) {
			f.totalUnallocatedBytes.Add(byteCount - previous)
		}
	}
}

// getAllocatedBytes returns the size of a file in memory, which has no holes.
func getAllocatedBytes(info vfs.FileInfo) int64 {
	const statBlockBytes = 512
	if stat, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return stat.Blocks * statBlockBytes
	}
	return info.Size()
}

func (f *partialFile) writeAt(content []byte, offset int64) error {
	return f.access(func(file vfs.File) error {
		if _, err := file.WriteAt(content, offset); err != nil {
			return err
		}
		info, err := file.Stat()
		if err == nil {
			f.lowerUnallocatedBytes(max(f.stored.Size-getAllocatedBytes(info), 0))
		}
		return err
	})
}

func (f *partialFile) readAt(buffer []byte, offset int64) error {
	return f.access(func(file vfs.File) error {
		if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
			return err
		}
		return nil
	})
}

func (f *partialFile) matchesUnits(content []byte, offset int64) bool {
	return f.table.MatchesUnits(int(offset/f.table.UnitSize), content)
}

// storeUnits takes verified content.
func (f *partialFile) storeUnits(content []byte, offset int64) error {
	err := f.writeAt(content, offset)
	if err == nil {
		f.markUnitsLocal(offset, offset+int64(len(content)))
	}
	return err
}

func (f *partialFile) markUnitsLocal(start, end int64) {
	for ; start < end && !f.isForgotten.Load(); start += f.table.UnitSize {
		f.localUnits.add(start / f.table.UnitSize)
	}
}

// hasChunkOnDisk reports whether an earlier process has written chunk index.
func (f *partialFile) hasChunkOnDisk(index int) bool {
	const sampleBytes = 64
	offset, size := int64(index)*f.stored.ChunkSize, f.stored.GetChunk(index).Size
	// Most chunks are holes, which a sample shows at less cost.
	var sample [sampleBytes]byte
	if size >= 2*sampleBytes && (f.readAt(sample[:], offset+size/2) != nil || sample == [sampleBytes]byte{}) {
		return false
	}
	content := make([]byte, size)
	return f.readAt(content, offset) == nil && xxhash.Sum64(content) == f.stored.Checksums[index]
}
