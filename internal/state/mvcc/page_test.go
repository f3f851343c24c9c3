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
func readPage(r Reader, query Query, limit int64) (result page, err error) {
	collect := func(keyValue *mvccpb.KeyValue) bool {
		result.keyValues = append(result.keyValues, keyValue)
		result.count++
		return result.count != limit
	}
	if limit > 0 && len(query.End) > 0 {
		result.count, err = r.ScanAndCount(query, collect)
	} else {
		err = r.Scan(query, collect)
	}
	if err != nil {
		return page{}, err
	}
	return result, nil
}
