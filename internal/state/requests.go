package state

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/codec"
	"github.com/nilvane/tailrace/internal/command"
)

const (
	// RequestWindow is how long responses are kept, and how far the timestamp
	// of a UUIDv7 request ID may differ from log time.
	RequestWindow = 10 * time.Minute
	// evictionStepMillis is the granularity of the floor, so that few entries scan.
	evictionStepMillis = 100
	// maxStoredResponseBytes fits the previous value of any one key.
	maxStoredResponseBytes = 2 << 20
	timeSize               = 6
	requestHashSize        = 16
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
// UUIDv7 is keyed by its timestamp, and one rising floor both evicts records
// and refuses IDs, so an ID is always either remembered or refused. Any other
// ID also has a record without a response, which is never evicted.
type requestRecord struct {
	user        string
	fingerprint int64
	revision    int64
	logTime     int64
	hasResponse bool
	code        codes.Code
	// body is the encoded response if code is OK, and otherwise the error message.
	body []byte
}

func (record *requestRecord) encode(w *codec.Writer) {
	w.WriteString(record.user)
	w.WriteInt(record.fingerprint)
	w.WriteInt(record.revision)
	w.WriteInt(record.logTime)
	w.WriteBool(record.hasResponse)
	w.WriteUint(uint64(record.code))
	w.WriteBytes(record.body)
}

func (record *requestRecord) decode(r *codec.Reader) {
	*record = requestRecord{
		user: r.ReadString(), fingerprint: r.ReadInt(), revision: r.ReadInt(), logTime: r.ReadInt(),
		hasResponse: r.ReadBool(), code: codes.Code(r.ReadUint()), body: r.ReadBytes(),
	}
}

// formatResponseKey orders responses by time, as the bytes of a UUIDv7 do.
func formatResponseKey(unixMillis int64, suffix []byte) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(min(unixMillis, 1<<(8*timeSize)-1)))
	return slices.Concat([]byte{prefixResponse}, encoded[8-timeSize:], suffix)
}

// getRequestKey returns the key of the record that decides whether id was seen.
func (a *applier) getRequestKey(id string) ([]byte, error) {
	parsed, err := uuid.Parse(id)
	if err != nil || parsed.Version() != 7 || parsed.Variant() != uuid.RFC4122 {
		digest := sha256.Sum256([]byte(id))
		return slices.Concat([]byte{prefixRequestID}, digest[:requestHashSize]), nil
	}
	switch timestamp := int64(binary.BigEndian.Uint64(parsed[:]) >> 16); {
	case timestamp < a.requestFloor:
		return nil, ErrRequestIDTooOld
	case timestamp-a.logTime > RequestWindow.Milliseconds():
		return nil, ErrRequestIDInFuture
	default:
		return formatResponseKey(timestamp, parsed[timeSize:]), nil
	}
}

func (a *applier) computeFingerprint(c *command.Command) int64 {
	if c.Auth != nil {
		// Each attempt has its own bcrypt salt or token key.
		operation := *c.Auth
		operation.Secret = nil
		c = &command.Command{Auth: &operation}
	}
	a.scratch = a.scratch[:0]
	c.EncodePayload(&a.scratch)
	return hashBytes(a.scratch)
}

// executeOnce executes an authorized command that has a request ID, or repeats the first answer.
func (a *applier) executeOnce(c *command.Command) (proto.Message, error) {
	key, err := a.getRequestKey(c.RequestID)
	if err != nil {
		a.hashError(err)
		return nil, err
	}
	fingerprint := a.computeFingerprint(c)
	var record requestRecord
	found, err := readRecord(a.batch, key, record.decode)
	switch {
	case err != nil:
		return nil, err
	case found && (record.fingerprint != fingerprint || record.user != c.Identity.User):
		a.hashError(ErrRequestIDReused)
		return nil, ErrRequestIDReused
	case found:
		return a.repeatResponse(c, key, record)
	}

	a.query.budget.limit = max(a.query.budget.limit, maxStoredResponseBytes)
	response, refusal := a.execute(c)
	// Remembering a NOSPACE refusal would grow the state beyond its quota.
	if refusal != nil && (!isClientError(refusal) || errors.Is(refusal, rpctypes.ErrGRPCNoSpace)) {
		return nil, refusal
	}
	record = requestRecord{user: c.Identity.User, fingerprint: fingerprint, revision: a.batch.Stats().Revision, logTime: a.logTime}
	if key[0] == prefixRequestID {
		writeRecord(a.batch, key, record.encode)
		a.requestIDCount++
		key = formatResponseKey(a.logTime, key[1:])
	}
	if refusal != nil {
		record.hasResponse, record.code, record.body = true, status.Code(refusal), []byte(status.Convert(refusal).Message())
	} else if a.query.budget.peak <= maxStoredResponseBytes {
		if a.scratch, err = (proto.MarshalOptions{}).MarshalAppend(a.scratch[:0], response); err != nil {
			return nil, err
		}
		record.hasResponse, record.body = true, a.scratch
	}
	writeRecord(a.batch, key, record.encode)
	a.responseCount++
	a.updateHash(hashBytes(key), fingerprint)
	return response, refusal
}

func (a *applier) repeatResponse(c *command.Command, key []byte, record requestRecord) (proto.Message, error) {
	if key[0] == prefixRequestID {
		if _, err := readRecord(a.batch, formatResponseKey(record.logTime, key[1:]), record.decode); err != nil {
			return nil, err
		}
	}
	a.updateHash(record.revision)
	if !record.hasResponse {
		return nil, newLostResponseError(record.revision, "its response is no longer stored")
	}
	if record.code != codes.OK {
		return nil, status.Error(record.code, string(record.body))
	}
	response := newEmptyResponse(c)
	if err := proto.Unmarshal(record.body, response); err != nil {
		return nil, err
	}
	if grant, isGrant := response.(*pb.LeaseGrantResponse); isGrant {
		// The client starts the TTL when this response arrives.
		a.renewLease(grant.ID)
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

// evictResponses raises the floor and deletes the responses that it passes.
func (a *applier) evictResponses() error {
	floor := (a.logTime - RequestWindow.Milliseconds()) / evictionStepMillis * evictionStepMillis
	if floor <= a.requestFloor {
		return nil
	}
	previousFloor := a.requestFloor
	a.requestFloor = floor
	if a.responseCount == 0 {
		return nil
	}
	return a.batch.ScanMetadata(formatResponseKey(previousFloor, nil), formatResponseKey(floor, nil), func(key, _ []byte) bool {
		a.batch.DeleteMetadata(slices.Clone(key))
		a.responseCount--
		return true
	})
}
