package checkpoint

import "sync"

const (
	// historyLength covers 20 minutes of a log at its full claim rate.
	historyLength = 1 << 17
	// maximumHistoryLength covers an upload of 10 hours, in 64 MiB.
	maximumHistoryLength = 1 << 22
)

type historyElement struct {
	hash uint64
	// totalBytes is the size of the log from the history's origin through this position.
	totalBytes int64
}

// History remembers the state hashes and log sizes that this member computed
// at recent positions.
type History struct {
	mutex         sync.Mutex
	firstPosition uint64
	elements      []historyElement
	// lastChangePosition is the last entry with a command other than a
	// checkpoint's own, which would otherwise cause the next checkpoint.
	lastChangePosition uint64
	// startPositions precede the last two checkpoints, oldest first. The hashes above
	// them are kept, or a long upload could be neither verified nor agreed on.
	startPositions   [2]uint64
	lastCheckpointID uint64
}

// NewHistory returns the history of a state that was opened at position with hash.
func NewHistory(position, hash uint64) *History {
	return &History{firstPosition: position, elements: []historyElement{{hash: hash}}, lastChangePosition: position}
}

// ObserveCheckpointID takes the catalog's LastID, before the entries that led to it are appended.
func (h *History) ObserveCheckpointID(id uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if id != h.lastCheckpointID {
		h.lastCheckpointID, h.startPositions = id, [2]uint64{h.startPositions[1], h.firstPosition + uint64(len(h.elements)) - 1}
	}
}

// Append records the next position.
func (h *History) Append(hash uint64, entryBytes int64, hasChange bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if hasChange {
		h.lastChangePosition = h.firstPosition + uint64(len(h.elements))
	}
	h.elements = append(h.elements, historyElement{hash, h.elements[len(h.elements)-1].totalBytes + entryBytes})
	for len(h.elements) > maximumHistoryLength || (len(h.elements) > historyLength && h.firstPosition < h.startPositions[0]) {
		h.elements, h.firstPosition = h.elements[1:], h.firstPosition+1
	}
}

// GetLast returns the last position and its hash.
func (h *History) GetLast() (position, hash uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lastIndex := len(h.elements) - 1
	return h.firstPosition + uint64(lastIndex), h.elements[lastIndex].hash
}

// GetHash returns the hash at position, if it is remembered.
func (h *History) GetHash(position uint64) (hash uint64, isKnown bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if position < h.firstPosition || position-h.firstPosition >= uint64(len(h.elements)) {
		return 0, false
	}
	return h.elements[position-h.firstPosition].hash, true
}

// getTotalBytes returns the size of the log since the history's origin.
func (h *History) getTotalBytes() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.elements[len(h.elements)-1].totalBytes
}

// measureGrowth returns the size of the log above position, or zeros if no
// command changed the state there. Bytes before the history's start are omitted.
func (h *History) measureGrowth(position uint64) (entryCount uint64, byteCount int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastChangePosition <= position {
		return 0, 0
	}
	lastIndex, startIndex := uint64(len(h.elements)-1), max(position, h.firstPosition)-h.firstPosition
	return h.firstPosition + lastIndex - position, h.elements[lastIndex].totalBytes - h.elements[startIndex].totalBytes
}
