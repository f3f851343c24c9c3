package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/transport"
)

// uploadFilters select the large requests that are writes.
var uploadFilters = map[string]transport.UploadFilter{
	pb.KV_Put_FullMethodName: func([]byte) bool { return true },
	pb.KV_Txn_FullMethodName: containsTxnWrite,
}

// The field numbers of TxnRequest and of RequestOp.
const (
	txnSuccessField, txnFailureField                                      protowire.Number = 2, 3
	operationPutField, operationDeleteRangeField, operationNestedTxnField protowire.Number = 2, 3, 4
)

// containsTxnWrite reports whether head, the start of an encoded TxnRequest, shows a write. A
// transaction that only reads must not wait for the log, and one that writes later passes LogSpace anyway.
func containsTxnWrite(head []byte) bool {
	for len(head) > 0 {
		number, value, rest := cutPartialField(head)
		if head = rest; number != txnSuccessField && number != txnFailureField {
			continue
		}
		number, value, _ = cutPartialField(value)
		if number == operationPutField || number == operationDeleteRangeField || number == operationNestedTxnField && containsTxnWrite(value) {
			return true
		}
	}
	return false
}

// cutPartialField returns as much of the first field's value as data holds. It returns no field unless that is length-delimited.
func cutPartialField(data []byte) (number protowire.Number, value, rest []byte) {
	number, wireType, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 || wireType != protowire.BytesType {
		return 0, nil, nil
	}
	length, lengthBytes := protowire.ConsumeVarint(data[tagBytes:])
	if lengthBytes < 0 {
		return 0, nil, nil
	}
	data = data[tagBytes+lengthBytes:]
	length = min(length, uint64(len(data)))
	return number, data[:length], data[length:]
}

// uploadGate implements transport.UploadGate.
type uploadGate struct{ server *Server }

func (g uploadGate) IsLimited() bool { return g.server.uploads.IsLimited() }

func (g uploadGate) Admit(call *transport.Call, byteCount int, resume func(release transport.ReleaseFunc, err error)) {
	link := admission.ClientLink(call.MeasureClientLink())
	g.server.uploads.Admit(call, g.server.getCaller(call), int64(byteCount), link, func(release transport.ReleaseFunc, err error) {
		resume(release, convertError(convertAdmissionError(err)))
	})
}

// releaseUpload makes room for the next large write to be sent.
func (c *asyncCall) releaseUpload() {
	if c.transport != nil {
		c.transport.ReleaseUpload()
	}
}
