package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

var firstKey = logformat.FormatKey(1)

func TestEntryOnlyInHeadIsUnlistedUntilLoserCopiesIt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		f.buckets[headURL].Set(firstKey, []byte("dead winner"))
		assert.Empty(t, f.listPositions(p, 0, 0))

		require.ErrorIs(t, p.Create(f.ctx, firstKey, []byte("loser")), objectstore.ErrExists)
		body, err := p.Get(f.ctx, firstKey)
		require.NoError(t, err)
		assert.Equal(t, "dead winner", string(body))
	})
}

func TestMemberRepairsTailThatLostOneEntry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		f.createEntries(p, 1, 1)
		f.buckets[tailURL].Remove(firstKey)
		body, err := p.Get(f.ctx, firstKey)
		require.NoError(t, err)
		assert.Equal(t, firstKey, string(body))
		assert.Equal(t, []string{firstKey}, f.buckets[tailURL].ListKeys(logformat.KeyPrefix))
	})
}

func TestEntryThatTailLostIsNeverVacant(t *testing.T) {
	failRequests := func(failed simstore.Operation) func(simstore.Operation, string) *simstore.Outcome {
		return func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation != failed || key != firstKey {
				return nil
			}
			return &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
		}
	}
	for name, inject := range map[string]func(*fixture, *process){
		"failed probe": func(_ *fixture, p *process) { p.clients[headURL].Intercept = failRequests(simstore.OperationGet) },
		"failed copy":  func(_ *fixture, p *process) { p.clients[tailURL].Intercept = failRequests(simstore.OperationCreate) },
		"slow head": func(f *fixture, _ *process) {
			f.buckets[headURL].DrawLatency = func() time.Duration { return 400 * time.Millisecond }
		},
		"bad link to the head": func(f *fixture, p *process) {
			p.clients[headURL].Outage = simstore.OutageRefuse
			f.sleep(2 * time.Second)
		},
		"deleted copy": func(f *fixture, p *process) {
			p.clients[tailURL].Intercept = func(simstore.Operation, string) *simstore.Outcome {
				f.buckets[tailURL].Remove(firstKey)
				return nil
			}
		},
	} {
		runFixture(t, func(f *fixture) {
			p := f.startMembers(3)[0]
			f.createEntries(p, 1, 1)
			f.buckets[tailURL].Remove(firstKey)
			inject(f, p)
			_, err := p.Get(f.ctx, firstKey)
			assert.NotErrorIs(t, err, objectstore.ErrNotFound, name)
		})
	}
}

func TestReadsContinueWhileBothBucketsRefuseWrites(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		for _, client := range p.clients {
			client.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
				if operation == simstore.OperationGet {
					return nil
				}
				return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrInternal}
			}
		}
		require.Error(t, p.Create(f.ctx, firstKey, []byte("entry")))
		f.sleep(5 * time.Second)
		_, err := p.Get(f.ctx, firstKey)
		assert.ErrorIs(t, err, objectstore.ErrNotFound)
	})
}

func TestReaderFindsEntriesThatTailLost(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.createEntries(f.startProcess(RoleWriter), 1, 6)
		for _, position := range []uint64{1, 4, 6} {
			f.buckets[tailURL].Remove(logformat.FormatKey(position))
		}
		reader := f.startProcess(RoleReader)
		assert.Equal(t, listRange(1, 5), f.listPositions(reader, 0, 5))
		f.buckets[headURL].DrawLatency = func() time.Duration { return 400 * time.Millisecond }
		for position := range uint64(6) {
			body, err := reader.Get(f.ctx, logformat.FormatKey(position+1))
			require.NoError(t, err)
			assert.Equal(t, logformat.FormatKey(position+1), string(body))
		}
		assert.Len(t, f.buckets[tailURL].ListKeys(logformat.KeyPrefix), 3)
	})
}

func TestReaderSkipsUncopiedEntryThatFailoverDiscards(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.buckets[headURL].Set(firstKey, []byte("dead winner"))
		f.Go(func() {
			f.sleep(time.Second)
			f.setSurvivor(tailURL)
		})
		_, err := f.startProcess(RoleReader).Get(f.ctx, firstKey)
		assert.ErrorIs(t, err, objectstore.ErrNotFound)
	})
}

// TestNoAnswerComesFromLostChain loses the chain just before each request in turn, without any delay that a timeout could detect.
func TestNoAnswerComesFromLostChain(t *testing.T) {
	calls := map[string]func(*fixture, *process) (isWrong bool){
		"claim": func(f *fixture, p *process) bool { return p.Create(f.ctx, firstKey, []byte("stale")) == nil },
		"read": func(f *fixture, p *process) bool {
			body, err := p.Get(f.ctx, firstKey)
			return isAnswer(err) && string(body) != "acknowledged"
		},
		"listing": func(f *fixture, p *process) bool {
			objects, err := p.List(f.ctx, logformat.KeyPrefix, 0)
			return err == nil && len(objects) == 0
		},
	}
	for name, call := range calls {
		for _, survivorURL := range []string{headURL, tailURL} {
			for variant := range 2 * 2 * 6 {
				knowsSurvivor, hasStaleClaim, lossIndex := variant%2 == 0, variant/2%2 == 0, variant/4
				runFixture(t, func(f *fixture) {
					p := f.startMembers(1)[0]
					f.setSurvivor(survivorURL)
					f.buckets[survivorURL].Set(firstKey, []byte("acknowledged"))
					if hasStaleClaim && survivorURL == tailURL {
						f.buckets[headURL].Set(firstKey, []byte("stale"))
					}
					if knowsSurvivor {
						require.NoError(t, p.getLastChain().readRegister(f.ctx))
					}
					requestCount := 0
					for _, client := range p.clients {
						client.Intercept = func(simstore.Operation, string) *simstore.Outcome {
							if requestCount++; requestCount == lossIndex+1 {
								f.emptyBucket(survivorURL)
							}
							return nil
						}
					}
					assert.False(t, call(f, p), "%s with survivor %s, variant %d", name, survivorURL, variant)
				})
			}
		}
	}
}

func TestWinInHeadLosesToSurvivingTail(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		f.setSurvivor(tailURL)
		f.buckets[tailURL].Set(firstKey, []byte("after the failover"))
		assert.ErrorIs(t, p.Create(f.ctx, firstKey, []byte("stale")), objectstore.ErrExists)
	})
}

func TestProcessThatMissedFailoverFindsEntriesOfHead(t *testing.T) {
	for name, read := range map[string]func(*fixture, *process){
		"read": func(f *fixture, p *process) {
			_, err := p.Get(f.ctx, firstKey)
			assert.NoError(t, err)
		},
		"read without the head's answer": func(f *fixture, p *process) {
			p.clients[headURL].Outage = simstore.OutageRefuse
			_, err := p.Get(f.ctx, firstKey)
			assert.ErrorIs(t, err, simstore.ErrConnectionReset)
		},
		"listing": func(f *fixture, p *process) { assert.Equal(t, []uint64{1}, f.listPositions(p, 0, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				p := f.startMembers(1)[0]
				f.setSurvivor(headURL)
				f.buckets[headURL].Set(firstKey, []byte("acknowledged"))
				read(f, p)
			})
		})
	}
}

func TestEmptiedBucketShowsNoVacancy(t *testing.T) {
	for _, test := range []struct{ survivorURL, emptiedURL string }{{"", headURL}, {"", tailURL}, {headURL, headURL}, {tailURL, tailURL}} {
		t.Run(test.survivorURL+" "+test.emptiedURL, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				if test.survivorURL != "" {
					f.setSurvivor(test.survivorURL)
				}
				p := f.startMembers(1)[0]
				f.createEntries(p, 1, 1)
				f.emptyBucket(test.emptiedURL)
				_, err := p.Get(f.ctx, firstKey)
				assert.NotErrorIs(t, err, objectstore.ErrNotFound)
				isTailIntact := test.survivorURL == "" && test.emptiedURL == headURL
				assert.Equal(t, isTailIntact, p.ConfirmBuckets(f.ctx) == nil)
			})
		})
	}
}

func TestLossOfLastCopyIsContradiction(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		f.emptyBucket(tailURL)
		f.sleep(4 * time.Second)
		require.Nil(t, p.contradiction)
		require.Equal(t, []string{headURL}, p.GetStatus().ActiveURLs)

		f.emptyBucket(headURL)
		f.sleep(time.Minute)
		require.NotNil(t, p.contradiction)
		assert.Equal(t, cluster.IdentityKey, p.contradiction.Key)
		assert.Empty(t, f.buckets[headURL].ListKeys(cluster.IdentityKey), "a new marker would hide the loss")
		assert.Zero(t, p.GetBoundary())
	})
}

func TestReaderUsesWorkingBucketAndWritesNothing(t *testing.T) {
	for _, failedURL := range []string{headURL, tailURL} {
		t.Run(failedURL, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				for _, url := range []string{headURL, tailURL} {
					f.buckets[url].Set(firstKey, []byte("entry"))
				}
				f.buckets[failedURL].Outage = simstore.OutageDropRequests
				p := f.startProcess(RoleReader)
				require.NoError(t, p.ConfirmBuckets(f.ctx))
				assert.Equal(t, []uint64{1}, f.listPositions(p, 0, 0))
				_, err := p.Get(f.ctx, logformat.FormatKey(2))
				assert.ErrorIs(t, err, objectstore.ErrNotFound)
				for _, client := range []*simstore.Client{p.mainClient, p.clients[headURL], p.clients[tailURL]} {
					assert.Zero(t, client.RequestCounts[simstore.OperationPut]+client.RequestCounts[simstore.OperationCreate])
				}
			})
		})
	}
}

func TestUnknownFormatOfRouteOrRegisterIsRefused(t *testing.T) {
	for _, key := range []string{formatRouteKey(1), registerPrefix + "00000000000000000000"} {
		runFixture(t, func(f *fixture) {
			f.main.Set(key, []byte(`{"format_version":2}`))
			_, err := f.startProcess(RoleReader).ReadStatus(f.ctx)
			assert.ErrorContains(t, err, "has format version 2")
		})
	}
}

func TestDeletedRouteShowsNoVacancy(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.createEntries(f.startProcess(RoleWriter), 1, 20)
		f.main.Remove(formatRouteKey(2))
		_, err := f.startProcess(RoleReader).Get(f.ctx, logformat.FormatKey(2*testSegmentSize))
		assert.NoError(t, err)
	})
}
