package mirror

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestSurvivorFollowsMostMembers(t *testing.T) {
	for name, test := range map[string]struct {
		// unreachableURLs has one element for each member.
		unreachableURLs, expectedURLs []string
	}{
		"one bad link":                 {[]string{tailURL, "", ""}, []string{headURL, tailURL}},
		"one bad link of two":          {[]string{tailURL, ""}, []string{headURL, tailURL}},
		"isolated zone, one direction": {[]string{headURL, headURL, headURL, "", "", "", ""}, []string{headURL, tailURL}},
		"isolated zone with the head":  {[]string{tailURL, tailURL, tailURL, headURL, headURL, headURL, headURL}, []string{tailURL}},
		"isolated zone with the tail":  {[]string{headURL, tailURL, tailURL}, []string{headURL}},
		"equal zones":                  {[]string{headURL, headURL, tailURL, tailURL}, []string{headURL}},
		"only member":                  {[]string{headURL}, []string{tailURL}},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				for index, p := range f.startMembers(len(test.unreachableURLs)) {
					if url := test.unreachableURLs[index]; url != "" {
						p.clients[url].Outage = simstore.OutageDropRequests
					}
				}
				f.sleep(time.Minute)
				for _, p := range f.members {
					assert.Equal(t, test.expectedURLs, p.GetStatus().ActiveURLs)
					assert.Zero(t, p.GetBoundary(), "the members that reach both buckets are too few for a new chain")
				}
			})
		})
	}
}

func TestSlowStoresCauseNoFailover(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(3)[0]
		for _, bucket := range f.buckets {
			bucket.DrawLatency = func() time.Duration { return f.DrawDuration(1500*time.Millisecond, 3500*time.Millisecond) }
		}
		f.sleep(time.Minute)
		assert.True(t, p.GetStatus().IsComplete())
		assert.Empty(t, f.main.ListKeys(registerPrefix))
	})
}

func TestBucketThatRefusesOnlyWritesFailsOver(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for _, p := range f.startMembers(3) {
			p.clients[headURL].Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
				if operation == simstore.OperationGet {
					return nil
				}
				return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrFull}
			}
		}
		require.ErrorIs(t, f.members[0].Create(f.ctx, firstKey, []byte("entry")), objectstore.ErrFull)
		f.sleep(time.Minute)
		f.createEntries(f.members[0], 1, 1)
		assert.Equal(t, []string{tailURL}, f.members[0].GetStatus().ActiveURLs)
	})
}

// failOverAndRecover leaves an undecided entry in the head, entries up to the boundary in the tail alone, and eight above it in both.
func failOverAndRecover(f *fixture) (p *process, boundary uint64) {
	p = f.startMembers(2)[0]
	f.createEntries(p, 1, 2)
	f.buckets[headURL].Set(logformat.FormatKey(3), []byte("never copied"))
	f.buckets[headURL].Outage = simstore.OutageRefuse
	f.sleep(2 * time.Second)
	f.buckets[headURL].Outage = simstore.OutageNone
	f.sleep(minRecoveryTime + 2*time.Second)
	boundary = p.GetBoundary()
	require.Positive(f.t, boundary)
	require.False(f.t, p.GetStatus().IsComplete(), "the log has yet to reach the boundary")
	f.createEntries(p, 3, boundary+7)
	for _, member := range f.members {
		member.Advance(boundary + 7)
	}
	require.True(f.t, p.GetStatus().IsComplete())
	return p, boundary
}

func TestListingCrossesBoundary(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, boundary := failOverAndRecover(f)
		f.buckets[tailURL].Set(logformat.FormatKey(5)+".foreign", nil)
		assert.Len(t, f.buckets[headURL].ListKeys(logformat.KeyPrefix), 3+8)
		for _, limit := range []int{0, 1, 7, int(boundary) - 1, int(boundary), 1000} {
			reader := f.startProcess(RoleReader)
			var positions []uint64
			for page := f.listPositions(reader, 0, limit); len(page) > 0; page = f.listPositions(reader, page[len(page)-1], limit) {
				positions = append(positions, page...)
				require.True(t, len(page) == limit || page[len(page)-1] == boundary+7, "only the last page is short")
			}
			assert.Equal(t, listRange(1, boundary+7), positions, "limit %d", limit)
		}
	})
}

func TestLostEarlierChainIsUnreadableAndNeverVacant(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p, boundary := failOverAndRecover(f)
		f.emptyBucket(tailURL)
		f.sleep(3 * time.Second)
		_, err := p.Get(f.ctx, logformat.FormatKey(3))
		assert.ErrorIs(t, err, objectstore.ErrInternal)
		assert.Equal(t, listRange(boundary, boundary+7), f.listPositions(p, 0, 0))
		f.createEntries(p, boundary+8, boundary+8)
		assert.Nil(t, p.contradiction)

		for _, key := range f.buckets[headURL].ListKeys(logformat.KeyPrefix) {
			f.buckets[headURL].Remove(key)
		}
		_, err = p.List(f.ctx, logformat.KeyPrefix, 0)
		assert.ErrorIs(t, err, objectstore.ErrInternal, "without later entries, the log would seem empty")
	})
}

func TestMemberDoesNotRetryEntriesOfLostDispensableChain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p, boundary := failOverAndRecover(f)
		f.emptyBucket(tailURL)
		for _, f.checkpointedPosition = range []uint64{boundary - 1, boundary} {
			f.sleep(2 * time.Second)
			_, err := p.Get(f.ctx, logformat.FormatKey(3))
			assert.Equal(t, f.checkpointedPosition == boundary, errors.Is(err, retry.ErrUnreadable), err)
		}
	})
}

func TestCommandNeverTakesUnreachableEarlierChainForMissing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, boundary := failOverAndRecover(f)
		f.buckets[tailURL].Outage = simstore.OutageRefuse
		reader := f.startProcess(RoleReader)
		for range 3 {
			_, err := reader.Get(f.ctx, logformat.FormatKey(3))
			assert.NotErrorIs(t, err, objectstore.ErrNotFound)
			_, err = reader.List(f.ctx, logformat.KeyPrefix, 0)
			assert.Error(t, err)
			f.sleep(outageTimeout)
		}
		_, err := reader.Get(f.ctx, logformat.FormatKey(3))
		assert.ErrorIs(t, err, errUnreachable)
		assert.Equal(t, listRange(boundary, boundary+7), f.listPositions(reader, boundary-1, 0))

		f.buckets[tailURL].Outage = simstore.OutageNone
		f.sleep(time.Second)
		assert.Equal(t, listRange(1, boundary+7), f.listPositions(reader, 0, 0))
	})
}

func TestCommandTakesEntriesOfFailedEarlierChainForMissing(t *testing.T) {
	for name, failTail := range map[string]func(*fixture){
		"emptied":     func(f *fixture) { f.emptyBucket(tailURL) },
		"unreachable": func(f *fixture) { f.buckets[tailURL].Outage = simstore.OutageRefuse },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				_, boundary := failOverAndRecover(f)
				failTail(f)
				reader := f.startProcess(RoleReader)
				reader.config.SkipsUnreachable = name == "unreachable"
				store := reader.config.Main
				store.Store, store.Timeout = reader, 2*time.Second
				require.NoError(t, store.Do(f.ctx, cluster.IdentityKey, reader.ConfirmBuckets))
				_, err := store.ReadObject(f.ctx, logformat.FormatKey(3))
				assert.ErrorIs(t, err, objectstore.ErrNotFound)
				assert.Equal(t, listRange(boundary, boundary+7), f.listPositions(reader, 0, 0))
				assert.Nil(t, reader.contradiction)
			})
		})
	}
}

func TestLossOfSurvivorBeforeBoundaryIsContradiction(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(2)[0]
		f.createEntries(p, 1, 2)
		f.emptyBucket(headURL)
		f.sleep(minRecoveryTime + 3*time.Second)
		require.Positive(t, p.GetBoundary())
		f.emptyBucket(tailURL)
		f.sleep(5 * time.Second)
		assert.NotNil(t, p.contradiction)

		reader := f.startProcess(RoleReader)
		for range 5 {
			assert.Error(t, reader.ConfirmBuckets(f.ctx))
			_, err := reader.Get(f.ctx, firstKey)
			assert.ErrorIs(t, err, objectstore.ErrInternal)
			f.sleep(time.Second)
		}
		assert.NotNil(t, reader.contradiction)
	})
}

func TestSweepFindsCopiesThatFailedBucketKept(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(2)[0]
		f.createEntries(p, 1, 3)
		f.buckets[headURL].Outage = simstore.OutageRefuse
		f.sleep(2 * time.Second)
		require.NoError(t, p.Delete(f.ctx, firstKey, logformat.FormatKey(2)))
		f.buckets[headURL].Outage = simstore.OutageNone
		f.sleep(time.Second)
		assert.Equal(t, []uint64{3}, f.listPositions(p, 0, 0))
		assert.Equal(t, []uint64{1, 2}, f.listPositions(p.IncludeCopies(), 0, 2))
		require.NoError(t, p.Delete(f.ctx, firstKey, logformat.FormatKey(2)))
		assert.Equal(t, []uint64{3}, f.listPositions(p.IncludeCopies(), 0, 0))
	})
}

func TestReplacementBeginsChainAndKeepsEarlierEntries(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(2)[0]
		f.createEntries(p, 1, 1)
		layout := f.identity.Log
		layout.TailURL, layout.Generation = spareURL, 1
		f.storeLayout(layout)
		f.sleep(pollInterval + minRecoveryTime + 2*time.Second)
		require.Equal(t, []string{headURL, spareURL}, p.GetStatus().ActiveURLs)
		f.createEntries(p, p.GetBoundary(), p.GetBoundary())
		assert.Len(t, f.buckets[spareURL].ListKeys(logformat.KeyPrefix), 1)

		p.Advance(p.GetBoundary())
		f.members[1].Advance(p.GetBoundary())
		f.emptyBucket(tailURL)
		_, _ = p.Get(f.ctx, firstKey) // The request makes the earlier chain fail over.
		f.sleep(3 * time.Second)
		_, err := p.Get(f.ctx, firstKey)
		assert.NoError(t, err)
		assert.True(t, p.GetStatus().IsComplete())
	})
}

func TestFlappingBucketRejoinsEverLater(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startMembers(2)
		failoverCount := 0
		for range 20 {
			f.buckets[headURL].Outage = simstore.OutageRefuse
			f.sleep(2 * time.Second)
			f.buckets[headURL].Outage = simstore.OutageNone
			f.sleep(15 * time.Second)
			for _, p := range f.members {
				p.Advance(p.GetBoundary())
			}
			failoverCount = len(f.main.ListKeys(registerPrefix))
		}
		assert.Equal(t, 3, failoverCount)
	})
}

func TestIdleMemberSendsFewRequests(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		p.mainClient.RequestCounts, p.clients[headURL].RequestCounts = simstore.RequestCounts{}, simstore.RequestCounts{}
		f.sleep(100 * time.Second)
		assert.InDelta(t, 135, p.mainClient.RequestCounts[simstore.OperationGet], 10)
		assert.InDelta(t, 200, p.clients[headURL].RequestCounts[simstore.OperationGet], 10)
		assert.Zero(t, p.mainClient.RequestCounts[simstore.OperationPut]+p.mainClient.RequestCounts[simstore.OperationList])
	})
}
