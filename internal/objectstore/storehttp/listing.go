package storehttp

import (
	"context"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Page is one response to a listing. It may be short, or empty, and still not be the last.
type Page struct {
	Objects []objectstore.ObjectInfo
	// NextToken is empty only in the last page.
	NextToken string
}

// CollectPages returns the first limit objects, or all if limit is 0. fetchPage gets the NextToken of
// the previous page, at first "", and the number of objects that are still needed, which is 0 for all.
func CollectPages(ctx context.Context, limit int, fetchPage func(token string, remainingCount int) (Page, error)) ([]objectstore.ObjectInfo, error) {
	var objects []objectstore.ObjectInfo
	for token := ""; ; {
		page, err := fetchPage(token, max(limit-len(objects), 0))
		if err != nil && token != "" && ctx.Err() == nil {
			// The caller's retry would start at the first page.
			page, err = fetchPage(token, max(limit-len(objects), 0))
		}
		if err != nil {
			return nil, err
		}
		if objects = append(objects, page.Objects...); limit > 0 && len(objects) >= limit {
			return objects[:limit], nil
		}
		switch page.NextToken {
		case "":
			return objects, nil
		case token:
			return nil, fmt.Errorf("a page of the listing names itself as the next one, with token %q", token)
		}
		token = page.NextToken
		objectstore.ReportPage(ctx, len(page.Objects))
	}
}
