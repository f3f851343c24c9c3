package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"

	"github.com/nilvane/tailrace/internal/state/command"
)

// This file answers retries from records that were written without rules.storesResponseOutlines.

// recoverResponse returns a response that was too large to store below FeatureBoundedApply, or nil. The command must
// have created the revision of its record: a deletion with such a response has found keys, and a put always does.
func (a *applier) recoverResponse(c *command.Command, record *requestRecord) *DeferredResponse {
	// An evicted record, and one from a backup, lack their response whatever its size. The latter precedes the history.
	if !a.needsResult || record.isEvicted || record.code != codes.OK || record.revision <= a.batch.Stats().CompactedRevision {
		return nil
	}
	if c.DeleteRange.GetPrevKv() {
		return newDeferredResponse(c, &pb.DeleteRangeResponse{Header: &pb.ResponseHeader{Revision: record.revision}}, record.revision-1, record.revision)
	}
	if outline := deriveTxnOutline(c.Txn, record.revision); outline != nil {
		// No hold has kept the explicit revision of a range.
		if d := newDeferredResponse(c, outline, record.revision-1, record.revision); d.oldestRevision >= a.batch.Stats().CompactedRevision {
			return d
		}
	}
	return nil
}

// deriveTxnOutline returns nil unless request is flat, has no comparison, begins its writes with a put, and returns the keys that it deletes.
func deriveTxnOutline(request *pb.TxnRequest, revision int64) *pb.TxnResponse {
	outline, currentRevision := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: revision}, Succeeded: true}, revision-1
	for _, operation := range request.GetSuccess() {
		response, header := new(pb.ResponseOp), new(pb.ResponseHeader)
		switch {
		case operation.GetRequestPut() != nil:
			response.Response, currentRevision = &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: header}}, revision
		case operation.GetRequestRange() != nil:
			response.Response = &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Header: header}}
		case operation.GetRequestDeleteRange().GetPrevKv() && currentRevision == revision:
			response.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: &pb.DeleteRangeResponse{Header: header}}
		default:
			return nil
		}
		header.Revision, outline.Responses = currentRevision, append(outline.Responses, response)
	}
	if len(request.GetCompare()) > 0 || currentRevision != revision {
		return nil
	}
	return outline
}
