package proxy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/adminpb"
)

// extendingMember returns errs in order, and afterwards extensions of one minute.
type extendingMember struct {
	adminpb.AdminClient
	errs []error
}

func (m *extendingMember) ExtendToken(context.Context, *adminpb.ExtendTokenRequest, ...grpc.CallOption) (_ *adminpb.ExtendTokenResponse, err error) {
	if len(m.errs) > 0 {
		err, m.errs = m.errs[0], m.errs[1:]
	}
	return &adminpb.ExtendTokenResponse{Extension: "extension", TtlNanoseconds: int64(time.Minute)}, err
}

func TestExtensionsEndForIdleOrInvalidToken(t *testing.T) {
	for firstErr, expectedDuration := range map[error]time.Duration{
		nil: time.Minute, rpctypes.ErrGRPCStopped: time.Minute + minExtensionRetryDelay, rpctypes.ErrGRPCInvalidAuthToken: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			held := &extendedToken{lastCallEnd: time.Now()}
			extensions := tokenExtensions{byToken: map[string]*extendedToken{"token": held}}
			extensions.runExtensions(t.Context(), &extendingMember{errs: []error{firstErr}}, "token", held)
			require.Equal(t, expectedDuration, time.Since(held.lastCallEnd))
			require.Empty(t, extensions.byToken)
		})
	}
}
