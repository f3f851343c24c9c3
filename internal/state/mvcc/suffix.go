package mvcc

import "bytes"

// FindSuffix returns a key from which the range of query holds at least minCount keys, and at most one bucket
// more, or else query.Key. It calls count a logarithmic number of times, with parts of that range.
// source is a View or comes from one, and only offers the boundaries to try.
func FindSuffix(source Reader, query Query, minCount int64, count func(Query) (int64, error)) ([]byte, error) {
	keys := newKeyRange(query.Key, query.End)
	for node := source.(interface{ getReader() *reader }).getReader().counts; node != nil; {
		switch {
		case bytes.Compare(node.start, keys.start) <= 0:
			node = node.right
		case !keys.endsAfter(node.start):
			node = node.left
		default:
			query.Key = node.start
			suffixCount, err := count(query)
			if err != nil {
				return nil, err
			}
			if suffixCount >= minCount {
				keys.start, node = node.start, node.right
			} else {
				node = node.left
			}
		}
	}
	return keys.start, nil
}
