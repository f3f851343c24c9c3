package mvcc

import "errors"

// ErrInterrupted reports a read whose pace function returned false. It is no failure of the store.
var ErrInterrupted = errors.New("mvcc: read was interrupted")

// pacedRows is the number of index rows between two calls of a pace function.
const pacedRows = 256

// pacedSource is a rowSource whose scans call pace.
type pacedSource struct {
	rowSource
	pace func() bool
}

// WithPacing returns a Reader of the same state as source, which must be a View or
// come from one. It calls pace after every pacedRows rows or chunk of events, also where it visits
// no key, as in a count at an old revision. pace may block, or end the read.
func WithPacing(source Reader, pace func() bool) Reader {
	paced := *source.(interface{ getReader() *reader }).getReader()
	paced.source = &pacedSource{paced.source, pace}
	return &paced
}

func (r *reader) getReader() *reader { return r }

// paceScan returns ErrInterrupted if the read of source must end.
func paceScan(source rowSource) error {
	if paced, isPaced := source.(*pacedSource); isPaced && !paced.pace() {
		return ErrInterrupted
	}
	return nil
}
