package api

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state"
)

// provisionalRefusalPrefix precedes the message of a refusal with state.Result.IsProvisional. The Go client matches this text.
const provisionalRefusalPrefix = "tailrace: another attempt under this request ID may still take effect, but this one was refused: "

// convertProvisionalRefusal reports an unknown outcome to a caller that has sent a request ID.
// An ID that this member has generated has no other attempt (journal/definite-answers.md).
func convertProvisionalRefusal(ctx context.Context, result state.Result) state.Result {
	if result.IsProvisional && getMetadata(ctx, requestIDKey) != "" {
		result.Err = newProvisionalRefusal(result.Err)
	}
	return result
}

func newProvisionalRefusal(cause error) error {
	if isProvisionalRefusal(cause) {
		return cause
	}
	return status.Error(codes.Unavailable, provisionalRefusalPrefix+status.Convert(cause).Message())
}

func isProvisionalRefusal(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), provisionalRefusalPrefix)
}
