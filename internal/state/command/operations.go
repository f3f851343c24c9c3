package command

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

const (
	// decodedOperationBytes is about the memory of a comparison or an operation, which may take 2 bytes encoded.
	decodedOperationBytes = 256
	// freeOperationCount keeps a compare-and-swap from a second charge.
	freeOperationCount = 4
)

// EstimateOperationBytes returns the memory that a decoded transaction of operationCount takes beyond its encoded size.
func EstimateOperationBytes(operationCount int64) int64 {
	return decodedOperationBytes * max(operationCount-freeOperationCount, 0)
}

// CountOperations counts the comparisons and operations of both branches, nested ones included.
func CountOperations(request *pb.TxnRequest) int64 {
	count := int64(len(request.GetCompare()))
	for _, branch := range GetBranches(request) {
		count += int64(len(branch))
		for _, operation := range branch {
			if nested := operation.GetRequestTxn(); nested != nil {
				count += CountOperations(nested)
			}
		}
	}
	return count
}
