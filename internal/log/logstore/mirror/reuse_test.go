package mirror

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const testClusterID, otherClusterID = 7, 8

func encodeStray(position uint64) []byte {
	return logformat.EncodeEntry(logformat.Entry{Position: position}, otherClusterID)
}

// giveToOtherCluster empties the bucket, and marks it as a log store of otherClusterID.
func (f *fixture) giveToOtherCluster(url string) {
	f.emptyBucket(url)
	f.buckets[url].Set(cluster.IdentityKey, cluster.LogMarker{ClusterID: otherClusterID, StoreURL: "s3://other", BucketID: 2}.Encode())
}

// replaceTail does what `tailrace log-stores` does.
func (f *fixture) replaceTail(url string) {
	layout := &f.identity.Log
	layout.TailURL, layout.Generation = url, layout.Generation+1
	f.storeLayout(*layout)
}

// readStatus returns what `tailrace status` shows.
func (f *fixture) readStatus() Status {
	status, err := f.startProcess(RoleReader).ReadStatus(f.ctx)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) advanceMembers(committed uint64) {
	for _, p := range f.members {
		p.Advance(committed)
	}
}

func TestNoMutationReachesAnotherClustersBucket(t *testing.T) {
	for name, send := range map[string]func(*fixture, *process){
		"read":  func(f *fixture, p *process) { _, _ = p.Get(f.ctx, firstKey) },
		"claim": func(f *fixture, p *process) { _ = p.Create(f.ctx, logformat.FormatKey(2), []byte("entry")) },
	} {
		for _, url := range []string{headURL, tailURL} {
			t.Run(name+" "+url, func(t *testing.T) {
				runFixture(t, func(f *fixture) {
					f.buckets[headURL].Set(firstKey, []byte("entry"))
					f.giveToOtherCluster(url)
					f.buckets[url].OnMutation = func(mutation simstore.Mutation) { t.Errorf("%v of %s", mutation.Operation, mutation.Key) }
					p := f.startProcess(RoleMember)
					p.clients[url].Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
						if key != cluster.IdentityKey {
							return nil
						}
						return &simstore.Outcome{ResponseDelay: 400 * time.Millisecond}
					}
					send(f, p)
					f.sleep(time.Minute)
				})
			})
		}
	}
}

func TestCollectorThatPausesDuringItsCheckDeletesNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		process := f.NewProcess("collector")
		p := f.startProcessOn(process, RoleWriter)
		f.createEntries(p, 1, 1)
		process.Go(func() { _ = p.Delete(context.Background(), firstKey) })
		f.buckets[headURL].DrawLatency = func() time.Duration {
			f.AfterFunc(time.Millisecond, process.Pause)
			f.buckets[headURL].DrawLatency = f.buckets[tailURL].DrawLatency
			return 5 * time.Millisecond
		}
		f.sleep(5 * time.Second)
		require.Equal(t, []string{firstKey}, f.buckets[headURL].ListKeys(firstKey))
		f.giveToOtherCluster(headURL)
		f.buckets[headURL].Set(firstKey, encodeStray(1))
		process.Resume()
		f.sleep(5 * time.Second)
		assert.Equal(t, []string{firstKey}, f.buckets[headURL].ListKeys(firstKey))
	})
}

func TestStrayInTailIsDecidedOnlyIfNoFailoverCanChangeIt(t *testing.T) {
	key := logformat.FormatKey(2)
	for name, findStray := range map[string]func(*fixture, *process){
		"winner": func(f *fixture, p *process) {
			require.ErrorIs(t, p.Create(f.ctx, key, []byte("entry")), objectstore.ErrExists)
		},
		"reader after a dead winner": func(f *fixture, p *process) {
			f.buckets[headURL].Set(key, []byte("entry"))
			_, err := p.Get(f.ctx, key)
			require.NoError(t, err)
		},
		"reader before any claim": func(f *fixture, p *process) {
			_, err := p.Get(f.ctx, key)
			require.NoError(t, err)
			assert.True(t, p.GetStatus().IsComplete())
		},
	} {
		for _, clusterID := range []uint64{testClusterID, otherClusterID} {
			stray := logformat.EncodeEntry(logformat.Entry{Position: 2}, clusterID)
			t.Run(fmt.Sprint(name, " ", clusterID), func(t *testing.T) {
				runFixture(t, func(f *fixture) {
					p := f.startMembers(1)[0]
					f.buckets[tailURL].Set(key, stray)
					findStray(f, p)
					f.setSurvivorIfVacant(headURL)
					body, err := f.startProcess(RoleReader).readAfterRegister(f.ctx, key)
					require.NoError(t, err)
					assert.Equal(t, stray, body)
				})
			})
		}
	}
}

func (f *fixture) setSurvivorIfVacant(url string) {
	if len(f.main.ListKeys(registerPrefix)) == 0 {
		f.setSurvivor(url)
	}
}

func (p *process) readAfterRegister(ctx context.Context, key string) ([]byte, error) {
	if _, err := p.ReadStatus(ctx); err != nil {
		return nil, err
	}
	return p.Get(ctx, key)
}

func TestDamagedObjectInTailIsNoStray(t *testing.T) {
	entry := logformat.EncodeEntry(logformat.Entry{Position: 1}, testClusterID)
	for index := range entry {
		runFixture(t, func(f *fixture) {
			p, damaged := f.startProcess(RoleWriter), slices.Clone(entry)
			damaged[index] ^= 1
			f.buckets[tailURL].Set(firstKey, damaged)
			require.ErrorIs(t, p.Create(f.ctx, firstKey, entry), objectstore.ErrExists)
			_, err := p.Get(f.ctx, firstKey)
			require.NoError(t, err)
			assert.Empty(t, f.main.ListKeys(registerPrefix), "damage at offset %d", index)
		})
	}
}

func TestStrayInTailLosesToSurvivingHead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p, key := f.startMembers(1)[0], logformat.FormatKey(2)
		f.buckets[tailURL].Set(key, encodeStray(2))
		f.buckets[headURL].Set(key, []byte("acknowledged"))
		f.setSurvivor(headURL)
		body, err := p.Get(f.ctx, key)
		require.NoError(t, err)
		assert.Equal(t, "acknowledged", string(body))
	})
}

func TestBucketRejoinsOnlyAfterItsDeletion(t *testing.T) {
	const entryCount = 200
	for _, keptCount := range []int{0, 3} {
		runFixture(t, func(f *fixture) {
			p, tail := f.startMembers(2)[0], f.buckets[tailURL]
			f.createEntries(p, 1, entryCount)
			for keys := tail.ListKeys(""); len(keys) > keptCount; keys = keys[1:] {
				tail.Remove(keys[0])
				f.sleep(500 * time.Millisecond)
				require.Empty(t, tail.ListKeys(cluster.IdentityKey))
			}
			f.sleep(30 * time.Second)
			assert.Equal(t, []string{headURL, tailURL}, p.GetStatus().ActiveURLs)
		})
	}
}

func TestBucketRejoinsOnlyAfterDeletionInAnotherOrder(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p, tail := f.startMembers(2)[0], f.buckets[tailURL]
		f.createEntries(p, 1, 1100)
		f.buckets[tailURL].Remove(cluster.IdentityKey)
		for position := uint64(1100); position > 1050; position-- {
			tail.Remove(logformat.FormatKey(position))
			f.sleep(time.Second)
		}
		assert.Empty(t, tail.ListKeys(cluster.IdentityKey))
	})
}

func TestBucketWithDirectoryPlaceholdersRejoins(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(2)[0]
		f.emptyBucket(tailURL)
		f.buckets[tailURL].Set("", nil)
		f.buckets[tailURL].Set(logformat.KeyPrefix, nil)
		f.sleep(10 * time.Second)
		assert.Positive(t, p.GetBoundary())
	})
}

func TestBucketWithForeignObjectsDoesNotRejoin(t *testing.T) {
	for key, body := range map[string][]byte{
		"photos/1":               nil,
		logformat.FormatKey(2):   encodeStray(2),
		logformat.FormatKey(900): logformat.EncodeEntry(logformat.Entry{Position: 900}, testClusterID),
	} {
		runFixture(t, func(f *fixture) {
			f.startMembers(2)
			f.emptyBucket(tailURL)
			f.buckets[tailURL].Set(key, body)
			f.sleep(time.Minute)
			assert.Equal(t, []string{key}, f.buckets[tailURL].ListKeys(""))
		})
	}
}

func TestCommandReadsEntriesBeforeFailoverFromEitherBucket(t *testing.T) {
	for name, isPassed := range map[string]bool{"failover after the boundary": true, "failover before the boundary": false} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				p := f.startMembers(2)[0]
				f.replaceTail(spareURL)
				for p.GetBoundary() == 0 {
					f.sleep(100 * time.Millisecond)
				}
				boundary, mirroredCount := p.GetBoundary(), uint64(5)
				if isPassed {
					mirroredCount = boundary
				}
				f.createEntries(p, 1, mirroredCount)
				f.advanceMembers(mirroredCount)
				f.buckets[headURL].Set(logformat.FormatKey(mirroredCount+1), []byte("never copied"))
				f.buckets[headURL].Outage = simstore.OutageRefuse
				f.sleep(5 * time.Second)
				f.buckets[headURL].Outage = simstore.OutageNone
				f.createEntries(p, mirroredCount+1, boundary+1)
				neededURLs, err := f.startProcess(RoleReader).ListNeededURLs(f.ctx, 1)
				require.NoError(t, err)
				assert.Equal(t, !isPassed, slices.Equal(neededURLs, []string{tailURL}), neededURLs)
				f.emptyBucket(tailURL)

				reader := f.startProcess(RoleReader)
				store := reader.config.Main
				store.Store, store.Timeout = reader, 5*time.Second
				body, err := store.ReadObject(f.ctx, logformat.FormatKey(5))
				require.NoError(t, err)
				assert.Equal(t, logformat.FormatKey(5), string(body))
				if !isPassed {
					_, err = store.ReadObject(f.ctx, logformat.FormatKey(6))
					assert.ErrorIs(t, err, objectstore.ErrNotFound)
				}
				expected := slices.Compact(slices.Concat(listRange(1, mirroredCount), listRange(boundary, boundary+1)))
				for _, limit := range []int{0, 2, 5} {
					var positions []uint64
					for page := f.listPositions(reader, 0, limit); len(page) > 0; page = f.listPositions(reader, page[len(page)-1], limit) {
						positions = append(positions, page...)
					}
					assert.Equal(t, expected, positions, "limit %d", limit)
				}
			})
		})
	}
}

// TestStatusIsCompleteOnlyOnceWithdrawnBucketIsOutOfUse reverts a replacement at each moment of the members' proposal.
func TestStatusIsCompleteOnlyOnceWithdrawnBucketIsOutOfUse(t *testing.T) {
	for delay := 5 * time.Second; delay < 11*time.Second; delay += 50 * time.Millisecond {
		runFixture(t, func(f *fixture) {
			p := f.startMembers(1)[0]
			f.replaceTail(spareURL)
			f.sleep(delay)
			f.replaceTail(tailURL)
			for !f.readStatus().IsComplete() {
				f.sleep(time.Second)
				f.advanceMembers(p.GetBoundary())
			}
			boundary := f.readStatus().Boundary
			f.sleep(10 * time.Second)
			assert.Equal(t, boundary, p.GetBoundary(), "reverted after %v", delay)
			assert.Equal(t, []string{headURL, tailURL}, p.GetStatus().ActiveURLs, "reverted after %v", delay)
		})
	}
}

func TestLateRouteAndRegisterOfAnotherLogAreIgnored(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const otherBucket = `{"url":"s3://head","id":"99"}`
		for _, segment := range []uint64{1, 2, 500} {
			f.main.Set(formatRouteKey(segment), []byte(`{"format_version":1,"log_id":"99","first_segment":0,"head":`+otherBucket+`}`))
		}
		f.main.Set(registerPrefix+"00000000000000000000", []byte(`{"format_version":1,"log_id":"99","survivor":`+otherBucket+`}`))
		p := f.startMembers(2)[0]
		require.Nil(t, p.contradiction)
		f.createEntries(p, 1, 20)
		require.True(t, f.readStatus().IsComplete())

		f.buckets[headURL].Outage = simstore.OutageRefuse
		f.sleep(3 * time.Second)
		f.createEntries(f.members[1], 21, 21)
		f.buckets[headURL].Outage = simstore.OutageNone
		assert.Equal(t, []string{tailURL}, f.readStatus().ActiveURLs)
		assert.Equal(t, listRange(1, 21), f.listPositions(f.startProcess(RoleReader), 0, 0))
	})
}

func TestSurvivorThatLostEntriesHasNoVacancy(t *testing.T) {
	for survivorURL, failedURL := range map[string]string{headURL: tailURL, tailURL: headURL} {
		runFixture(t, func(f *fixture) {
			p := f.startMembers(2)[0]
			f.createEntries(p, 1, 3)
			f.advanceMembers(3)
			f.buckets[survivorURL].Remove(firstKey)
			f.buckets[failedURL].Outage = simstore.OutageRefuse
			f.sleep(3 * time.Second)
			require.Equal(t, []string{survivorURL}, p.GetStatus().ActiveURLs)
			assert.ErrorIs(t, p.Create(f.ctx, firstKey, []byte("late")), objectstore.ErrExists)
			reader := f.startProcess(RoleReader)
			for _, process := range []*process{p, reader} {
				_, err := process.Get(f.ctx, firstKey)
				assert.False(t, isAnswer(err), err)
			}
			committed, _, err := reader.ReadCommittedPosition(f.ctx)
			require.NoError(t, err)
			assert.Equal(t, uint64(3), committed)

			f.buckets[failedURL].Outage = simstore.OutageNone
			f.sleep(time.Second)
			assert.Equal(t, listRange(1, 3), f.listPositions(reader, 0, 0))
			for _, process := range []*process{p, reader} {
				body, err := process.Get(f.ctx, firstKey)
				require.NoError(t, err)
				assert.Equal(t, firstKey, string(body))
			}

			f.buckets[failedURL].Remove(firstKey)
			_, err = p.Get(f.ctx, firstKey)
			assert.ErrorIs(t, err, objectstore.ErrInternal)
			f.retiredPosition = 1
			_, err = p.Get(f.ctx, firstKey)
			assert.ErrorIs(t, err, objectstore.ErrNotFound)
		})
	}
}

func TestStatusWithoutMembersOmitsEmptiedBucket(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.emptyBucket(headURL)
		assert.Equal(t, []string{tailURL}, f.readStatus().ActiveURLs)
	})
}

func TestComparisonFindsWhatEitherBucketLacks(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		f.createEntries(p, 1, 9)
		f.buckets[headURL].Remove(logformat.FormatKey(2))
		f.buckets[headURL].Set(logformat.FormatKey(3), []byte("other entry"))
		f.buckets[headURL].Set(logformat.FormatKey(4), nil)
		f.buckets[tailURL].Remove(logformat.FormatKey(5))
		f.buckets[tailURL].Remove(logformat.FormatKey(9))
		missing, coveredPosition, err := p.CompareCopies(f.ctx, 1, 8, 100)
		require.NoError(t, err)
		assert.Equal(t, []MissingCopies{{headURL, 2, 2, 3}, {tailURL, 1, 5, 5}}, missing)
		assert.Equal(t, uint64(8), coveredPosition)

		missing, coveredPosition, err = p.CompareCopies(f.ctx, 1, 8, 2)
		require.NoError(t, err)
		assert.Equal(t, []MissingCopies{{headURL, 1, 2, 2}}, missing)
		assert.Equal(t, uint64(2), coveredPosition)
	})
}
