package mirror

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

var largeBody = make([]byte, 5000)

func limitBodies(err error) simstore.Policy {
	return func(_ simstore.Operation, _ string, bodyBytes int) error {
		if bodyBytes >= len(largeBody) {
			return err
		}
		return nil
	}
}

// denyListing also denies the GET of a vacant key, as S3 does.
func denyListing(bucket *simstore.Bucket) simstore.Policy {
	return func(operation simstore.Operation, key string, _ int) error {
		if _, exists := bucket.Lookup(key); operation == simstore.OperationList || operation == simstore.OperationGet && !exists {
			return objectstore.ErrAccessDenied
		}
		return nil
	}
}

func denyWritesBelow(prefix string) simstore.Policy {
	return func(operation simstore.Operation, key string, _ int) error {
		if operation != simstore.OperationGet && operation != simstore.OperationList && strings.HasPrefix(key, prefix) {
			return objectstore.ErrAccessDenied
		}
		return nil
	}
}

func failEntryRequests(failed simstore.Operation) simstore.Policy {
	return func(operation simstore.Operation, key string, _ int) error {
		if operation == failed && strings.HasPrefix(key, logformat.KeyPrefix) {
			return objectstore.ErrInternal
		}
		return nil
	}
}

// writeAndRead claims a position and probes the next one until both have answers, for at most timeout.
func (f *fixture) writeAndRead(p *process, body []byte, timeout time.Duration) error {
	ctx, cancel := f.WithTimeout(f.ctx, timeout)
	defer cancel()
	for {
		err := p.Create(ctx, firstKey, body)
		if isAnswer(err) {
			if _, err = p.Get(ctx, logformat.FormatKey(2)); isAnswer(err) {
				return nil
			}
		}
		if f.Sleep(ctx, 300*time.Millisecond) != nil {
			return err
		}
	}
}

func TestBucketThatRefusesSomeRequestsFailsOver(t *testing.T) {
	for name, newPolicy := range map[string]func(*simstore.Bucket) simstore.Policy{
		"full":                    func(*simstore.Bucket) simstore.Policy { return limitBodies(objectstore.ErrFull) },
		"body limit":              func(*simstore.Bucket) simstore.Policy { return limitBodies(objectstore.ErrTooLarge) },
		"reset of large PUTs":     func(*simstore.Bucket) simstore.Policy { return limitBodies(simstore.ErrConnectionReset) },
		"denied entries":          func(*simstore.Bucket) simstore.Policy { return denyWritesBelow(logformat.KeyPrefix) },
		"failed create-only PUTs": func(*simstore.Bucket) simstore.Policy { return failEntryRequests(simstore.OperationCreate) },
		"failed GETs":             func(*simstore.Bucket) simstore.Policy { return failEntryRequests(simstore.OperationGet) },
		"denied listing":          denyListing,
	} {
		for refusingURL, otherURL := range map[string]string{headURL: tailURL, tailURL: headURL} {
			t.Run(name+" "+refusingURL, func(t *testing.T) {
				runFixture(t, func(f *fixture) {
					p, bucket := f.startMembers(3)[0], f.buckets[refusingURL]
					bucket.Policy = newPolicy(bucket)
					require.NoError(t, f.writeAndRead(p, largeBody, 10*time.Second))
					f.sleep(30 * time.Second)
					assert.Equal(t, []string{otherURL}, f.readStatus().ActiveURLs)

					bucket.Policy = nil
					f.sleep(30 * time.Second)
					assert.Equal(t, []string{headURL, tailURL}, f.readStatus().ActiveURLs)
				})
			})
		}
	}
}

func TestTailThatFailsReadsOfObjectsOrListingsFailsOver(t *testing.T) {
	for _, failed := range []simstore.Operation{simstore.OperationGet, simstore.OperationList} {
		runFixture(t, func(f *fixture) {
			p, tail := f.startMembers(3)[0], f.buckets[tailURL]
			f.createEntries(p, 1, 1)
			tail.Policy = func(operation simstore.Operation, key string, bodyBytes int) error {
				if _, exists := tail.Lookup(key); !exists && operation == simstore.OperationGet {
					return nil
				}
				return failEntryRequests(failed)(operation, key, bodyBytes)
			}
			for range 10 {
				_, _ = p.Get(f.ctx, firstKey)
				_, _ = p.List(f.ctx, logformat.KeyPrefix, 0)
				f.sleep(time.Second)
			}
			assert.Equal(t, []string{headURL}, p.GetStatus().ActiveURLs, failed)
		})
	}
}

func TestOnlyLastingThrottlingOfReadsFailsOver(t *testing.T) {
	for throttledShare, expectedURLs := range map[float64][]string{0.5: {headURL, tailURL}, 1: {headURL}} {
		runFixture(t, func(f *fixture) {
			p := f.startMembers(3)[0]
			f.buckets[tailURL].Policy = func(operation simstore.Operation, key string, _ int) error {
				if operation == simstore.OperationGet && strings.HasPrefix(key, logformat.KeyPrefix) && f.DrawChance(throttledShare) {
					return objectstore.ErrThrottled
				}
				return nil
			}
			for range 100 {
				_, _ = p.Get(f.ctx, firstKey)
				f.sleep(300 * time.Millisecond)
			}
			assert.Equal(t, expectedURLs, p.GetStatus().ActiveURLs)
		})
	}
}

func TestTailsBodyLimitIsNoRejectionOfTheEntry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.buckets[tailURL].Policy = limitBodies(objectstore.ErrTooLarge)
		assert.NotErrorIs(t, f.startMembers(1)[0].Create(f.ctx, firstKey, largeBody), objectstore.ErrTooLarge)
	})
}

func TestLimitOfBothBucketsNeitherCausesNorBlocksFailover(t *testing.T) {
	for _, refusal := range []error{objectstore.ErrTooLarge, objectstore.ErrFull} {
		runFixture(t, func(f *fixture) {
			p := f.startMembers(3)[0]
			f.buckets[headURL].Policy, f.buckets[tailURL].Policy = limitBodies(refusal), limitBodies(refusal)
			require.ErrorIs(t, f.writeAndRead(p, largeBody, 20*time.Second), refusal)
			require.Empty(t, f.main.ListKeys(registerPrefix))
			f.createEntries(p, 3, 3)
			require.NoError(t, p.Delete(f.ctx, logformat.FormatKey(3)))
			assert.Empty(t, f.listPositions(p.IncludeCopies(), 0, 0))

			f.buckets[tailURL].Outage = simstore.OutageRefuse
			assert.NoError(t, f.writeAndRead(p, []byte("small"), 10*time.Second))
		})
	}
}

func TestDeniedSelfTestsDoNotBlockFailover(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(3)[0]
		f.buckets[headURL].Policy = denyWritesBelow(objectstore.FormatSelfTestKey(""))
		f.buckets[tailURL].Outage = simstore.OutageRefuse
		assert.NoError(t, f.writeAndRead(p, largeBody, 10*time.Second))
	})
}

func TestBucketThatDeniesListingJoinsNoChain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(2)[0]
		f.buckets[spareURL].Policy = denyListing(f.buckets[spareURL])
		f.replaceTail(spareURL)
		f.sleep(5 * time.Minute)
		assert.Zero(t, p.GetBoundary())
	})
}

func TestSlowMemberCannotEndMirror(t *testing.T) {
	for delay := 200 * time.Millisecond; delay < 4*time.Second; delay += 400 * time.Millisecond {
		runFixture(t, func(f *fixture) {
			slow := f.startMembers(5)[0]
			slow.mainClient.Intercept = func(simstore.Operation, string) *simstore.Outcome { return &simstore.Outcome{CommitDelay: delay} }
			slow.clients[tailURL].Outage = simstore.OutageRefuse
			f.sleep(3 * time.Minute)
			assert.Empty(t, f.main.ListKeys(registerPrefix), "delay %v", delay)
		})
	}
}

func TestReportsOfEarlierRoundsDoNotCount(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour} {
		runFixture(t, func(f *fixture) {
			p := f.startMembers(2)[0]
			f.main.LastModifiedOffset = offset
			for index := range 3 {
				f.main.Set(fmt.Sprintf("%s%016x", formatReportPrefix(tailURL), index), nil)
			}
			f.main.LastModifiedOffset = 0
			f.buckets[tailURL].Outage = simstore.OutageRefuse
			assert.NoError(t, f.writeAndRead(p, largeBody, 5*time.Second))
		})
	}
}

func TestReportsOfRelease04Count(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startMembers(1)[0]
		f.main.OnMutation = func(mutation simstore.Mutation) {
			if mutation.Key == requestKey {
				f.AfterFunc(time.Second, func() {
					for index := range 2 {
						f.main.Set(fmt.Sprintf("%s%016x", formatReportPrefix(tailURL), index), nil)
					}
				})
			}
		}
		p.clients[tailURL].Outage = simstore.OutageRefuse
		assert.Error(t, f.writeAndRead(p, largeBody, 3*time.Minute))
		assert.Len(t, f.main.ListKeys(reportPrefix), 2+2+1, "each process keeps one report for each bucket")
	})
}
