package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	txnCompareField   protowire.Number = 1
	operationTxnField protowire.Number = 4
)

// estimateDecodedBytes returns the memory that message takes beyond len(data) once data is decoded into it.
func estimateDecodedBytes(data []byte, message any) int {
	if _, isTxn := message.(*pb.TxnRequest); !isTxn {
		return 0
	}
	return int(command.EstimateOperationBytes(int64(countEncodedOperations(data, maxMessageDepth/2))))
}

// countEncodedOperations is command.CountOperations before decoding, which fails beyond maxDepth or at a malformed field.
func countEncodedOperations(txn []byte, maxDepth int) (count int) {
	visitMessageFields(txn, func(number protowire.Number, element []byte) {
		if count++; number == txnCompareField || maxDepth == 0 {
			return
		}
		visitMessageFields(element, func(number protowire.Number, nested []byte) {
			if number == operationTxnField {
				count += countEncodedOperations(nested, maxDepth-1)
			}
		})
	})
	return count
}

// visitMessageFields visits the length-delimited fields of data, up to the first malformed field.
func visitMessageFields(data []byte, visit func(protowire.Number, []byte)) {
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return
		}
		if wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagLength:])
			visit(number, value)
		}
		data = data[length:]
	}
}
