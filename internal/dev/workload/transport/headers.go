package transport

import (
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
)

// These are from RFC 7541.
const (
	staticEntryCount   = 61
	entryOverheadBytes = 32
	postMethodIndex    = 3
)

// headerEncoder indexes every field, as grpc-go does, so that each grpc-timeout passes through the server's table.
// Unlike hpack.Encoder it needs no map, because it remembers only the last values of each name.
type headerEncoder struct {
	// addedCount and addedBytes are totals over all entries. The table holds the last that fit in tableBytes.
	addedCount, addedBytes, tableBytes int
	needsSizeUpdate                    bool
	entries                            []headerEntry
}

type headerEntry struct {
	name, value string
	// sequence and offset are addedCount and addedBytes before the entry.
	sequence, offset int
}

// limitTable takes the server's SETTINGS_HEADER_TABLE_SIZE. The table never grows again.
func (e *headerEncoder) limitTable(maxBytes uint32) {
	if maxBytes < uint32(e.tableBytes) {
		e.tableBytes, e.needsSizeUpdate = int(maxBytes), true
	}
}

// startBlock appends the field ":method".
func (e *headerEncoder) startBlock(block []byte) []byte {
	if e.needsSizeUpdate {
		e.needsSizeUpdate, block = false, appendInteger(block, 0x20, 5, e.tableBytes)
	}
	return appendInteger(block, 0x80, 7, postMethodIndex)
}

// appendField appends nothing for an empty value.
func (e *headerEncoder) appendField(block []byte, name, value string) []byte {
	if value == "" {
		return block
	}
	var replaced *headerEntry
	nameIndex := 0
	for index := range e.entries {
		entry := &e.entries[index]
		if entry.name != name {
			continue
		}
		if e.addedBytes-entry.offset <= e.tableBytes {
			if nameIndex = staticEntryCount + e.addedCount - entry.sequence; entry.value == value {
				return appendInteger(block, 0x80, 7, nameIndex)
			}
		}
		if name != ":path" || entry.value == value { // Only the methods recur.
			replaced = entry
		}
	}
	if block = appendInteger(block, 0x40, 6, nameIndex); nameIndex == 0 {
		block = appendString(block, name)
	}
	added := headerEntry{name, value, e.addedCount, e.addedBytes}
	if e.addedCount, e.addedBytes = e.addedCount+1, e.addedBytes+len(name)+len(value)+entryOverheadBytes; replaced == nil {
		e.entries = append(e.entries, added)
	} else {
		*replaced = added
	}
	return appendString(block, value)
}

func appendInteger(block []byte, flags byte, prefixBits, value int) []byte {
	prefixLimit := 1<<prefixBits - 1
	if value < prefixLimit {
		return append(block, flags|byte(value))
	}
	return binary.AppendUvarint(append(block, flags|byte(prefixLimit)), uint64(value-prefixLimit))
}

func appendString(block []byte, text string) []byte {
	if length := int(hpack.HuffmanEncodeLength(text)); length < len(text) {
		return hpack.AppendHuffmanString(appendInteger(block, 0x80, 7, length), text)
	}
	return append(appendInteger(block, 0, 7, len(text)), text...)
}
