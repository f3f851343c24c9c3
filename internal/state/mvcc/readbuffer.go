package mvcc

import "go.etcd.io/etcd/api/v3/mvccpb"

// maxBufferedValueBytes is the largest value that a ReadBuffer holds.
const maxBufferedValueBytes = 16 << 10

// ReadBuffer is reusable memory for the result of a read of one key. With a nil
// ReadBuffer, the result is allocated.
type ReadBuffer struct {
	keyValue mvccpb.KeyValue
	value    [maxBufferedValueBytes]byte
}

func (b *ReadBuffer) getValueBuffer() []byte {
	if b == nil {
		return nil
	}
	return b.value[:0]
}

// convertVersion returns nil if v is not live.
func (b *ReadBuffer) convertVersion(key []byte, v *version, keysOnly bool) (keyValue *mvccpb.KeyValue) {
	switch {
	case !v.isLive():
		return nil
	case b == nil:
		keyValue = new(mvccpb.KeyValue)
	default:
		keyValue = &b.keyValue
	}
	*keyValue = mvccpb.KeyValue{Key: key, CreateRevision: v.createRevision, ModRevision: v.revision, Version: v.number, Lease: v.lease}
	if !keysOnly && v.valueSize > 0 {
		keyValue.Value = v.value
	}
	return keyValue
}
