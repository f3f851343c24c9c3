package mvcc

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	blockIDBits = 20
	valueIDBits = 12
	// removedBlock marks a block of which a rewrite has kept no value.
	removedBlock = math.MaxUint32
)

// valueLocation packs Pebble's handle of a value in a blob file: the IDs of the
// file, the block and the value. Zero stands for an unknown or inline value.
type valueLocation uint64

func getValueLocation(value pebble.LazyValue) valueLocation {
	if value.Fetcher == nil || value.Fetcher.BlobFileID == 0 || value.Fetcher.BlobFileID > math.MaxUint32 {
		return 0
	}
	handle := blob.DecodeHandleSuffix(value.ValueOrHandle)
	if handle.BlockID >= 1<<blockIDBits || handle.ValueID >= 1<<valueIDBits {
		return 0
	}
	return (valueLocation(value.Fetcher.BlobFileID)<<blockIDBits|valueLocation(handle.BlockID))<<valueIDBits | valueLocation(handle.ValueID)
}

func (l valueLocation) decode() (fileID uint64, blockID, valueID int) {
	return uint64(l >> (blockIDBits + valueIDBits)), int(l >> valueIDBits & (1<<blockIDBits - 1)), int(l & (1<<valueIDBits - 1))
}

// blobIndex is the decoded index block of a blob file.
type blobIndex struct {
	// boundaries holds the offset of each block, and the end of the last.
	boundaries []uint64
	// remappings is empty unless the file is a rewrite. It maps each original
	// block to a block (low half) and to its first value there (high half).
	remappings []uint64
}

// readBlobIndex decodes the index itself, because Pebble exports no decoder.
// It is a columnar block whose custom header is the number of remappings.
func readBlobIndex(readable objstorage.Readable) (blobIndex, error) {
	const customHeaderSize = 4
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return blobIndex{}, err
	}
	data, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return blobIndex{}, err
	}
	defer data.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(data.BlockData(), customHeaderSize)
	copyColumn := func(column, rowCount int) []uint64 {
		encoded := colblk.DecodeColumn(&decoder, column, rowCount, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
		decoded := make([]uint64, rowCount)
		for row := range decoded {
			decoded[row] = encoded.At(row)
		}
		return decoded
	}
	return blobIndex{
		remappings: copyColumn(0, int(binary.LittleEndian.Uint32(data.BlockData()))),
		boundaries: copyColumn(1, decoder.Rows()+1),
	}, nil
}

func (x *blobIndex) getBlockCount() int { return len(x.boundaries) - 1 }

// findValue returns the block and the row of a value, or false if a rewrite has
// dropped it. The row may also be empty or past the block's end for that reason.
func (x *blobIndex) findValue(blockID, valueID int) (blockIndex, row int, found bool) {
	if len(x.remappings) == 0 {
		return blockID, valueID, blockID < x.getBlockCount()
	}
	if blockID >= len(x.remappings) || x.remappings[blockID] == removedBlock {
		return 0, 0, false
	}
	blockIndex, row = int(uint32(x.remappings[blockID])), int(x.remappings[blockID]>>32)+valueID
	for _, next := range x.remappings[blockID+1:] {
		if next != removedBlock {
			return blockIndex, row, int(uint32(next)) != blockIndex || row < int(next>>32)
		}
	}
	return blockIndex, row, true
}

// blobFile is an open physical blob file.
type blobFile struct {
	path, name string
	index      blobIndex
	// mutex is held for writing to close file, which is nil afterwards.
	mutex sync.RWMutex
	file  vfs.File
}

func (f *blobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.file == nil {
		return 0, ErrClosed
	}
	return f.file.ReadAt(buffer, offset)
}

// blobBlock is a reusable buffer for one decoded block of values.
type blobBlock struct {
	// file and index identify the contents. file is nil if there are none.
	file                     *blobFile
	index                    int
	values                   colblk.RawBytes
	compressed, decompressed []byte
}

// readBlock checks and decodes one block of a blob file.
func (b *blobBlock) readBlock(file *blobFile, index int) error {
	b.file = nil
	start, end := file.index.boundaries[index], file.index.boundaries[index+1]
	handle := block.Handle{Offset: start, Length: end - start - block.TrailerLen}
	b.compressed = slices.Grow(b.compressed[:0], int(end-start))[:end-start]
	if count, err := file.ReadAt(b.compressed, int64(start)); count < len(b.compressed) {
		return err
	}
	if err := block.ValidateChecksum(block.ChecksumTypeCRC32c, b.compressed, handle); err != nil {
		return err
	}
	data := b.compressed[:handle.Length]
	if compression := block.CompressionIndicator(b.compressed[handle.Length]); compression != block.NoCompressionIndicator {
		size, err := block.DecompressedLen(compression, data)
		if err != nil {
			return err
		}
		b.decompressed = slices.Grow(b.decompressed[:0], size)[:size]
		if err := block.DecompressInto(compression, data, b.decompressed); err != nil {
			return err
		}
		data = b.decompressed
	}
	var decoder colblk.BlockDecoder
	decoder.Init(data, 0)
	b.file, b.index, b.values = file, index, decoder.RawBytes(0)
	return nil
}

// blobReader reads a value with one system call, without an iterator and
// without the block cache, where values would displace the index.
//
// A location yields its original value or nothing, however old it is: Pebble
// never reuses a file ID, and a rewrite keeps each value's location or drops
// the value. When it yields nothing, the caller reads through Pebble, which
// also reports any damage.
type blobReader struct {
	maxFileCount int64
	store        *Store
	// files maps a file ID to its *blobFile.
	files sync.Map
	// mutex guards the writes to files and fileCount.
	mutex     sync.Mutex
	fileCount atomic.Int64
}

var blobBlocks = sync.Pool{New: func() any { return new(blobBlock) }}

// loadValue copies the value of v into v.value, reusing its capacity, and
// reports whether it could. The store must stay open meanwhile.
func (r *blobReader) loadValue(v *version) bool {
	budget.PaceAllocation(int64(v.valueSize)) // The caller reads the value through Pebble otherwise.
	if v.location == 0 {
		return false
	}
	fileID, blockID, valueID := v.location.decode()
	file := r.getFile(fileID)
	if file == nil {
		return false
	}
	blockIndex, row, found := file.index.findValue(blockID, valueID)
	if !found || r.store.IsPartial() && !r.store.options.Partial.IsLocal(file.getExtent(blockIndex)) {
		return false
	}
	decoded := blobBlocks.Get().(*blobBlock)
	defer blobBlocks.Put(decoded)
	// The pool usually returns the last buffer used, so a scan reads a block of
	// adjacent values once. A deterministic store cannot depend on that.
	isLoaded := decoded.file == file && decoded.index == blockIndex && !r.store.options.Deterministic
	if !isLoaded && decoded.readBlock(file, blockIndex) != nil {
		return false
	}
	if row >= decoded.values.Slices() || len(decoded.values.At(row)) != int(v.valueSize) {
		return false
	}
	v.value = append(v.value[:0], decoded.values.At(row)...)
	return true
}

// getFile returns nil if the file cannot be opened.
func (r *blobReader) getFile(fileID uint64) *blobFile {
	cached, found := r.files.Load(fileID)
	if !found && r.fileCount.Load() < r.maxFileCount {
		if err := r.openFile(fileID); err != nil {
			r.store.options.Logger.Warn("cannot open blob file", "file_id", fileID, "error", err)
		}
		cached, _ = r.files.Load(fileID)
	}
	file, _ := cached.(*blobFile)
	return file
}

// openFile adds a file to r.files if it is live. The pin makes that
// precede the closeFiles that follows its deletion.
func (r *blobReader) openFile(fileID uint64) (err error) {
	current, pin, err := pinVersion(r.store.database, r.store.database.DebugCurrentVersion)
	if err != nil {
		return err
	}
	defer closeIterator(pin, &err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, found := r.files.Load(fileID); found {
		return nil
	}
	for metadata := range current.BlobFiles.All() {
		if uint64(metadata.FileID) == fileID {
			file, err := openBlobFile(r.store.options.FS, r.store.formatBlobPath(metadata.Physical.FileNum), vfs.RandomReadsOption)
			if err == nil {
				r.files.Store(fileID, file)
				r.fileCount.Add(1)
			}
			return err
		}
	}
	return nil
}

func openBlobFile(fileSystem vfs.FS, path string, options ...vfs.OpenOption) (*blobFile, error) {
	file, err := fileSystem.Open(path, options...)
	if err != nil {
		return nil, err
	}
	opened := &blobFile{path: path, name: fileSystem.PathBase(path), file: file}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		opened.index, err = readBlobIndex(readable)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// closeFiles closes the files whose path matches.
func (r *blobReader) closeFiles(matches func(path string) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for fileID, cached := range r.files.Range {
		if file := cached.(*blobFile); matches(file.path) {
			r.files.Delete(fileID)
			r.fileCount.Add(-1)
			file.mutex.Lock()
			_ = file.file.Close() // Nothing was written to it.
			file.file = nil
			file.mutex.Unlock()
		}
	}
}
