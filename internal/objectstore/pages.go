package objectstore

import "context"

// PageFunc takes the object count of a listing's page that is not its last.
// The function must not block, and several goroutines may call it.
type PageFunc func(objectCount int)

type pageFuncKey struct{}

// WithPageFunc returns a context whose listings call report, and any PageFunc of ctx, as their pages arrive.
func WithPageFunc(ctx context.Context, report PageFunc) context.Context {
	return context.WithValue(ctx, pageFuncKey{}, PageFunc(func(objectCount int) {
		report(objectCount)
		ReportPage(ctx, objectCount)
	}))
}

// ReportPage calls the PageFunc of ctx, if it has one. It is for implementations of Store.
func ReportPage(ctx context.Context, objectCount int) {
	if report, isSet := ctx.Value(pageFuncKey{}).(PageFunc); isSet {
		report(objectCount)
	}
}
