package command

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/clustername"
	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// Limits on requests. All but maxRequestIDBytes are etcd's defaults. WorkLimits can replace the first two.
const (
	MaxRequestBytes = 1536 << 10
	// MaxTxnOperations is shared by a transaction and those that enclose it,
	// so it also bounds the nesting depth.
	MaxTxnOperations  = 128
	maxRequestIDBytes = 256
	// MinLeaseTTL and MaxLeaseTTL are in seconds. A lower TTL is raised.
	MinLeaseTTL = 2
	MaxLeaseTTL = 9_000_000_000
)

// ValidateRequestID checks the length of a request ID.
func ValidateRequestID(id string) error {
	if len(id) > maxRequestIDBytes {
		return status.Errorf(codes.InvalidArgument, "tailrace: request ID has %d bytes, the limit is %d", len(id), maxRequestIDBytes)
	}
	return nil
}

// ValidateRange checks a Range request.
func ValidateRange(request *pb.RangeRequest) error {
	switch {
	case len(request.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.SortOrder < pb.RangeRequest_NONE, request.SortOrder > pb.RangeRequest_DESCEND,
		request.SortTarget < pb.RangeRequest_KEY, request.SortTarget > pb.RangeRequest_VALUE:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

// ValidateRangeStream checks a RangeStream request.
func ValidateRangeStream(request *pb.RangeRequest) error {
	if err := ValidateRange(request); err != nil {
		return err
	}
	if !IsKeyOrdered(request) && request.SortOrder != pb.RangeRequest_NONE {
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	}
	if HasRevisionFilter(request) {
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	}
	return nil
}

// IsKeyOrdered reports whether request selects ascending key order.
func IsKeyOrdered(request *pb.RangeRequest) bool {
	return request.SortTarget == pb.RangeRequest_KEY && request.SortOrder != pb.RangeRequest_DESCEND
}

// HasRevisionFilter reports whether request bounds create or mod revisions.
func HasRevisionFilter(request *pb.RangeRequest) bool {
	return request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0
}

// ValidatePut checks a Put request.
func (l WorkLimits) ValidatePut(request *pb.PutRequest) error {
	switch {
	case len(request.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.IgnoreValue && len(request.Value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return l.validateSize(len(request.Key) + len(request.Value))
}

// ValidateDeleteRange checks a DeleteRange request.
func (l WorkLimits) ValidateDeleteRange(request *pb.DeleteRangeRequest) error {
	if len(request.GetKey()) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return l.validateSize(len(request.Key) + len(request.RangeEnd))
}

// ValidateLeaseGrant checks a LeaseGrant request.
func ValidateLeaseGrant(request *pb.LeaseGrantRequest) error {
	if request.TTL > MaxLeaseTTL {
		return rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	return nil
}

func (l WorkLimits) validateSize(size int) error {
	if int64(size) > l.GetRequestBytes() {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// ValidateTxn checks a Txn request.
func (l WorkLimits) ValidateTxn(request *pb.TxnRequest) error {
	if err := l.validateOperations(request, int(l.getTxnOperations())); err != nil {
		return err
	}
	for _, branch := range GetBranches(request) {
		if len(branch) == 1 && branch[0].GetRequestTxn() == nil {
			continue
		}
		if _, err := collectWrites(branch); err != nil {
			return err
		}
	}
	if IsReadOnlyTxn(request) {
		return nil
	}
	return l.validateSize(proto.Size(request))
}

// GetBranches returns the success and failure operations of request.
func GetBranches(request *pb.TxnRequest) [2][]*pb.RequestOp {
	return [2][]*pb.RequestOp{request.GetSuccess(), request.GetFailure()}
}

// IsReadOnlyTxn reports whether both branches hold only Range operations.
func IsReadOnlyTxn(request *pb.TxnRequest) bool {
	return matchOperations(request, func(operation *pb.RequestOp) bool { return operation.GetRequestRange() != nil })
}

// IsSerializableTxn reports whether both branches hold only serializable Range operations.
func IsSerializableTxn(request *pb.TxnRequest) bool {
	return matchOperations(request, func(operation *pb.RequestOp) bool { return operation.GetRequestRange().GetSerializable() }) &&
		// etcd answers a transaction of comparisons alone from stale state,
		// although nothing in it asks for that.
		len(request.Success)+len(request.Failure) != 0
}

func matchOperations(request *pb.TxnRequest, matches func(*pb.RequestOp) bool) bool {
	for _, branch := range GetBranches(request) {
		for _, operation := range branch {
			if !matches(operation) {
				return false
			}
		}
	}
	return true
}

func (l WorkLimits) validateOperations(request *pb.TxnRequest, operationLimit int) error {
	operationCount := max(len(request.Compare), len(request.Success), len(request.Failure))
	if operationCount > operationLimit {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, compare := range request.Compare {
		if len(compare.GetKey()) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
	}
	for _, branch := range GetBranches(request) {
		for _, operation := range branch {
			var err error
			switch {
			case operation.GetRequestRange() != nil:
				err = ValidateRange(operation.GetRequestRange())
			case operation.GetRequestPut() != nil:
				err = l.ValidatePut(operation.GetRequestPut())
			case operation.GetRequestDeleteRange() != nil:
				err = l.ValidateDeleteRange(operation.GetRequestDeleteRange())
			case operation.GetRequestTxn() != nil:
				// A higher limit is for flat transactions alone, because the checks of nested ones are not linear.
				err = l.validateOperations(operation.GetRequestTxn(), min(operationLimit, MaxTxnOperations)-operationCount)
			default:
				err = rpctypes.ErrGRPCKeyNotFound
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// writeSet holds the keys that a branch may put and the ranges that it may delete.
type writeSet struct {
	puts    map[string]bool
	deletes []keyrange.Set
}

// addPuts fails if a key is already put or deleted.
func (s *writeSet) addPuts(keys map[string]bool) error {
	for key := range keys {
		if err := s.addPut([]byte(key)); err != nil {
			return err
		}
	}
	return nil
}

func (s *writeSet) addPut(key []byte) error {
	if s.puts[string(key)] {
		return rpctypes.ErrGRPCDuplicateKey
	}
	for _, deleted := range s.deletes {
		if deleted.Covers(keyrange.Range{Key: key}) {
			return rpctypes.ErrGRPCDuplicateKey
		}
	}
	s.puts[string(key)] = true
	return nil
}

// collectWrites rejects exactly the overlaps that etcd rejects. It accepts a put
// within an unbounded delete, and a nested put that a later nested transaction
// deletes.
func collectWrites(branch []*pb.RequestOp) (writeSet, error) {
	var deleted []keyrange.Range
	for _, operation := range branch {
		request := operation.GetRequestDeleteRange()
		if keys := (keyrange.Range{Key: request.GetKey(), End: request.GetRangeEnd()}); request != nil && !keys.IsUnbounded() {
			deleted = append(deleted, keys)
		}
	}
	writes := writeSet{puts: map[string]bool{}}
	if len(deleted) != 0 {
		writes.deletes = append(writes.deletes, keyrange.NewSet(deleted))
	}
	for _, operation := range branch {
		if nested := operation.GetRequestTxn(); nested != nil {
			if err := writes.addTxn(nested); err != nil {
				return writeSet{}, err
			}
		}
	}
	for _, operation := range branch {
		if put := operation.GetRequestPut(); put != nil {
			if err := writes.addPut(put.Key); err != nil {
				return writeSet{}, err
			}
		}
	}
	return writes, nil
}

// addTxn adds a nested transaction, whose branches exclude each other.
func (s *writeSet) addTxn(request *pb.TxnRequest) error {
	success, err := collectWrites(request.Success)
	if err != nil {
		return err
	}
	failure, err := collectWrites(request.Failure)
	if err != nil {
		return err
	}
	maps.Copy(success.puts, failure.puts)
	if err := s.addPuts(success.puts); err != nil {
		return err
	}
	if deletes := slices.Concat(success.deletes, failure.deletes); len(deletes) != 0 {
		s.deletes = append(s.deletes, keyrange.MergeSets(deletes))
	}
	return nil
}

// Validate repeats those checks of a client's request that take linear time and
// that apply relies on, so that no decodable command can harm it.
func (c *Command) Validate(l WorkLimits) error {
	switch c.Kind() {
	case KindPut:
		return l.ValidatePut(c.Put)
	case KindDeleteRange:
		return l.ValidateDeleteRange(c.DeleteRange)
	case KindTxn:
		return l.validateOperations(c.Txn, int(l.getTxnOperations()))
	case KindLeaseGrant:
		return ValidateLeaseGrant(c.LeaseGrant)
	case KindSettings:
		return ValidateSettings(*c.Settings)
	default:
		return nil
	}
}

// ValidateSettings checks the range of each setting.
func ValidateSettings(s Settings) error {
	if s.FeatureVersion < 1 || s.FeatureVersion > FeatureVersion || s.HistoryRetention < 0 || s.HistoryBytes < 0 || s.QuotaBytes <= 0 {
		return status.Errorf(codes.InvalidArgument,
			"tailrace: invalid settings %+v: FeatureVersion must be 1 to %d, QuotaBytes positive, and the history limits not negative",
			s, FeatureVersion)
	}
	if s.DeferredDeletionKeys != 0 && s.FeatureVersion < FeatureDeferredDeletion {
		return status.Errorf(codes.InvalidArgument, "tailrace: invalid settings %+v: DeferredDeletionKeys needs FeatureVersion %d", s, FeatureDeferredDeletion)
	}
	if s.WorkLimits != (WorkLimits{}) && s.FeatureVersion < FeatureBoundedApply {
		return status.Errorf(codes.InvalidArgument, "tailrace: the limits on commands and entries need feature version %d, not %d", FeatureBoundedApply, s.FeatureVersion)
	}
	if s.RecoveryWindow < 0 || s.RecoveryWindow != 0 && s.FeatureVersion < FeatureBoundedApply {
		return status.Errorf(codes.InvalidArgument, "tailrace: the recovery window must not be negative and needs feature version %d, but is %v at version %d",
			FeatureBoundedApply, s.RecoveryWindow, s.FeatureVersion)
	}
	if err := cmp.Or(s.WorkLimits.Validate(), s.ValidateClientLimits(), s.ValidateClusterName(), s.ValidateOperatorRole()); err != nil {
		return status.Errorf(codes.InvalidArgument, "tailrace: %v", err)
	}
	return nil
}

// ValidateOperatorRole checks OperatorRole, and names it as its flag does.
func (s Settings) ValidateOperatorRole() error {
	const maxRoleBytes = 256
	switch {
	case s.OperatorRole != "" && s.FeatureVersion < FeatureOperator:
		return fmt.Errorf("--operator-role needs feature version %d, not %d", FeatureOperator, s.FeatureVersion)
	case len(s.OperatorRole) > maxRoleBytes || !utf8.ValidString(s.OperatorRole):
		return fmt.Errorf("--operator-role must be UTF-8 of at most %d bytes, not %.40q", maxRoleBytes, s.OperatorRole)
	}
	return nil
}

// ValidateClusterName checks ClusterName, and names it as its flag does.
func (s Settings) ValidateClusterName() error {
	if s.ClusterName != "" && s.FeatureVersion < FeatureClusterName {
		return fmt.Errorf("--cluster-name needs feature version %d, not %d", FeatureClusterName, s.FeatureVersion)
	}
	return clustername.Validate(s.ClusterName)
}
