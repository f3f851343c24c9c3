package log

import (
	"bytes"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// A process that is restored from a memory snapshot has the incarnation and the
// next sequence of the original, which may have gone on to write. So a batch counts
// as this Log's own only if it has the random bytes that this Log gave it: the nonce
// of a payload, or the sequence of a token.

// createToken returns a batch without records, which serves as a barrier token.
func (p *protocol) createToken() *openBatch {
	return &openBatch{sequence: p.random.Uint64(), createdAt: p.now}
}

// checkOwnership reports whether this Log cut stored, whose ID is that of pooled. If
// another process uses the incarnation, this Log takes a new one, because apply
// would skip its next batches as duplicates.
func (p *protocol) checkOwnership(stored logformat.Batch, pooled *pooledBatch) bool {
	isOwn := pooled.isOwn && bytes.Equal(stored.Payload, pooled.Payload)
	isUncut := len(stored.Payload) > 0 && stored.ID.Sequence > p.cutThrough
	if stored.ID.Incarnation == p.incarnation && !isOwn && (pooled.isOwn || isUncut) {
		p.incarnation = p.random.Uint64()
	}
	return isOwn
}
