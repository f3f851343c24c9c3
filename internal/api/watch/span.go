package watch

// revisionSpan is the closed interval [first, last]. Its zero value is empty.
type revisionSpan struct {
	first, last int64
}

func (s revisionSpan) isEmpty() bool { return s.first == 0 || s.first > s.last }

// extend returns the smallest span that contains s and the non-empty span other.
func (s revisionSpan) extend(other revisionSpan) revisionSpan {
	if s.isEmpty() {
		return other
	}
	return revisionSpan{first: min(s.first, other.first), last: max(s.last, other.last)}
}
