package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// The first byte of a Pebble key selects its table.
const (
	// tableBuckets is one row with the count tree as of some revision.
	tableBuckets = 'b'
	// tableDeferredHistory maps an uncompacted revision to the history bytes of its deferred deletions.
	tableDeferredHistory = 'd'
	// tableEvents maps the last event ID of a chunk to the chunk.
	tableEvents = 'e'
	// tableRetention is one row with the durable revision of Batch.RetainHistory, if there is one.
	tableRetention = 'h'
	// tableIndex maps an escaped key, a terminator and a header to a value.
	tableIndex = 'i'
	// tableMetadata holds the records of the layer above.
	tableMetadata = 'm'
	// tableState is one row with the format version and the committedState.
	tableState = 's'
)

// eventIDSize is the encoded size of a revision and a subrevision.
const eventIDSize = 12

var errMalformedRow = errors.New("malformed row")

// keyTerminator ends the key in an index row. A zero byte in a key is escaped
// as 00 FF, so bytewise row order equals key order.
var keyTerminator = []byte{0x00, 0x01}

// rowComparer orders rows bytewise, and tells Pebble where the key ends so
// that bloom filters and NextPrefix work on keys instead of versions.
var rowComparer = func() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "tailrace.mvcc.v1"
	comparer.Split = findHeaderOffset
	comparer.ImmediateSuccessor = func(destination, prefix []byte) []byte {
		destination = append(destination, prefix...)
		if bytes.HasSuffix(prefix, keyTerminator) && prefix[0] == tableIndex {
			destination[len(destination)-1]++
			return destination
		}
		return append(destination, 0x00)
	}
	return &comparer
}()

// findHeaderOffset returns len(row) if row has no header.
func findHeaderOffset(row []byte) int {
	if len(row) == 0 || row[0] != tableIndex {
		return len(row)
	}
	for offset := 1; ; {
		index := bytes.IndexByte(row[offset:], keyTerminator[0])
		if offset += index + 1; index < 0 || offset == len(row) {
			return len(row)
		}
		if row[offset] == keyTerminator[1] {
			return offset + 1
		}
	}
}

// appendRowPrefix appends the prefix that all index rows of key share.
func appendRowPrefix(row, key []byte) []byte {
	row = append(row, tableIndex)
	for {
		index := bytes.IndexByte(key, 0x00)
		if index < 0 {
			return append(append(row, key...), keyTerminator...)
		}
		row = append(append(row, key[:index+1]...), 0xFF)
		key = key[index+1:]
	}
}

// decodeKey returns a copy of the key in a row prefix.
func decodeKey(prefix []byte) []byte {
	return appendKey(make([]byte, 0, len(prefix)-1-len(keyTerminator)), prefix)
}

// appendKey appends the key in a row prefix.
func appendKey(key, prefix []byte) []byte {
	for escaped := prefix[1 : len(prefix)-len(keyTerminator)]; ; {
		index := bytes.IndexByte(escaped, 0x00)
		if index < 0 || index == len(escaped)-1 {
			return append(key, escaped...)
		}
		key, escaped = append(key, escaped[:index+1]...), escaped[index+2:]
	}
}

// appendSeekRevision extends a row prefix to the position of the newest row at
// or below revision.
func appendSeekRevision(prefix []byte, revision int64) []byte {
	return binary.BigEndian.AppendUint64(prefix, ^uint64(revision))
}

// version is one change of a key. The zero version stands for no row.
type version struct {
	revision       int64
	createRevision int64
	// number is etcd's version field. It is zero in a tombstone.
	number int64
	lease  int64
	// value is set only if it has been loaded.
	value    []byte
	location valueLocation
	// subrevision orders the changes of one revision.
	subrevision uint32
	valueSize   uint32
}

// eventID identifies a version.
type eventID struct {
	revision    int64
	subrevision uint32
}

func (id eventID) compare(other eventID) int {
	return cmp.Or(cmp.Compare(id.revision, other.revision), cmp.Compare(id.subrevision, other.subrevision))
}

// getLastEventID returns the highest ID that an event of revision can have.
func getLastEventID(revision int64) eventID { return eventID{revision, math.MaxUint32} }

// getPrevious returns the highest ID below id.
func (id eventID) getPrevious() eventID {
	if id.subrevision == 0 {
		return getLastEventID(id.revision - 1)
	}
	return eventID{id.revision, id.subrevision - 1}
}

func (v *version) getEventID() eventID { return eventID{v.revision, v.subrevision} }

func (v *version) isLive() bool { return v.number != 0 }

func (v *version) hasValue() bool { return len(v.value) == int(v.valueSize) }

func (v *version) toKeyValue(key []byte, keysOnly bool) *mvccpb.KeyValue {
	return (*ReadBuffer)(nil).convertVersion(key, v, keysOnly)
}

func (v *version) toEvent(key []byte) Event {
	if v.isLive() {
		return Event{Type: mvccpb.Event_PUT, Kv: v.toKeyValue(key, false)}
	}
	return Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: key, ModRevision: v.revision}}
}

// header is an encoded version without its value: the inverted event ID, so
// that newer rows sort first, then the other fields unless it is a tombstone.
// Its methods require a length of at least eventIDSize.
type header []byte

func appendHeader(row []byte, v *version) []byte {
	row = binary.BigEndian.AppendUint32(appendSeekRevision(row, v.revision), ^v.subrevision)
	if !v.isLive() {
		return row
	}
	for _, field := range [...]int64{v.revision - v.createRevision, v.number, v.lease, int64(v.valueSize)} {
		row = binary.AppendUvarint(row, uint64(field))
	}
	return row
}

func (h header) revision() int64 { return int64(^binary.BigEndian.Uint64(h)) }

func (h header) subrevision() uint32 { return ^binary.BigEndian.Uint32(h[8:]) }

func (h header) getEventID() eventID { return eventID{h.revision(), h.subrevision()} }

// getLease returns zero for a tombstone, and for an empty or malformed header.
func (h header) getLease() int64 {
	if !h.isLive() {
		return 0
	}
	fields := decoder{data: h[eventIDSize:]}
	_, _ = fields.readInteger(), fields.readInteger()
	return fields.readInteger()
}

func (h header) isLive() bool { return len(h) > eventIDSize }

func (h header) decode() (version, error) {
	v := version{revision: h.revision(), subrevision: h.subrevision()}
	if !h.isLive() {
		return v, nil
	}
	fields := decoder{data: h[eventIDSize:]}
	v.createRevision = v.revision - fields.readInteger()
	v.number, v.lease, v.valueSize = fields.readInteger(), fields.readInteger(), uint32(fields.readInteger())
	return v, fields.err
}

// splitRow splits the Pebble key of an index row.
func splitRow(row []byte) (prefix []byte, rowHeader header, err error) {
	offset := findHeaderOffset(row)
	if len(row)-offset < eventIDSize {
		return nil, nil, errMalformedRow
	}
	return row[:offset], row[offset:], nil
}
