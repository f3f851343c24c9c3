package devstore

import (
	"cmp"
	"encoding/base64"
	"net/http"
	"slices"
	"strconv"
)

// meanPartitionLength is the mean number of keys between two at which a page ends early, as at the end of a partition.
const meanPartitionLength = 700

// pageQuery is a listing as Azure and GCS have it, with an inclusive first key and an opaque token.
type pageQuery struct {
	prefix, firstKey, token, maxCount string
	maxPageLength                     int
}

func preparePage(bucket *bucket, query pageQuery, respond func(writer http.ResponseWriter, objects []object, nextToken string)) action {
	limit, limitErr := strconv.Atoi(cmp.Or(query.maxCount, strconv.Itoa(query.maxPageLength)))
	tokenKey, tokenErr := base64.StdEncoding.DecodeString(query.token)
	if limitErr != nil || tokenErr != nil || limit < 1 {
		return newFailedAction(errMalformedRequest)
	}
	var objects []object
	var nextToken string
	prepared := newAction(func() error {
		var isTruncated bool
		objects, isTruncated = bucket.listObjects(query.prefix, max(query.firstKey, string(tokenKey)), min(limit, query.maxPageLength))
		if index := slices.IndexFunc(objects, func(listed object) bool { return hashKey(listed.key)%meanPartitionLength == 0 }); index >= 0 {
			objects, isTruncated = objects[:index+1], true
		}
		if isTruncated {
			nextToken = base64.StdEncoding.EncodeToString([]byte(objects[len(objects)-1].key + "\x00"))
		}
		return nil
	})
	prepared.respond = func(writer http.ResponseWriter) { respond(writer, objects, nextToken) }
	return prepared
}
