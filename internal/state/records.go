package state

import (
	"encoding/binary"
	"fmt"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// formatVersion covers every metadata record. It is stored in the progress record.
const formatVersion = 1

// The first byte of a metadata key.
const (
	prefixAlarms     = 'A'
	prefixBatches    = 'B'
	prefixCatalog    = 'C'
	prefixHolds      = 'H'
	prefixCalendar   = 'T'
	prefixMarks      = 'M'
	prefixProgress   = 'P'
	prefixSettings   = 'S'
	prefixAuth       = 'U'
	prefixDebt       = 'W'
	prefixChurn      = 'N'
	prefixResident   = 'R'                   // + bucket
	prefixOverflow   = 'o'                   // + bucket + request key
	prefixRequestID  = 'i'                   // + hash of the ID
	prefixAttachment = mvcc.AttachmentPrefix // + lease ID + key
	prefixLease      = 'l'                   // + lease ID
	prefixQuota      = 'q'                   // + key prefix
	prefixResponses  = 'r'                   // + bucket + position
	prefixLeaseTick  = 't'                   // + position
	prefixAuthRecord = 'u'                   // + key of an auth.Record; these replace prefixAuth

	prefixCompactionRequest = 'O'
	prefixResponseUsage     = 'E'
	prefixDateReturn        = 'J'
	prefixClock             = 'D'
	prefixResponseAges      = 'G'
	prefixCheckpointAges    = 'K'
)

// progress holds the scalars that nearly every entry changes.
type progress struct {
	clusterID uint64
	position  uint64
	logTime   int64
	hash      uint64

	leaseCount int64
	leaseClock LeaseClock

	// requestFloor is the timestamp below which no response is stored.
	requestFloor int64
	// chunkCount counts the chunks of responses, requestIDCount the IDs that are remembered permanently.
	chunkCount     int64
	requestIDCount int64
}

func (p *progress) encodeProgress(w *codec.Writer) {
	for _, field := range [...]uint64{formatVersion, p.clusterID, p.position, p.hash, p.leaseClock.TickCount} {
		w.WriteUint(field)
	}
	for _, field := range [...]int64{p.logTime, p.leaseCount, p.leaseClock.Millis, p.requestFloor, p.chunkCount, p.requestIDCount} {
		w.WriteInt(field)
	}
}

func (p *progress) decodeProgress(r *codec.Reader) {
	if version := r.ReadUint(); version != formatVersion {
		r.Fail(fmt.Errorf("%w: state version %d", mvcc.ErrUnknownFormat, version))
	}
	for _, field := range [...]*uint64{&p.clusterID, &p.position, &p.hash, &p.leaseClock.TickCount} {
		*field = r.ReadUint()
	}
	for _, field := range [...]*int64{&p.logTime, &p.leaseCount, &p.leaseClock.Millis, &p.requestFloor, &p.chunkCount, &p.requestIDCount} {
		*field = r.ReadInt()
	}
}

// readRecord passes the record at key to decode, if it exists.
func readRecord(reader mvcc.Reader, key []byte, decode func(*codec.Reader)) (found bool, err error) {
	value, found, err := reader.GetMetadata(key)
	if err != nil || !found {
		return false, err
	}
	return true, decodeRecord(key, value, decode)
}

func decodeRecord(key, value []byte, decode func(*codec.Reader)) error {
	r := codec.NewReader(value)
	decode(r)
	if err := r.Finish(); err != nil {
		return fmt.Errorf("decode state record %q: %w", key, err)
	}
	return nil
}

func writeRecord(batch *mvcc.Batch, key []byte, encode func(*codec.Writer)) {
	w := make(codec.Writer, 0, 64)
	encode(&w)
	batch.SetMetadata(key, w)
}

// scanRecords visits the records in [start, end) and stops at the first error.
func scanRecords(reader mvcc.Reader, start, end []byte, visit func(key, value []byte) error) error {
	var visitErr error
	if err := reader.ScanMetadata(start, end, func(key, value []byte) bool {
		visitErr = visit(key, value)
		return visitErr == nil
	}); err != nil {
		return err
	}
	return visitErr
}

// leaseKeySize is the length of a prefix and a lease ID.
const leaseKeySize = 1 + 8

func formatLeaseKey(prefix byte, id int64, suffix []byte) []byte {
	key := append(make([]byte, 0, leaseKeySize+len(suffix)), prefix)
	return append(binary.BigEndian.AppendUint64(key, uint64(id)), suffix...)
}
