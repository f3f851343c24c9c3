package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// In the time of one small call, a range returns or examines this many keys, and a watch stream sends this many responses.
	returnedKeysPerOperation   = 8
	examinedKeysPerOperation   = 32
	watchResponsesPerOperation = 4
	// maxCountedKeys bounds the part of a range's count that is charged afterwards. A longer scan pays for each turn, and a count alone scans less.
	maxCountedKeys = 1024
	// rangeOperationCount is the number of puts that apply does in the time of one comparison, read or deletion of a range.
	rangeOperationCount = 16
	// jsonCostFactor is the time that a byte takes as JSON, relative to protobuf.
	jsonCostFactor = 4
	// commandOverheadBytes is about the size of a command in the log, without its keys and values.
	commandOverheadBytes = 32
)

func getReadDemand(cost int64) admission.Demand {
	return admission.Demand{admission.HeavyReads: cost, admission.Serving: cost}
}

func getScanCost(keyCount int) int64 {
	return admission.GetCost(keyCount, 0) / examinedKeysPerOperation
}

func getWatchResponseCost(byteCount int) int64 {
	return admission.GetCost(1, 0)/watchResponsesPerOperation + int64(byteCount)
}

// chargeRead charges the caller for a large response. Admission has paid for a small one.
func (s *Server) chargeRead(ctx context.Context, result response) {
	if cost := getResponseCost(result); cost > admission.GetCost(1, 0) {
		s.admission.Charge(s.getCaller(ctx), cost)
	}
}

// waitForReadDebts precedes a read that may be large. Thousands may have been admitted before the first of them was charged.
func (s *Server) waitForReadDebts(ctx context.Context) {
	s.admission.WaitForDebts(ctx, func() admission.Caller { return s.getCaller(ctx) })
}

// payForJSON delays a caller whose conversions exceed its share.
func (s *Server) payForJSON(ctx context.Context, byteCount int64) {
	if s.admission.NewMeter(s.getCaller(ctx)).Pay(ctx, jsonCostFactor*byteCount) {
		s.recordThrottling(ctx, nil)
	}
}

func getResponseCost(result response) (cost int64) {
	switch result := result.(type) {
	case *pb.RangeResponse:
		cost = getScanCost(int(min(result.GetCount(), maxCountedKeys)))
		for _, pair := range result.GetKvs() {
			cost += getReturnedKeyCost(len(pair.Key) + len(pair.Value))
		}
	case *pb.PutResponse:
		cost = int64(len(result.GetPrevKv().GetValue()))
	case *pb.DeleteRangeResponse:
		for _, pair := range result.GetPrevKvs() {
			cost += getReturnedKeyCost(len(pair.Key) + len(pair.Value))
		}
	case *pb.TxnResponse:
		for _, operation := range result.GetResponses() {
			cost += getResponseCost(operation.GetResponseRange()) + getResponseCost(operation.GetResponseTxn()) +
				getResponseCost(operation.GetResponsePut()) + getResponseCost(operation.GetResponseDeleteRange())
		}
	case *pb.LeaseLeasesResponse:
		cost = getScanCost(len(result.GetLeases()))
	case *pb.LeaseTimeToLiveResponse:
		for _, key := range result.GetKeys() {
			cost += getScanCost(1) + int64(len(key))
		}
	}
	return cost
}

func getReturnedKeyCost(byteCount int) int64 {
	return admission.GetCost(1, 0)/returnedKeysPerOperation + int64(byteCount)
}

// getWriteDemand estimates the work of logging and applying proposal.
func getWriteDemand(proposal *command.Command) admission.Demand {
	size := requestSize{operationCount: 1}
	switch {
	case proposal.Put != nil:
		size.addPut(proposal.Put)
	case proposal.DeleteRange != nil:
		size.addDeletion(proposal.DeleteRange)
	case proposal.Txn != nil:
		size = measureTxn(proposal.Txn)
	}
	cost := admission.GetCost(size.operationCount, size.byteCount)
	demand := admission.Demand{
		admission.HeavyWrites: admission.GetWriteCost(size.operationCount+rangeOperationCount*size.rangeCount, size.byteCount),
		admission.Serving:     cost, admission.Apply: cost, admission.LogSpace: int64(commandOverheadBytes*size.operationCount + size.byteCount),
	}
	if size.returnsValues { // It then waits until its connection has paid for earlier responses.
		demand[admission.HeavyReads] = admission.GetCost(1, 0)
	}
	return demand
}

// estimateReturnedBytes counts the large values of single keys that apply will read for the response
// to proposal. A burst of such writes would be in the log before the first response was charged.
func (s *Server) estimateReturnedBytes(proposal *command.Command) int64 {
	return s.estimateValueBytes(proposal.Put.GetKey(), proposal.Put.GetPrevKv()) +
		s.estimateValueBytes(proposal.DeleteRange.GetKey(), proposal.DeleteRange.GetPrevKv()) + s.estimateTxnBytes(proposal.Txn)
}

func (s *Server) estimateTxnBytes(request *pb.TxnRequest) (byteCount int64) {
	if request == nil {
		return 0
	}
	for _, branch := range command.GetBranches(request) {
		for _, operation := range branch {
			read := operation.GetRequestRange()
			byteCount += s.estimateValueBytes(read.GetKey(), read != nil && !read.CountOnly && !read.KeysOnly) + s.estimateReturnedBytes(&command.Command{
				Put: operation.GetRequestPut(), DeleteRange: operation.GetRequestDeleteRange(), Txn: operation.GetRequestTxn(),
			})
		}
	}
	return byteCount
}

// estimateValueBytes is within a factor of two of a size above smallResponseBytes, if the cache knows that. Otherwise it is 0.
func (s *Server) estimateValueBytes(key []byte, isReturned bool) (byteCount int64) {
	for bound := int64(smallResponseBytes); isReturned && s.state.Store().IsValueLarge(key, bound); bound *= 2 {
		byteCount = bound
	}
	return byteCount
}

// requestSize counts the operations of a request, those of them that name a range, and their keys and values.
type requestSize struct {
	operationCount, rangeCount, byteCount int
	returnsValues                         bool
}

func (s *requestSize) addPut(request *pb.PutRequest) {
	s.byteCount += len(request.GetKey()) + len(request.GetValue())
	s.returnsValues = s.returnsValues || request.GetPrevKv()
}

func (s *requestSize) addDeletion(request *pb.DeleteRangeRequest) {
	s.addKeys(request.GetKey(), request.GetRangeEnd())
	s.returnsValues = s.returnsValues || request.GetPrevKv()
}

func (s *requestSize) addKeys(key, rangeEnd []byte) {
	s.rangeCount, s.byteCount = s.rangeCount+min(len(rangeEnd), 1), s.byteCount+len(key)+len(rangeEnd)
}

// measureTxn counts the comparisons or the operations of the longer branch, whichever are
// more. It counts the bytes of both branches, because the log holds both.
func measureTxn(request *pb.TxnRequest) requestSize {
	size := requestSize{operationCount: max(len(request.Compare), len(request.Success), len(request.Failure), 1)}
	for _, branch := range command.GetBranches(request) {
		for _, operation := range branch {
			switch operation := operation.Request.(type) {
			case *pb.RequestOp_RequestPut:
				size.addPut(operation.RequestPut)
			case *pb.RequestOp_RequestRange:
				size.addKeys(operation.RequestRange.GetKey(), operation.RequestRange.GetRangeEnd())
				size.returnsValues = true
			case *pb.RequestOp_RequestDeleteRange:
				size.addDeletion(operation.RequestDeleteRange)
			case *pb.RequestOp_RequestTxn:
				nested := measureTxn(operation.RequestTxn)
				size.operationCount, size.rangeCount = size.operationCount+nested.operationCount, size.rangeCount+nested.rangeCount
				size.byteCount, size.returnsValues = size.byteCount+nested.byteCount, size.returnsValues || nested.returnsValues
			}
		}
	}
	for _, compare := range request.Compare {
		size.addKeys(compare.Key, compare.RangeEnd)
		size.byteCount += len(compare.GetValue())
	}
	return size
}
