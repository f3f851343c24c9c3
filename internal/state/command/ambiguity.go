package command

import (
	"bytes"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// These functions refuse or escape requests that apply accepts but misreads. Only the proposer calls them, so they are no apply rules.

// CheckRequestIDIsDistinct refuses an ID whose first and last byte apply would take for braces, and ignore.
func CheckRequestIDIsDistinct(id string) error {
	const bracedLength = 38
	if len(id) != bracedLength || id[0] == '{' && id[bracedLength-1] == '}' {
		return nil
	}
	if _, isUUIDv7 := parseUUIDv7(id); isUUIDv7 {
		return status.Errorf(codes.InvalidArgument, "tailrace: request ID %q has one byte on each side of a UUIDv7; send the UUID alone, or add another byte", id)
	}
	return nil
}

// EscapeRequestID appends a byte that no metadata can hold to 32 hexadecimal digits, such as a digest, that apply would
// take for a UUIDv7 of an implausible year. The years are fixed, so that no clock can give two attempts different IDs.
func EscapeRequestID(id string) string {
	const digitCount, minYear, maxYear = 32, 2025, 2074
	if len(id) != digitCount {
		return id
	}
	if parsed, isUUIDv7 := parseUUIDv7(id); isUUIDv7 {
		if year := time.Unix(parsed.Time().UnixTime()).UTC().Year(); year < minYear || year > maxYear {
			return id + "\x00"
		}
	}
	return id
}

func parseUUIDv7(id string) (_ uuid.UUID, isUUIDv7 bool) {
	parsed, err := uuid.Parse(id)
	return parsed, err == nil && parsed.Version() == 7 && parsed.Variant() == uuid.RFC4122
}

// CheckPutsKeepNoDeletedKey refuses a put with ignore_value or ignore_lease that may follow
// an unbounded deletion of its key. ValidateTxn refuses that for other deletions.
func CheckPutsKeepNoDeletedKey(request *pb.TxnRequest) error {
	_, err := findUnboundedDeletion(request, nil)
	return err
}

// findUnboundedDeletion returns the lowest key from which all may be deleted after request. start is that before it, or nil.
func findUnboundedDeletion(request *pb.TxnRequest, start []byte) (lowest []byte, err error) {
	for _, branch := range GetBranches(request) {
		deletedFrom := start
		for _, operation := range branch {
			put, deletion := operation.GetRequestPut(), operation.GetRequestDeleteRange()
			switch {
			case (put.GetIgnoreValue() || put.GetIgnoreLease()) && deletedFrom != nil && bytes.Compare(put.Key, deletedFrom) >= 0:
				return nil, rpctypes.ErrGRPCDuplicateKey
			case bytes.Equal(deletion.GetRangeEnd(), []byte{0}):
				deletedFrom = selectLowerKey(deletedFrom, deletion.Key)
			case operation.GetRequestTxn() != nil:
				if deletedFrom, err = findUnboundedDeletion(operation.GetRequestTxn(), deletedFrom); err != nil {
					return nil, err
				}
			}
		}
		lowest = selectLowerKey(lowest, deletedFrom)
	}
	return lowest, nil
}

// selectLowerKey ignores a nil key.
func selectLowerKey(first, second []byte) []byte {
	if first == nil || second != nil && bytes.Compare(second, first) < 0 {
		return second
	}
	return first
}
