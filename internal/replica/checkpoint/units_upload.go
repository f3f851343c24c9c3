package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// storeUnitTable returns the stored unit table of file, whose content is at path, or the zero File if it needs none.
func (u *upload) storeUnitTable(ctx context.Context, path string, file File, checkpointID uint64) (File, error) {
	if u.config.FindIndexOffset == nil || !strings.HasSuffix(file.Name, ".blob") {
		return File{}, nil
	}
	name := file.FormatUnitTableName()
	// A table is scrubbed like other files, and replaced if that fails.
	if stored, exists := u.storedFiles[name]; exists && (u.config.Scheduler.Uint64()%scrubPeriod != 0 || u.scrubFile(ctx, stored) == nil) {
		return stored, nil
	}
	table, err := u.buildUnitTable(ctx, path, file, file.OwnerID != checkpointID)
	if err != nil {
		return File{}, err
	}
	fs := u.config.FS
	tablePath := fs.PathJoin(fs.PathDir(path), name)
	output, err := fs.Create(tablePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return File{}, err
	}
	_, err = output.Write(table.encode())
	if err := errors.Join(err, output.Close()); err != nil {
		return File{}, err
	}
	return u.storeFile(ctx, tablePath, checkpointID)
}

// buildUnitTable reads the file at path again, and fails unless it still has the content of file.
func (u *upload) buildUnitTable(ctx context.Context, path string, file File, isPaced bool) (UnitTable, error) {
	indexOffset, err := u.config.FindIndexOffset(path)
	if err != nil {
		return UnitTable{}, fmt.Errorf("%w: %s: %w", ErrLocalDamage, file.Name, err)
	}
	input, err := u.config.FS.Open(path)
	if err != nil {
		return UnitTable{}, err
	}
	defer input.Close()
	table, reread := newUnitTable(file), File{Name: file.Name, Size: file.Size, ChunkSize: file.ChunkSize}
	var pending []byte // A unit may span two chunks.
	err = u.readChunks(input, &reread, func(index int, chunk []byte) error {
		if reread.Checksums[index] != file.Checksums[index] {
			return fmt.Errorf("%w: chunk %d of %s has changed on the disk", ErrLocalDamage, index, file.Name)
		}
		offset, length := file.getChunkBounds(index)
		table.Index = append(table.Index, chunk[min(max(indexOffset-offset, 0), length):]...)
		content := chunk
		if len(pending) > 0 {
			content = slices.Concat(pending, chunk)
		}
		wholeBytes := len(content) - len(content)%int(table.UnitSize)
		table.appendUnits(content[:wholeBytes])
		if pending = append(pending[:0], content[wholeBytes:]...); isPaced {
			return u.paceLocalRead(ctx, chunk)
		}
		return nil
	})
	table.appendUnits(pending)
	return table, err
}

// mergeUnitTables returns files and the non-zero elements of tables, in the order of a manifest.
func mergeUnitTables(files, tables []File) []File {
	merged := slices.DeleteFunc(slices.Concat(files, tables), func(file File) bool { return file.Name == "" })
	slices.SortFunc(merged, func(a, b File) int { return cmp.Compare(a.Name, b.Name) })
	return merged
}
