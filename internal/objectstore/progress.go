package objectstore

import "context"

// ProgressFunc takes the progress of a GET whose body is incomplete. totalBytes is negative if the
// response does not state it. The function must not block, and several goroutines may call it.
type ProgressFunc func(receivedBytes, totalBytes int64)

type progressKey struct{}

// WithProgress returns a context whose GETs call report, and any ProgressFunc of ctx, as their bodies arrive.
func WithProgress(ctx context.Context, report ProgressFunc) context.Context {
	if outer := GetProgressFunc(ctx); outer != nil {
		inner := report
		report = func(receivedBytes, totalBytes int64) {
			inner(receivedBytes, totalBytes)
			outer(receivedBytes, totalBytes)
		}
	}
	return context.WithValue(ctx, progressKey{}, report)
}

// GetProgressFunc returns the function that an implementation of Store calls, or nil.
func GetProgressFunc(ctx context.Context) ProgressFunc {
	report, _ := ctx.Value(progressKey{}).(ProgressFunc)
	return report
}
