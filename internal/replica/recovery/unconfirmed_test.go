package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestFullDiskWaitsForOperatorToRemoveUnconfirmedDatabase(t *testing.T) {
	for name, test := range map[string]struct{ downloadBlockingName, fillingName string }{
		"failed write":    {fillingName: "unconfirmed/earlier"},
		"failed download": {downloadBlockingName: "unconfirmed/earlier"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				member.stop()
				require.NoError(f.t, member.fs.MkdirAll(dataDirectory+"/unconfirmed/earlier", 0o700))
				f.checkpointInterval, f.logRetention = 2*time.Second, logRetention
				writer := f.addMember()
				f.writeUntil(writer, "the positions are truncated", func() bool { return f.countRetiredPositions() > 130 })
				member.downloadBlockingName, member.fillingName = test.downloadBlockingName, test.fillingName
				f.startMember(member)
				f.writeUntil(writer, "the member names the database", func() bool { return member.log.countMessages("never deletes data/unconfirmed") > 2 })
				require.True(f.t, member.hasFile("unconfirmed/earlier"))
				require.NoError(f.t, member.fs.RemoveAll(dataDirectory+"/unconfirmed"))
				f.requireWrites(member)
			})
		})
	}
}

// The database has applied no entry, so only the manifest has its checksum.
func TestRestoredDatabaseIsConfirmedAfterTruncation(t *testing.T) {
	runFixture(t, 0, func(f *fixture) {
		f.initialSettings = command.DefaultSettings()
		writer := f.addMember()
		f.writeUntilTruncated(writer)
		added := f.addMember()
		added.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if strings.HasPrefix(key, "log/") && added.log.countMessages(restoredMessage) > 0 {
				return &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
			}
			return nil
		}
		f.waitUntil(time.Minute, "the member has restored", func() bool { return added.log.countMessages(restoredMessage) > 0 })
		added.stop()
		for range 4 {
			f.writeUntilTruncated(writer)
		}
		added.hasRoomForOneDatabase = true
		f.startMember(added)
		f.requireWrites(added)
		assert.Positive(f.t, added.log.countMessages("no room for a second database"))
	})
}

func TestDamagedCheckpointDeletesNoUnconfirmedDatabase(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, behind := f.members[0], f.members[1]
		f.writeKeys(writer, 20)
		behind.stop()
		require.NoError(f.t, behind.fs.MkdirAll(dataDirectory+"/unconfirmed/earlier", 0o700))
		f.writeUntilTruncated(writer)
		f.writeUntilTruncated(writer)
		writer.stop()
		f.damageCheckpoints()
		behind.fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 20, UsedBytes: 1<<20 - 1})
		f.startMember(behind)
		f.waitUntil(time.Minute, "restores fail", func() bool { return behind.log.countMessages("no usable checkpoint") > 2 })
		assert.True(f.t, behind.hasFile("unconfirmed/earlier"))
		assert.True(f.t, behind.hasFile("state"))
	})
}

func TestFullDiskAfterDownloadKeepsReplacedDatabase(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, behind := f.members[0], f.members[1]
		f.writeKeys(writer, 20)
		behind.stop()
		require.NoError(f.t, behind.fs.MkdirAll(dataDirectory+"/unconfirmed/oldest", 0o700))
		require.NoError(f.t, behind.fs.MkdirAll(dataDirectory+"/state/newest", 0o700))
		f.writeUntilTruncated(writer)
		f.writeUntilTruncated(writer)
		f.damageMarkers()
		f.startMember(behind)
		f.waitUntil(time.Minute, "the download starts", func() bool { return behind.hasFile("incoming") })
		behind.fillingName = "unconfirmed/oldest"
		f.waitUntil(time.Minute, "the member names the databases", func() bool { return behind.log.countMessages("data/unconfirmed or data/replaced") > 2 })
		require.NoError(f.t, behind.fs.Remove(dataDirectory+"/unconfirmed/oldest"))
		f.requireWrites(behind)
		assert.True(f.t, behind.hasFile("unconfirmed/newest"))
	})
}
