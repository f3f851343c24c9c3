// Package streamtable holds the open streams of one HTTP/2 connection.
package streamtable

import "slices"

// inlineCount fits the calls of a busy service, and its IDs fit one cache line with count.
const inlineCount = 14

// Table maps stream IDs, which are never 0, to streams. Its first entries are part of it, because a
// map costs each call several cache misses when thousands of connections take turns. The zero value is empty.
type Table[Stream any] struct {
	// ids is 0 where streams is nil.
	ids     [inlineCount]uint32
	count   int
	streams [inlineCount]*Stream
	// overflow is nil while it is empty.
	overflow map[uint32]*Stream
}

// Len returns the number of streams.
func (t *Table[Stream]) Len() int { return t.count }

// Get returns nil unless the stream is open.
func (t *Table[Stream]) Get(id uint32) *Stream {
	if index := slices.Index(t.ids[:], id); index >= 0 {
		return t.streams[index]
	}
	return t.overflow[id]
}

// Add requires an id that is not in the table.
func (t *Table[Stream]) Add(id uint32, stream *Stream) {
	t.count++
	if index := slices.Index(t.ids[:], 0); index >= 0 {
		t.ids[index], t.streams[index] = id, stream
		return
	}
	if t.overflow == nil {
		t.overflow = map[uint32]*Stream{}
	}
	t.overflow[id] = stream
}

// Remove ignores an id that is not in the table.
func (t *Table[Stream]) Remove(id uint32) {
	if t.Get(id) == nil {
		return
	}
	t.count--
	if index := slices.Index(t.ids[:], id); index >= 0 {
		t.ids[index], t.streams[index] = 0, nil
	} else if delete(t.overflow, id); len(t.overflow) == 0 {
		t.overflow = nil
	}
}

// All is an iterator over the streams, whose caller may remove any of them meanwhile.
func (t *Table[Stream]) All(visit func(*Stream) bool) {
	for index := range t.streams {
		if stream := t.streams[index]; stream != nil && !visit(stream) {
			return
		}
	}
	for _, stream := range t.overflow {
		if !visit(stream) {
			return
		}
	}
}
