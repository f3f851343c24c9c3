package logformat

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// IsForeign reports whether object, or its first MaxEntryHeaderBytes, has the header of an entry
// of another cluster than clusterID. It verifies no checksum.
func IsForeign(object []byte, clusterID uint64) bool {
	if len(object) < entryPrefixBytes || !bytes.HasPrefix(object, []byte(entryMagic)) {
		return false
	}
	if version := object[len(entryMagic)]; version != plainFormatVersion && version != linkedFormatVersion {
		return false
	}
	storedClusterID, length := binary.Uvarint(object[entryPrefixBytes:])
	return length > 0 && storedClusterID != clusterID
}

// HasValidChecksum reports whether object, an entry or seal of any cluster, matches its trailer.
func HasValidChecksum(object []byte) bool {
	return len(object) >= entryPrefixBytes+crc32.Size && crc32.Checksum(object[:len(object)-crc32.Size], castagnoliTable) == ReadChecksum(object)
}
