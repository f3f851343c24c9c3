package recordedlogs_test

import (
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

var (
	recordedVersion = flag.Uint64("record", 0, "record logs that end at feature `VERSION`")
	recordingCount  = flag.Uint64("record-count", 12, "the number of random logs that -record writes")
)

const entryCount = 240

func TestRecordLogs(t *testing.T) {
	if *recordedVersion == 0 {
		t.Skip("needs -record VERSION")
	}
	writeRecording(t, fmt.Sprintf("testdata/version-%d-limits.gob.zst", *recordedVersion), recordLimits(t, *recordedVersion))
	for seed := range *recordingCount {
		name := fmt.Sprintf("version-%d-seed-%d", *recordedVersion, seed)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			writeRecording(t, "testdata/"+name+".gob.zst", recordLog(t, *recordedVersion, seed))
		})
	}
}

func recordLog(t *testing.T, finalVersion, seed uint64) recording {
	g := newGenerator(finalVersion, seed)
	recorded := recording{InitialSettings: command.Encode(command.Command{Settings: g.drawSettings(g.initialVersion)})}
	r := newReplayer(t, recorded.InitialSettings)
	g.machine = r.machine
	for range entryCount {
		entry := g.drawEntry(t)
		entry.StateHash, entry.ResultChecksum = r.applyEntry(entry)
		recorded.Entries = append(recorded.Entries, entry)
	}
	require.Equal(t, finalVersion, r.machine.Settings().FeatureVersion)
	return recorded
}

func writeRecording(t *testing.T, path string, recorded recording) {
	file := testassert.RequireOK(os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600))(t)
	writer := testassert.RequireOK(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))(t)
	require.NoError(t, gob.NewEncoder(writer).Encode(recorded))
	require.NoError(t, writer.Close())
	require.NoError(t, file.Close())
}
