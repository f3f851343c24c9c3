package mirror

import (
	"context"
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

func TestBucketThatIgnoresLargePutsFailsOverSoon(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		p.getBucket(tailURL).client.Store(new(Bucket(largePutDropper{p.clients[tailURL], f})))
		f.Go(func() {
			ctx, cancel := f.WithTimeout(f.ctx, 15*time.Second)
			defer cancel()
			_ = p.Create(ctx, firstKey, largeBody) // Its timeout starts the tests.
		})
		f.sleep(10 * time.Second)
		assert.NotEmpty(knownbug.ExpectFailure(t, "21.10"), f.main.ListKeys(registerPrefix))
		f.sleep(30 * time.Second)
		assert.Equal(t, []string{headURL}, p.GetStatus().ActiveURLs)
	})
}

// largePutDropper never answers a create-only PUT of largeBody.
type largePutDropper struct {
	Bucket
	fixture *fixture
}

func (d largePutDropper) Create(ctx context.Context, key string, body []byte) error {
	if len(body) >= len(largeBody) {
		return d.fixture.Sleep(ctx, time.Hour)
	}
	return d.Bucket.Create(ctx, key, body)
}
