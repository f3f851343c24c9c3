package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// RequestWindow is how long responses are kept, and how far the timestamp
	// of a UUIDv7 request ID may differ from the log's date.
	RequestWindow = 10 * time.Minute
	// maxStoredResponseBytes fits the previous value of any one key.
	maxStoredResponseBytes = 2 << 20
	// maxEntryResponseBytes bounds the keys and values that one entry's small
	// requests can copy into stored responses.
	maxEntryResponseBytes = 32 << 20
	// maxEvictedChunks spreads over several entries the eviction that follows an idle period.
	maxEvictedChunks = 4096
)

// Errors about request IDs. The request that receives one had no effect.
var (
	ErrRequestIDReused = status.Error(codes.InvalidArgument,
		"tailrace: request ID was already used with another request or by another user")
	ErrRequestIDTooOld = status.Errorf(codes.FailedPrecondition,
		"tailrace: request ID has a UUIDv7 timestamp more than %v in the past; an earlier attempt may have taken effect", RequestWindow)
	ErrRequestIDInFuture = status.Errorf(codes.InvalidArgument,
		"tailrace: request ID has a UUIDv7 timestamp more than %v in the future; check the client's clock", RequestWindow)
)

// requestRecord is what the state remembers of a request ID.
//
// A request takes effect at most once, without a time limit. The record of a
// UUIDv7 is keyed by its timestamp, and the calendar refuses the timestamps of
// evicted records, so an ID is always either remembered or refused. Any other
// ID also has a record without a response, which is never evicted.
type requestRecord struct {
	user        string
	fingerprint int64
	revision    int64
	date        int64
	response    responseKind
	code        codes.Code
	// body is the encoded response if code is OK, and otherwise the error message.
	body []byte
	// baseRevision precedes the request. It is stored only with an outline.
	baseRevision int64
	// isEvicted is set by findRequest if only the permanent record is left. It is not stored.
	isEvicted bool
}

// responseKind says what a record holds of the first response. The values are stored.
type responseKind uint64

const (
	responseAbsent responseKind = iota
	responseWhole
	// responseOutline is that of a DeferredResponse. It needs FeatureBoundedApply.
	responseOutline
	// responseStrictOutline replaces responseOutline from FeatureStrictApply on: its keys-only ranges have leases.
	responseStrictOutline
)

func (k responseKind) isOutline() bool { return k == responseOutline || k == responseStrictOutline }

func (record *requestRecord) encode(w *codec.Writer) {
	w.WriteString(record.user)
	w.WriteInt(record.fingerprint)
	w.WriteInt(record.revision)
	w.WriteInt(record.date)
	w.WriteUint(uint64(record.response))
	w.WriteUint(uint64(record.code))
	w.WriteBytes(record.body)
	if record.response.isOutline() {
		w.WriteInt(record.baseRevision)
	}
}

func (record *requestRecord) decode(r *codec.Reader) {
	*record = requestRecord{
		user: r.ReadString(), fingerprint: r.ReadInt(), revision: r.ReadInt(), date: r.ReadInt(),
		response: responseKind(r.ReadUint()), code: codes.Code(r.ReadUint()), body: r.ReadBytes(),
	}
	if record.response.isOutline() {
		record.baseRevision = r.ReadInt()
	} else if record.response > responseStrictOutline {
		r.Fail(fmt.Errorf("unknown response kind %d", record.response))
	}
}

// requestID is a parsed request ID.
type requestID struct {
	key      requestKey
	isUUIDv7 bool
	// timestamp is that of a UUIDv7, and otherwise the date of the first attempt.
	timestamp int64
}

func (a *applier) parseRequestID(text string) requestID { return newRequestID(text, a.getDate()) }

func newRequestID(text string, date int64) requestID {
	if parsed, err := uuid.Parse(text); err == nil && parsed.Version() == 7 && parsed.Variant() == uuid.RFC4122 {
		return requestID{key: requestKey(parsed), isUUIDv7: true, timestamp: int64(binary.BigEndian.Uint64(parsed[:]) >> 16)}
	}
	digest := sha256.Sum256([]byte(text))
	return requestID{key: requestKey(digest[:]), timestamp: date}
}

func (id *requestID) formatPermanentKey() []byte {
	return append([]byte{prefixRequestID}, id.key[:]...)
}

// checkNewTimestamp returns the refusal of a UUIDv7 with timestamp that has no record.
func (s *snapshot) checkNewTimestamp(timestamp int64) error {
	isTooOld := s.isBelowLegacyFloor(timestamp)
	if s.hasAgeClock() {
		isFirstWindow := s.clock.age.Millis < RequestWindow.Milliseconds()
		isTooOld = timestamp < s.computeRequestFloor() || isFirstWindow && timestamp < s.responseAges.initialFloor
	}
	switch {
	case isTooOld || s.calendar.mayHaveEvicted(timestamp):
		return ErrRequestIDTooOld
	case timestamp-s.getDate() > RequestWindow.Milliseconds():
		return ErrRequestIDInFuture
	}
	return nil
}

// mayRemember reports whether a retry with timestamp may get its first answer although the date refuses new IDs.
func (s *snapshot) mayRemember(timestamp int64) bool {
	return timestamp >= s.requestFloor && containsTimestamp(s.responseAges.uuidSpans, timestamp)
}

// findRequest reports whether id was seen, and if so fills record.
func (a *applier) findRequest(id requestID, record *requestRecord) (found bool, err error) {
	var refusal error
	if id.isUUIDv7 {
		if refusal = a.checkNewTimestamp(id.timestamp); refusal != nil && !a.mayRemember(id.timestamp) {
			return false, refusal
		}
	} else {
		found, err = readRecord(a.batch, id.formatPermanentKey(), record.decode)
		if record.isEvicted = true; !found || err != nil || record.date < a.requestFloor {
			return found, err
		}
		id.timestamp = record.date
	}
	if err := a.admitBucket(id.timestamp); err != nil {
		return false, err
	}
	bucket, err := a.useBucket(id.timestamp)
	if err != nil {
		return false, err
	}
	encoded, err := a.findResponseRecord(bucket, id.key)
	if err != nil || encoded == nil {
		return found, cmp.Or(err, refusal)
	}
	return true, decodeRecord([]byte{prefixResponses}, encoded, record.decode)
}

// getError returns the answer to a retry, or nil if body holds a response.
func (record *requestRecord) getError() error {
	switch {
	case record.response == responseAbsent && record.code == codes.OK:
		return newLostResponseError(record.revision, "its response is not stored")
	case record.response == responseAbsent:
		return status.Errorf(codes.FailedPrecondition, "tailrace: request was refused with code %v and had no effect; send it under a new request ID", record.code)
	case record.code != codes.OK:
		return status.Error(record.code, string(record.body))
	}
	return nil
}

func (record *requestRecord) matchesRequest(c *command.Command, fingerprint int64) bool {
	return record.fingerprint == fingerprint && record.user == c.Identity.User
}

// computeFingerprint overwrites scratch.
func computeFingerprint(c *command.Command, scratch *codec.Writer) int64 {
	if c.Auth != nil {
		// Each attempt has its own bcrypt salt or token key.
		operation := *c.Auth
		operation.Secret = nil
		c = &command.Command{Auth: &operation}
	}
	*scratch = (*scratch)[:0]
	c.EncodePayload(scratch)
	return hashBytes(*scratch)
}

// executeOnce executes an authorized command that has a request ID, or repeats the first answer.
func (a *applier) executeOnce(c *command.Command) (proto.Message, error) {
	id, fingerprint := a.parseRequestID(c.RequestID), computeFingerprint(c, &a.scratch)
	var record requestRecord
	found, err := a.findRequest(id, &record)
	switch {
	case err != nil:
	case found && !record.matchesRequest(c, fingerprint):
		err = ErrRequestIDReused
	case !found && !id.isUUIDv7:
		err = a.checkPermanentIDSpace()
	case !found && a.isInRefusedSpan(id.timestamp) && IsGrowth(c):
		err = rpctypes.ErrGRPCNoSpace
	}
	if err != nil {
		a.hashError(err)
		return nil, a.markUnrecordedRefusal(c, id, err)
	}
	if found {
		a.isRepeat = true
		return a.repeatResponse(c, &record)
	}

	// Every member builds the response up to the same size, whether or not it proposed c.
	a.query.budget = a.newStoredBudget()
	baseRevision := a.batch.Stats().Revision
	var response proto.Message
	refusal := a.checkResponseSpace(c)
	if c.Annotations.Refusal != "" {
		refusal = status.Error(codes.ResourceExhausted, c.Annotations.Refusal)
	}
	if refusal == nil {
		response, refusal = a.execute(c)
	} else {
		a.hashError(refusal)
	}
	lacksSpace := c.Annotations.Refusal != "" || errors.Is(refusal, rpctypes.ErrGRPCNoSpace)
	if refusal != nil && (!isClientError(refusal) || isDeferral(refusal) || lacksSpace && !a.reserveRefusalRecord(id)) {
		return nil, a.markUnrecordedRefusal(c, id, refusal)
	}
	record = requestRecord{user: c.Identity.User, fingerprint: fingerprint, revision: a.batch.Stats().Revision, date: a.getDate()}
	if a.rules.recordsRefusals {
		record.code = status.Code(refusal) // The permanent record must not pass for that of an applied write.
	}
	if !id.isUUIDv7 {
		writeRecord(a.batch, id.formatPermanentKey(), record.encode)
		a.requestIDCount++
	}
	if refusal != nil {
		record.response, record.code, record.body = responseWhole, status.Code(refusal), []byte(status.Convert(refusal).Message())
	} else if err := a.recordResponse(c, id, response, baseRevision, &record); err != nil {
		return nil, err
	}
	if err := a.storeRequest(id, &record); err != nil {
		return nil, err
	}
	return response, refusal
}

// recordResponse adds response to record: whole if it fits the budget and has space, and otherwise its outline.
func (a *applier) recordResponse(c *command.Command, id requestID, response proto.Message, baseRevision int64, record *requestRecord) (err error) {
	budget := &a.query.budget
	a.entryResponseKeyCount += budget.keyCount
	switch {
	case !budget.isExceeded() && a.canStoreWholeResponse(budget.used):
		record.response = responseWhole
		a.entryResponseBytes += budget.peak
		a.meter.addStoredResponse(budget.peak)
	case !a.rules.storesResponseOutlines:
		return nil
	default:
		if !budget.isExceeded() {
			response = proto.Clone(response) // The first attempt keeps the keys and values.
		}
		record.response, record.baseRevision = responseOutline, baseRevision
		if a.rules.keepsLeasesInKeysOnly {
			record.response = responseStrictOutline
		}
		a.holdForRetries(id.timestamp, newDeferredResponse(c, response, baseRevision, record.revision).oldestRevision)
		// What was read in vain counts too, so that an entry of such requests stops reading.
		a.entryResponseBytes += budget.peak
	}
	a.responseBuffer, err = proto.MarshalOptions{}.MarshalAppend(a.responseBuffer[:0], response)
	record.body = a.responseBuffer
	if record.response == responseWhole && budget.used > maxUnchargedResponseBytes || hasLargeOutline(c.Txn) {
		a.chargeResponse(id.timestamp, int64(len(record.body)))
	}
	return err
}

func (a *applier) storeRequest(id requestID, record *requestRecord) error {
	bucket, err := a.useBucket(id.timestamp)
	if err != nil {
		return err
	}
	a.retainTimestamp(id.timestamp, id.isUUIDv7)
	a.scratch = a.scratch[:0]
	record.encode(&a.scratch)
	a.addResponseRecord(bucket, id.key, a.scratch)
	a.updateHash(hashBytes(id.key[:]), record.fingerprint, a.entryResponseBytes)
	return nil
}

func (a *applier) repeatResponse(c *command.Command, record *requestRecord) (proto.Message, error) {
	a.updateHash(record.revision)
	if record.response == responseAbsent {
		a.repeated = a.recoverResponse(c, record)
	}
	if err := record.getError(); err != nil {
		return nil, err
	}
	if !a.needsResult && c.LeaseGrant == nil {
		return nil, nil
	}
	// A retry is idempotent, so the proposer may send it again once it has memory for the result.
	if a.resultBytes += int64(len(record.body)); a.resultBytes > maxResultBytes && len(record.body) > int(trivialWork.bytes) {
		return nil, ErrDeferred
	}
	response := newEmptyResponse(c)
	if err := proto.Unmarshal(record.body, response); err != nil {
		return nil, err
	}
	if record.response.isOutline() {
		a.repeated = newDeferredResponse(c, response, record.baseRevision, record.revision)
		a.repeated.keepsLeases = record.response == responseStrictOutline
		if a.repeated.oldestRevision < min(a.batch.Stats().CompactedRevision, a.holds.getOldestForRetries()) {
			a.repeated = nil
			return nil, newLostResponseError(record.revision, "the history that its response needs was compacted")
		}
	}
	// The client starts the TTL when this response arrives, so the lease must last that long.
	if grant, isGrant := response.(*pb.LeaseGrantResponse); isGrant && !a.repeatGrant(grant) {
		return nil, rpctypes.ErrGRPCLeaseNotFound
	}
	return response, nil
}

func newEmptyResponse(c *command.Command) proto.Message {
	switch c.Kind() {
	case command.KindPut:
		return &pb.PutResponse{}
	case command.KindDeleteRange:
		return &pb.DeleteRangeResponse{}
	case command.KindTxn:
		return &pb.TxnResponse{}
	case command.KindCompact:
		return &pb.CompactionResponse{}
	case command.KindLeaseGrant:
		return &pb.LeaseGrantResponse{}
	case command.KindLeaseRevoke:
		return &pb.LeaseRevokeResponse{}
	case command.KindAlarm:
		return &pb.AlarmResponse{}
	default:
		return c.Auth.NewResponse(nil)
	}
}

func (s *snapshot) computeRequestFloor() int64 {
	return (s.getDate() - RequestWindow.Milliseconds()) / bucketMillis * bucketMillis
}

// evictResponses raises the floor and deletes the responses that it passes.
func (a *applier) evictResponses() error {
	floor := a.getEvictionFloor()
	if floor <= a.requestFloor {
		return nil
	}
	previousFloor := a.requestFloor
	a.requestFloor = floor
	defer a.releaseEvictedResponses()
	isTracked := a.rules.tracksEvictions
	if isTracked && !a.calendar.isTracking {
		a.calendar.startTracking(previousFloor)
		a.writeHashedRecord([]byte{prefixCalendar}, a.calendar.encode)
	}
	if a.chunkCount == 0 {
		return nil
	}
	chunkLimit := math.MaxInt
	if isTracked {
		chunkLimit = maxEvictedChunks
	}
	buckets, reachedFloor, err := a.responses.evict(a.batch, previousFloor, floor, chunkLimit)
	a.requestFloor = reachedFloor
	a.chunkCount -= int64(len(buckets))
	if isTracked && len(buckets) > 0 {
		for _, number := range slices.Compact(buckets) {
			a.recordEviction(getBucketSpan(number))
		}
		a.writeHashedRecord([]byte{prefixCalendar}, a.calendar.encode)
	}
	return err
}
