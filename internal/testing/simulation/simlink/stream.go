package simlink

import "time"

const (
	packetBytes = 1500
	// maxSegmentDuration trades the number of events against the error of forwarding whole segments.
	maxSegmentDuration = 500 * time.Microsecond
)

// Stream is one direction of a connection. It delivers writes in order, and its send queue has no bound.
//
// deliveredOffset <= sentOffset <= writtenOffset, and the stream is in the streamCount of both
// its ports exactly while deliveredOffset < writtenOffset.
type Stream struct {
	// OnProgress, if set, takes the bytes that have arrived while others have not. It must not block.
	OnProgress func(deliveredBytes int)

	sender, receiver                           *port
	writtenOffset, sentOffset, deliveredOffset int
	pendingWrites                              []pendingWrite
}

type pendingWrite struct {
	endOffset   int
	onDelivered func()
}

// NewStream returns a stream from sender to receiver.
func NewStream(sender, receiver *Link) *Stream {
	return &Stream{sender: &sender.outbound, receiver: &receiver.inbound}
}

// Write queues a positive byteCount, and calls onDelivered, which must not block, when the last byte has
// arrived. If both links are Unlimited and the stream is idle, that is before Write returns.
func (s *Stream) Write(byteCount int, onDelivered func()) {
	if byteCount <= 0 {
		panic("simlink: byteCount is not positive")
	}
	if s.CountQueuedBytes() == 0 {
		if s.sender.rate == Unlimited && s.receiver.rate == Unlimited {
			s.sender.byteCount += int64(byteCount)
			s.receiver.byteCount += int64(byteCount)
			onDelivered()
			return
		}
		s.sender.streamCount++
		s.receiver.streamCount++
	}
	s.writtenOffset += byteCount
	s.pendingWrites = append(s.pendingWrites, pendingWrite{s.writtenOffset, onDelivered})
	s.sendSegments()
}

// CountQueuedBytes returns the bytes that were written and have not arrived.
func (s *Stream) CountQueuedBytes() int { return s.writtenOffset - s.deliveredOffset }

// DiscardUnsent drops the bytes that have not entered the sender's link, and the writes that they belong to.
func (s *Stream) DiscardUnsent() {
	s.writtenOffset = s.sentOffset
	for len(s.pendingWrites) > 0 && s.pendingWrites[len(s.pendingWrites)-1].endOffset > s.sentOffset {
		s.pendingWrites = s.pendingWrites[:len(s.pendingWrites)-1]
	}
}

func (s *Stream) sendSegments() {
	for s.sentOffset < s.writtenOffset {
		window := min(s.sender.computeWindow(), s.receiver.computeWindow())
		if inFlight := s.sentOffset - s.deliveredOffset; inFlight > 0 && inFlight >= window {
			return
		}
		segmentBytes := min(window/2, s.sender.rate.countBytes(maxSegmentDuration), s.receiver.rate.countBytes(maxSegmentDuration))
		segmentBytes = min(max(segmentBytes, packetBytes), s.writtenOffset-s.sentOffset)
		s.sentOffset += segmentBytes
		s.sender.enqueue(segmentBytes, func() {
			s.receiver.enqueue(segmentBytes, func() { s.deliverSegment(segmentBytes) })
		})
	}
}

func (s *Stream) deliverSegment(byteCount int) {
	if s.deliveredOffset += byteCount; s.CountQueuedBytes() == 0 {
		s.sender.streamCount--
		s.receiver.streamCount--
	} else if s.OnProgress != nil {
		s.OnProgress(s.deliveredOffset)
	}
	s.sendSegments()
	for len(s.pendingWrites) > 0 && s.pendingWrites[0].endOffset <= s.deliveredOffset {
		delivered := s.pendingWrites[0]
		s.pendingWrites[0], s.pendingWrites = pendingWrite{}, s.pendingWrites[1:]
		delivered.onDelivered()
	}
}
