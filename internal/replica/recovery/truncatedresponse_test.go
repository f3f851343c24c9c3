package recovery_test

import (
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

var errTruncatedResponse = objectstore.TruncatedResponseError{ReceivedBytes: 100}

func TestCheckpointWithTruncatedResponsesIsSkipped(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		member.stop()
		member.fs = vfs.NewCrashableMem()
		f.startMember(member)
		failReadsWith(errTruncatedResponse, "checkpoints/data/"+path.Base(slices.Max(f.bucket.ListKeys("checkpoints/verified/"))), member)
		f.requireStart(member)
		assert.Zero(f.t, member.log.countMessages("damaged"))
	})
}

func TestCheckpointReplacesEntryWithTruncatedResponses(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		empty := f.addMember()
		failReadsWith(errTruncatedResponse, logformat.FormatKey(50), f.members...)
		f.waitUntilServing(empty)
	})
}
