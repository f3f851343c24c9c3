package watch

import "google.golang.org/protobuf/encoding/protowire"

// MeasureEvents returns the number and the encoded size of the response's events.
func (r *Response) MeasureEvents() (eventCount, byteCount int) { return len(r.events), r.events.Len() }

// GetFirstKey returns the key of the first event, or nil. It is valid as long as r is.
func (r *Response) GetFirstKey() []byte {
	if len(r.events) == 0 {
		return nil
	}
	// The first length-delimited field of each level leads to it: events, kv and key.
	data := r.events[0].ReadOnlyData()
	for depth := 0; depth < 3; {
		number, fieldType, tagLength := protowire.ConsumeTag(data)
		if tagLength < 0 {
			return nil
		}
		if data = data[tagLength:]; fieldType == protowire.BytesType {
			data, _ = protowire.ConsumeBytes(data)
			depth++
		} else {
			data = data[max(protowire.ConsumeFieldValue(number, fieldType, data), 0):]
		}
	}
	return data
}
