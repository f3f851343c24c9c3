package mvcc

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
)

type page struct {
	keyValues []*mvccpb.KeyValue
	// count is the number of keys that the query selects, whatever the limit.
	count int64
}

// readPage pages as the layer above does. A limit of zero or less selects all keys.
func readPage(r Reader, query Query, limit int64) (page, error) {
	var result page
	err := r.Scan(query, func(keyValue *mvccpb.KeyValue) bool {
		result.keyValues = append(result.keyValues, keyValue)
		result.count++
		return result.count != limit
	})
	if err == nil && limit > 0 && result.count == limit && len(query.End) > 0 {
		query.Key = getSuccessor(result.keyValues[limit-1].Key)
		result.count, err = r.Count(query)
		result.count += limit
	}
	if err != nil {
		return page{}, err
	}
	return result, nil
}
