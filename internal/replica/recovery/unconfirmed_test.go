package recovery_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFullDiskKeepsNewestUnconfirmedDatabase(t *testing.T) {
	for name, test := range map[string]struct {
		downloadBlockingName, fillingName string
		isDiskShort                       bool
	}{
		"disk monitor":                 {isDiskShort: true},
		"failed write":                 {fillingName: "unconfirmed/earlier"},
		"download beside earlier ones": {downloadBlockingName: "unconfirmed/earlier"},
		"download beside the last one": {downloadBlockingName: "unconfirmed"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				member.stop()
				require.NoError(f.t, member.fs.MkdirAll(dataDirectory+"/unconfirmed/earlier", 0o700))
				require.NoError(f.t, member.fs.MkdirAll(dataDirectory+"/state/newest", 0o700))
				f.checkpointInterval, f.logRetention = 2*time.Second, logRetention
				writer := f.addMember()
				f.writeUntil(writer, "the positions are truncated", func() bool { return f.countRetiredPositions() > 130 })
				member.downloadBlockingName = test.downloadBlockingName
				f.startMember(member)
				f.requireWrites(member)
				if test.isDiskShort {
					require.True(f.t, member.replica.FreeUnconfirmedState())
				}
				member.fillingName = test.fillingName
				f.writeUntil(writer, "the oldest database is deleted", func() bool { return !member.hasFile("unconfirmed/earlier/earlier") })
				f.requireWrites(member)
				assert.True(f.t, member.hasFile("unconfirmed/newest"))
			})
		})
	}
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
		f.startMember(behind)
		f.waitUntil(time.Minute, "the download starts", func() bool { return behind.hasFile("incoming") })
		behind.fillingName = "unconfirmed/oldest"
		f.requireWrites(behind)
		assert.True(f.t, behind.hasFile("unconfirmed/newest"))
	})
}
