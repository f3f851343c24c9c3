package checkpoint

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestManifest() Manifest {
	return Manifest{ClusterID: 1, ID: 2, Position: 3, Hash: 4, Files: []File{{Name: "000001.sst", Size: 5, OwnerID: 1, ChunkSize: 4, Checksums: []uint64{6, 7}}}}
}

func TestManifestRefusesDamage(t *testing.T) {
	object, err := encodeManifest(newTestManifest())
	require.NoError(t, err)
	decoded, err := decodeManifest(object)
	require.NoError(t, err)
	assert.Equal(t, newTestManifest(), decoded)

	_, err = decodeManifest(bytes.Replace(object, []byte(`"position":3`), []byte(`"position":4`), 1))
	require.ErrorContains(t, err, "checksum")
	_, err = decodeManifest(bytes.Replace(object, []byte(`"format_version":1`), []byte(`"format_version":2`), 1))
	require.ErrorContains(t, err, "unknown format version 2")
}

func TestManifestRefusesInvalidFiles(t *testing.T) {
	for name, modify := range map[string]func(*File){
		"path in name":     func(file *File) { file.Name = "../000001.sst" },
		"later owner":      func(file *File) { file.OwnerID = 3 },
		"missing checksum": func(file *File) { file.Size = 9 },
		"zero chunk size":  func(file *File) { file.ChunkSize = 0 },
	} {
		manifest := newTestManifest()
		modify(&manifest.Files[0])
		assert.Error(t, manifest.validate(), name)
	}
}

func FuzzDecodeManifest(f *testing.F) {
	body, err := json.Marshal(newTestManifest())
	require.NoError(f, err)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		// The second form has a valid checksum, so the fuzzer reaches the validation.
		for _, object := range [][]byte{body, fmt.Appendf(nil, `{"format_version":1,"checksum":%d,"manifest":%s}`, xxhash.Sum64(body), body)} {
			manifest, err := decodeManifest(object)
			if err != nil {
				continue
			}
			for _, file := range manifest.Files {
				require.Equal(t, file.Name, path.Base(file.Name))
				var totalLength int64
				for index := range file.Checksums {
					offset, length := file.getChunkBounds(index)
					require.Equal(t, totalLength, offset)
					totalLength += length
				}
				require.Equal(t, file.Size, totalLength)
			}
		}
	})
}
