package checkpoint

import (
	"context"
	"slices"
	"time"
)

// Encode returns the stored form of m.
func (m Manifest) Encode() ([]byte, error) { return encodeManifest(m) }

// DecodeManifest is the inverse of Manifest.Encode.
func DecodeManifest(object []byte) (Manifest, error) { return decodeManifest(object) }

// GetChunk returns the object that holds f from the offset index*f.ChunkSize on.
func (f File) GetChunk(index int) Chunk {
	_, length := f.getChunkBounds(index)
	return Chunk{f.formatChunkKey(index), length}
}

// ReadChunk passes a verified chunk to consume, which must not keep it. It waits out
// an outage, and returns ErrDamaged, retry.ErrUnreadable, or the error of consume or ctx.
func (r *Repository) ReadChunk(ctx context.Context, file File, index int, consume func(chunk []byte) error) error {
	return r.readChunk(ctx, file, index, consume)
}

// GetDownloadLimit returns the bytes of chunks that ReadChunk lets be in flight at present.
func (r *Repository) GetDownloadLimit() int64 { return r.downloads.GetLimit() }

// GetStoreLatency is objectstore.Clock.GetLatency.
func (r *Repository) GetStoreLatency() time.Duration { return r.store.Clock.GetLatency() }

// ReadUnverifiedRange fills buffer from offset of file, with one attempt for each chunk that it touches.
func (r *Repository) ReadUnverifiedRange(ctx context.Context, file File, offset int64, buffer []byte) error {
	for len(buffer) > 0 {
		length := min(int64(len(buffer)), file.ChunkSize-offset%file.ChunkSize)
		if err := r.store.Store.GetRange(ctx, file.formatChunkKey(int(offset/file.ChunkSize)), offset%file.ChunkSize, buffer[:length]); err != nil {
			return err
		}
		offset, buffer = offset+length, buffer[length:]
	}
	return nil
}

// VerifyKeys is Verify for those chunks of manifest whose keys are among keys.
func (r *Repository) VerifyKeys(ctx context.Context, manifest Manifest, keys []string) error {
	for _, file := range manifest.Files {
		for index := 0; index < file.countChunks() && len(keys) > 0; index++ {
			if !slices.Contains(keys, file.formatChunkKey(index)) {
				continue
			}
			if err := r.readChunk(ctx, file, index, func([]byte) error { return nil }); err != nil {
				return err
			}
		}
	}
	return nil
}
