package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
)

// getReturnedRange returns the read that the response to one operation holds, or nil. At most one argument is set.
func getReturnedRange(put *pb.PutRequest, deletion *pb.DeleteRangeRequest, read *pb.RangeRequest) *pb.RangeRequest {
	switch {
	case put.GetPrevKv():
		return &pb.RangeRequest{Key: put.Key}
	case deletion.GetPrevKv():
		return &pb.RangeRequest{Key: deletion.Key, RangeEnd: deletion.RangeEnd}
	case read.GetCountOnly():
		return nil
	}
	return read
}

// appendReturnedRanges appends the reads that the response to c may hold, from all branches.
func appendReturnedRanges(ranges []*pb.RangeRequest, c *command.Command) []*pb.RangeRequest {
	if read := getReturnedRange(c.Put, c.DeleteRange, nil); read != nil {
		return append(ranges, read)
	}
	for _, branch := range command.GetBranches(c.Txn) {
		for _, operation := range branch {
			if nested := operation.GetRequestTxn(); nested != nil {
				ranges = appendReturnedRanges(ranges, &command.Command{Txn: nested})
			} else if read := getReturnedRange(operation.GetRequestPut(), operation.GetRequestDeleteRange(), operation.GetRequestRange()); read != nil {
				ranges = append(ranges, read)
			}
		}
	}
	return ranges
}
