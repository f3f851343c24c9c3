package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// isLimitedDescent reports whether request asks for the last keys of a range.
func isLimitedDescent(request *pb.RangeRequest) bool {
	return request.SortTarget == pb.RangeRequest_KEY && request.SortOrder == pb.RangeRequest_DESCEND &&
		request.Limit > 0 && len(request.RangeEnd) > 0 && !command.HasRevisionFilter(request)
}

// collectLastKeys sorts only an end of the range that holds enough keys, and counts the rest. It is
// for reads outside apply, because the keys that it examines differ between members.
func (q *query) collectLastKeys(request *pb.RangeRequest, response *pb.RangeResponse) error {
	keys := newStoreQuery(request)
	count, err := q.reader.Count(keys)
	if err != nil {
		return err
	}
	if count > request.Limit {
		if keys.Key, err = mvcc.FindSuffix(q.getStoreReader(), keys, request.Limit, q.reader.Count); err != nil {
			return err
		}
	}
	err = q.collectSorted(&pb.RangeRequest{
		Key: keys.Key, RangeEnd: keys.End, Revision: keys.Revision, KeysOnly: keys.KeysOnly, Limit: request.Limit, SortOrder: pb.RangeRequest_DESCEND,
	}, response)
	response.Count, response.More = count, count > request.Limit
	return err
}

// getStoreReader returns the reader beneath an overlay.
func (q *query) getStoreReader() mvcc.Reader {
	if layered, isOverlay := q.reader.(*overlay); isOverlay {
		return layered.Reader
	}
	return q.reader
}
