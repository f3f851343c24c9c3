package transport

import (
	"encoding/binary"
	"unique"
	"unsafe"

	"golang.org/x/net/http2/hpack"

	"github.com/nilvane/tailrace/internal/base/cacheline"
)

const (
	headerTableBytes = 4096
	// entryOverheadBytes and staticEntryCount are those of RFC 7541.
	entryOverheadBytes = 32
	staticEntryCount   = 61
	// maxHeaderInteger exceeds every valid index, length and size.
	maxHeaderInteger = 1 << 24
)

var staticTable = func() []hpack.HeaderField {
	var block []byte
	for index := range byte(staticEntryCount) {
		block = append(block, 0x80|(index+1))
	}
	fields, _ := hpack.NewDecoder(0, nil).DecodeFull(block) // Each index is valid.
	return fields
}()

type tableEntry struct{ name, value string }

func (e tableEntry) getSize() int { return len(e.name) + len(e.value) + entryOverheadBytes }

// shareStrings replaces the strings that each call reads, and most connections have in common, by copies
// that stay in the processors' caches. Other values can differ in each call, which would make that costly.
func (e tableEntry) shareStrings() tableEntry {
	switch e.name {
	case ":path", "content-type", "te":
		return tableEntry{unique.Make(e.name).Value(), unique.Make(e.value).Value()}
	case "grpc-timeout":
		e.name = "grpc-timeout"
	}
	return e
}

// headerTable is the dynamic table of an HPACK decoder. That of hpack.Decoder also has an encoder's
// two maps, which triple its memory once a client's values of grpc-timeout have filled it.
type headerTable struct {
	// ring holds count entries from oldestIndex on. Its length is 0 or a power of two.
	ring                []tableEntry
	oldestIndex, count  int
	usedBytes, maxBytes int
	// usedIndex is the index in ring of the first entry to which the last block referred.
	usedIndex int
}

// prefetchEntries loads what the next block is likely to use. A client adds its constant fields together.
func (t *headerTable) prefetchEntries() {
	const constantFieldCount = 8
	if t.count > 0 {
		cacheline.PrefetchSlice(t.ring[t.usedIndex:min(t.usedIndex+constantFieldCount, len(t.ring))])
		cacheline.Prefetch(unsafe.Pointer(t.getEntry(0)), unsafe.Pointer(t.getEntry(t.count-1)), unsafe.Pointer(t.getEntry(t.count)))
	}
}

// decodeBlock passes the fields of a whole header block to emit, and reports whether it was valid. It does not retain block.
func (t *headerTable) decodeBlock(block []byte, emit func(hpack.HeaderField)) (isValid bool) {
	input, hasField, hasReference := blockReader{rest: block}, false, false
	for len(input.rest) > 0 && !input.hasFailed {
		var entry tableEntry
		switch first := input.rest[0]; {
		case first&0x80 != 0:
			index := input.readInteger(7)
			if entry = t.findEntry(&input, index); index > staticEntryCount && !hasReference && !input.hasFailed {
				t.usedIndex, hasReference = t.getRingIndex(t.count-(index-staticEntryCount)), true
			}
		case first&0x40 != 0:
			entry = t.readLiteral(&input, 6).shareStrings()
			t.addEntry(entry)
		case first&0x20 != 0:
			if t.maxBytes = input.readInteger(5); hasField || t.maxBytes > headerTableBytes {
				return false
			}
			t.evictEntries(t.maxBytes)
			continue
		default:
			entry = t.readLiteral(&input, 4)
		}
		if hasField = true; !input.hasFailed {
			emit(hpack.HeaderField{Name: entry.name, Value: entry.value})
		}
	}
	return !input.hasFailed
}

func (t *headerTable) readLiteral(input *blockReader, prefixBits int) (entry tableEntry) {
	if index := input.readInteger(prefixBits); index > 0 {
		entry.name = t.findEntry(input, index).name
	} else {
		entry.name = input.readString()
	}
	entry.value = input.readString()
	return entry
}

func (t *headerTable) findEntry(input *blockReader, index int) tableEntry {
	switch {
	case index == 0 || index > staticEntryCount+t.count:
		input.hasFailed = true
		return tableEntry{}
	case index <= staticEntryCount:
		return tableEntry{staticTable[index-1].Name, staticTable[index-1].Value}
	}
	return *t.getEntry(t.count - (index - staticEntryCount))
}

// getRingIndex counts offset from the oldest entry.
func (t *headerTable) getRingIndex(offset int) int {
	return (t.oldestIndex + offset) & (len(t.ring) - 1)
}

func (t *headerTable) getEntry(offset int) *tableEntry { return &t.ring[t.getRingIndex(offset)] }

func (t *headerTable) addEntry(entry tableEntry) {
	if t.evictEntries(t.maxBytes - entry.getSize()); entry.getSize() > t.maxBytes {
		return
	}
	if t.count == len(t.ring) {
		grown := make([]tableEntry, max(2*t.count, 8))
		for offset := range t.count {
			grown[offset] = *t.getEntry(offset)
		}
		t.ring, t.oldestIndex = grown, 0
	}
	*t.getEntry(t.count) = entry
	t.count, t.usedBytes = t.count+1, t.usedBytes+entry.getSize()
}

func (t *headerTable) evictEntries(maxBytes int) {
	for t.count > 0 && t.usedBytes > maxBytes {
		oldest := t.getEntry(0)
		t.usedBytes -= oldest.getSize()
		*oldest, t.oldestIndex, t.count = tableEntry{}, (t.oldestIndex+1)&(len(t.ring)-1), t.count-1
	}
}

// blockReader returns zero values for invalid input, and sets hasFailed.
type blockReader struct {
	rest      []byte
	hasFailed bool
}

func (r *blockReader) readInteger(prefixBits int) int {
	if len(r.rest) == 0 {
		r.hasFailed = true
		return 0
	}
	prefixLimit := 1<<prefixBits - 1
	value := int(r.rest[0]) & prefixLimit
	if r.rest = r.rest[1:]; value < prefixLimit {
		return value
	}
	remainder, length := binary.Uvarint(r.rest)
	if length <= 0 || remainder > maxHeaderInteger {
		r.hasFailed = true
		return 0
	}
	r.rest = r.rest[length:]
	return value + int(remainder)
}

func (r *blockReader) readString() string {
	usesHuffman := len(r.rest) > 0 && r.rest[0]&0x80 != 0
	length := r.readInteger(7)
	if length > len(r.rest) {
		r.hasFailed = true
		return ""
	}
	encoded := r.rest[:length]
	if r.rest = r.rest[length:]; !usesHuffman {
		return string(encoded)
	}
	text, err := hpack.HuffmanDecodeToString(encoded)
	r.hasFailed = r.hasFailed || err != nil
	return text
}
