package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
)

func TestLockOnEndpointWithoutProbeEndsOnlyAfterLongPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedClusterWithOptions(t, false, client.Options{})
		result := startLock(t.Context(), conn)
		member := (<-calls).member
		for range 3 {
			member.pausedUntil.Store(time.Now().Add(25 * time.Second).UnixNano())
			time.Sleep(27 * time.Second)
			require.Empty(t, result)
		}
		member.pausedUntil.Store(time.Now().Add(time.Hour).UnixNano())
		time.Sleep(36 * time.Second)
		require.Len(t, result, 1)
		require.Equal(t, codes.Unavailable, status.Code(<-result))
		require.Empty(t, calls, "another endpoint cannot revoke the attempts of this one")
	})
}
