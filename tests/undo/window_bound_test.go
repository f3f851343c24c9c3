package undo_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestVerifyNamesDamagedEntryBelowItsBound(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.retainCheckpoints(2)
	f.Members[0].Stop()
	require.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(1), []byte("damaged")))
	verification := testassert.RequireOK((&inspect.Bucket{Source: f.openSource(), WindowReadCount: 1}).Verify(t.Context(), t.TempDir()))(t)
	require.Positive(t, verification.UnreadEntryCount)
	assert.NotEmpty(knownbug.ExpectFailure(t, "6.20"), verification.Problems)
}
