package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestReadOfUncopiedEntryEndsWhileBothBucketsRefuseWrites(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		f.buckets[headURL].Set(firstKey, []byte("uncopied"))
		f.buckets[headURL].Policy, f.buckets[tailURL].Policy = denyWritesBelow(""), denyWritesBelow("")
		var err error
		for range 10 {
			_, err = p.Get(f.ctx, firstKey)
			f.sleep(time.Second)
		}
		assert.True(knownbug.ExpectFailure(t, "1.90"), isAnswer(err), err)
	})
}

func TestLogContinuesAfterSurvivorFails(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(2)[0]
		f.buckets[tailURL].Outage = simstore.OutageRefuse
		require.NoError(t, f.writeAndRead(p, largeBody, 10*time.Second))
		f.buckets[headURL].Outage, f.buckets[tailURL].Outage = simstore.OutageRefuse, simstore.OutageNone
		f.sleep(time.Minute)
		assert.NoError(knownbug.ExpectFailure(t, "11.16"), p.Create(f.ctx, logformat.FormatKey(2), largeBody))
	})
}

func TestMinorityCannotEndMirrorWhileOthersArePaused(t *testing.T) {
	runFixture(t, func(f *fixture) {
		others := f.NewProcess("others")
		f.startProcessOn(others, RoleMember)
		f.startProcessOn(others, RoleMember)
		p := f.startMembers(1)[2]
		others.Pause()
		p.clients[tailURL].Outage = simstore.OutageRefuse
		f.sleep(10 * time.Second)
		others.Resume()
		assert.Empty(knownbug.ExpectFailure(t, "11.68"), f.main.ListKeys(registerPrefix))
	})
}
