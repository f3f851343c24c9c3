package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

func TestRetryOfALargeDeletionGetsItsResponseBelowFeatureVersion3(t *testing.T) {
	for _, id := range []string{"id", commandtest.FormatUUIDv7(startTime, 1)} {
		h := newHarnessAtVersion(t, command.FeatureDeferredDeletion)
		h.putIndexedKeys(3, strings.Repeat("x", 1<<20))
		c := command.Command{RequestID: id, DeleteRange: newPrevKVDeletion()}
		first := h.applyCommand(c)
		h.putIndexedKeys(5, "new")
		retry := h.applyCommand(c)
		require.NoError(t, retry.Err)
		require.True(t, proto.Equal(first.Response, retry.Response))
		assert.Len(t, h.listKeys(), 5)
		h.compactAll()
		assert.ErrorContains(t, h.applyCommand(c).Err, "its response is not stored")
	}
}

func TestEvictedResponseIsNotReadFromAnotherDeletion(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureDeferredDeletion)
	h.putIndexedKeys(3, "value")
	c := command.Command{RequestID: "id", DeleteRange: newPrevKVDeletion()}
	h.requireApplied(command.Command{DeleteRange: newPrevKVDeletion()}, c)
	h.advanceTime(2 * RequestWindow)
	assert.Equal(t, codes.AlreadyExists, status.Code(h.applyCommand(c).Err))
}
