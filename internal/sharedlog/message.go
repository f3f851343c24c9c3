package sharedlog

import (
	"encoding/binary"
	"fmt"
)

const (
	messageVersion = 1

	kindHeartbeat    = 1
	kindProposal     = 2
	kindClaimNotice  = 3
	kindAnnouncement = 4
)

// message is what members broadcast. Any message may be lost, delayed or duplicated.
type message interface {
	appendTo(buffer []byte) []byte
}

// heartbeat tells peers how the sender can take part in races.
type heartbeat struct {
	committed       uint64
	canClaim        bool
	slowdownPercent uint64
	heardIDs        []uint64
}

// proposal opens position target, or joins it. The sender has nothing further
// for any position up to target.
type proposal struct {
	target  uint64
	batches []Batch
}

// claimNotice lists the batches in a PUT that the sender is starting.
type claimNotice struct {
	position uint64
	batchIDs []BatchID
}

// announcement describes an entry that the sender knows to occupy position.
// It omits the payloads, which proposals have already delivered.
type announcement struct {
	position   uint64
	timestamp  int64
	claimantID uint64
	checksum   uint32
	batchIDs   []BatchID
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func (m heartbeat) appendTo(buffer []byte) []byte {
	var canClaim uint64
	if m.canClaim {
		canClaim = 1
	}
	buffer = appendUvarints(buffer, kindHeartbeat, m.committed, canClaim, m.slowdownPercent)
	return appendList(buffer, m.heardIDs, binary.AppendUvarint)
}

func (m proposal) appendTo(buffer []byte) []byte {
	return appendList(appendUvarints(buffer, kindProposal, m.target), m.batches, appendBatch)
}

func (m claimNotice) appendTo(buffer []byte) []byte {
	return appendList(appendUvarints(buffer, kindClaimNotice, m.position), m.batchIDs, appendBatchID)
}

func (m announcement) appendTo(buffer []byte) []byte {
	buffer = appendUvarints(buffer, kindAnnouncement, m.position, uint64(m.timestamp), m.claimantID, uint64(m.checksum))
	return appendList(buffer, m.batchIDs, appendBatchID)
}

func encodeMessage(m message) []byte {
	return m.appendTo(append(make([]byte, 0, 256), messageVersion))
}

func decodeMessage(data []byte) (message, error) {
	r := &fieldReader{data: data}
	if version := r.readUvarint(); version != messageVersion {
		return nil, fmt.Errorf("peer message has version %d, expected %d", version, messageVersion)
	}
	var decoded message
	switch kind := r.readUvarint(); kind {
	case kindHeartbeat:
		decoded = heartbeat{r.readUvarint(), r.readUvarint() != 0, r.readUvarint(), readList(r, (*fieldReader).readUvarint)}
	case kindProposal:
		decoded = proposal{r.readUvarint(), readList(r, readBatch)}
	case kindClaimNotice:
		decoded = claimNotice{r.readUvarint(), readList(r, readBatchID)}
	case kindAnnouncement:
		decoded = announcement{r.readUvarint(), int64(r.readUvarint()), r.readUvarint(), uint32(r.readUvarint()), readList(r, readBatchID)}
	default:
		return nil, fmt.Errorf("peer message has unknown kind %d", kind)
	}
	return decoded, r.finish()
}
