package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/api/adminpb"
)

func TestReplacedTokenKeyEndsWatchStreamAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.startWatch()
		f.errs <- adminpb.ErrTokenKeyReplaced
		time.Sleep(time.Second)
		require.Empty(t, f.streams)
		_, err := f.caller.Recv()
		require.ErrorIs(t, err, adminpb.ErrTokenKeyReplaced)
	})
}
