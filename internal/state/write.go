package state

import (
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// checkPut returns the error that prevents request from executing.
func (a *applier) checkPut(request *pb.PutRequest) error {
	if request.Lease != 0 && a.leases[request.Lease] == nil {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	if err := a.checkKeySize(request.Key); err != nil {
		return err
	}
	cost := work{keys: writeCost}
	if request.IgnoreValue || request.IgnoreLease {
		current, err := a.batch.Get(request.Key, true)
		if err != nil {
			return err
		} else if current == nil {
			return rpctypes.ErrGRPCKeyNotFound
		}
		cost.keys += lookupCost
	}
	if request.IgnoreValue {
		var err error
		if cost.bytes, err = a.batch.GetValueSize(request.Key); err != nil {
			return err
		}
	}
	valueSize := int64(len(request.Value)) + cost.bytes
	if err := a.checkPrefixQuotas(request.Key, valueSize); err != nil {
		return err
	}
	if err := a.checkChurn(request.Key, valueSize); err != nil {
		return err
	}
	return a.meter.reservePut(cost)
}

// checkKeySize refuses a long key unless it exists, so that lowering the limit leaves stored keys usable.
func (a *applier) checkKeySize(key []byte) error {
	if !a.rules.limitsKeySize || int64(len(key)) <= a.meter.maxKeyBytes {
		return nil
	}
	if current, err := a.batch.Get(key, true); err != nil || current != nil {
		return err
	}
	return a.newKeySizeError("key", len(key))
}

// IsKeySizeError reports whether a member has refused a new key for its size.
func IsKeySizeError(err error) bool {
	return status.Code(err) == codes.InvalidArgument && strings.HasSuffix(err.Error(), "settings --max-key-size")
}

func (a *applier) newKeySizeError(noun string, size int) error {
	return status.Errorf(codes.InvalidArgument,
		"tailrace: new %s has %d bytes, more than %d, which is the limit; shorten it, or raise the limit with tailrace settings --max-key-size",
		noun, size, a.meter.maxKeyBytes)
}

func (a *applier) executePut(request *pb.PutRequest) (*pb.PutResponse, error) {
	value, leaseID := request.Value, request.Lease
	if request.IgnoreValue || request.IgnoreLease {
		// current is nil if this transaction has deleted the key since checkPut.
		current, err := a.batch.Get(request.Key, !request.IgnoreValue)
		if err != nil {
			return nil, err
		}
		if request.IgnoreValue {
			value = current.GetValue()
		}
		if request.IgnoreLease {
			leaseID = current.GetLease()
		}
	}
	budget := &a.query.budget
	needsPrevious := request.PrevKv && budget.examine(lookupCost)
	previous, err := a.batch.Put(request.Key, value, leaseID, needsPrevious)
	if err != nil {
		return nil, err
	}
	a.recordChurn(request.Key, int64(len(value)))
	if previous.GetLease() != leaseID {
		a.batch.DetachKey(previous.GetLease(), request.Key)
		a.batch.AttachKey(leaseID, request.Key)
		a.recordLockCreator(leaseID, request.Key)
	}
	a.updateHash(hashBytes(request.Key), hashBytes(value), leaseID, previous.GetModRevision(), previous.GetVersion())
	if !budget.needsResponse() {
		return nil, nil
	}
	response := &pb.PutResponse{Header: a.query.newHeader()}
	if needsPrevious && previous != nil && budget.charge(previous) {
		response.PrevKv = previous
	}
	return response, nil
}
