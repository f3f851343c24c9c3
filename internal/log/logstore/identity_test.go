package logstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func getError[T any](_ T, err error) error { return err }

func (f fixture) replaceIdentity() { f.objects.Set(cluster.IdentityKey, []byte(`{"cluster_id":"8"}`)) }

func TestNoRequestSucceedsWithoutTheIdentity(t *testing.T) {
	for name, send := range map[string]func(context.Context, fixture) error{
		"CreateEntry": func(ctx context.Context, f fixture) error {
			return f.CreateEntry(ctx, 1, encodeEntry(1, testClusterID))
		},
		"FetchEntry":      func(ctx context.Context, f fixture) error { return getError(f.FetchEntry(ctx, testPosition)) },
		"FetchPrefix":     func(ctx context.Context, f fixture) error { return getError(f.FetchPrefix(ctx, testPosition, 1)) },
		"DeleteEntries":   func(ctx context.Context, f fixture) error { return f.DeleteEntries(ctx, []uint64{testPosition}) },
		"WriteTombstones": func(ctx context.Context, f fixture) error { return f.WriteTombstones(ctx, []uint64{testPosition}) },
		"GuardMutations": func(ctx context.Context, f fixture) error {
			return f.GuardMutations(f.client).Create(ctx, "other", nil)
		},
	} {
		for _, fault := range []string{"deleted", "replaced", "unreadable"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				runFixture(t, func(ctx context.Context, f fixture) {
					f.objects.Set(testKey, encodeEntry(testPosition, testClusterID))
					require.NoError(t, f.CheckIdentity(ctx))
					switch fault {
					case "deleted":
						require.NoError(t, f.client.Delete(ctx, cluster.IdentityKey))
					case "replaced":
						f.replaceIdentity()
					default:
						f.failReads(cluster.IdentityKey)
					}
					require.NoError(t, f.simulation.Sleep(ctx, identityCheckLifetime))
					ctx, cancel := f.simulation.WithTimeout(ctx, time.Minute)
					defer cancel()
					require.Error(t, send(ctx, f))
					assert.Equal(t, fault == "unreadable", f.GetIdentityFailure() == nil)
					body, _ := f.objects.Lookup(testKey)
					assert.Equal(t, encodeEntry(testPosition, testClusterID), body)
				})
			})
		}
	}
}

func TestProofAndStrayNeedFreshIdentityCheck(t *testing.T) {
	for name, send := range map[string]func(context.Context, fixture) error{
		"FetchIdentity": func(ctx context.Context, f fixture) error { return f.FetchIdentity(ctx) },
		"ReadEntry":     func(ctx context.Context, f fixture) error { return getError(f.ReadEntry(ctx, testPosition)) },
		"FetchEntry":    func(ctx context.Context, f fixture) error { return getError(f.FetchEntry(ctx, testPosition)) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(ctx context.Context, f fixture) {
				require.NoError(t, f.CheckIdentity(ctx))
				f.replaceIdentity()
				f.objects.Set(testKey, encodeEntry(testPosition, testClusterID+1))
				var contradiction *objectstore.ContradictionError
				require.ErrorAs(t, send(ctx, f), &contradiction)
				assert.Equal(t, cluster.IdentityKey, contradiction.Key)
				assert.Equal(t, contradiction, f.WithTimeout(time.Second).WaitForIdentityFailure(ctx))
			})
		})
	}
}

const movedBackIdentity = `{"cluster_id":"7","moved_from":{"move_id":"3"}}`

func TestIdentityCheckAcceptsOnlyTheOpenedIncarnation(t *testing.T) {
	for body, expectedEvidence := range map[string]string{
		`{"cluster_id":"7","peer_ca":{"certificate":"rotated"},"log":{"generation":2}}`: "",
		movedBackIdentity: "moved back",
		string(cluster.LogMarker{ClusterID: 7, StoreURL: "s3://other", BucketID: 1}.Encode()): "marks a log store",
		`{"cluster_id":"7","incomplete":true}`:                                                "reserves the prefix",
		`{"cluster_id":"7"`:                                                                   "cannot be decoded",
		``:                                                                                    "cannot be decoded",
	} {
		runFixture(t, func(ctx context.Context, f fixture) {
			f.objects.Set(cluster.IdentityKey, []byte(body))
			if err := f.CheckIdentity(ctx); expectedEvidence == "" {
				assert.NoError(t, err)
			} else {
				assert.ErrorContains(t, err, expectedEvidence)
				assert.Error(t, f.GetIdentityFailure())
			}
		})
	}
}

func TestOneMalformedIdentityIsNeitherProofNorEvidence(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		for range 2 * MaxDecodeFailures {
			f.objects.Set(cluster.IdentityKey, []byte(`{"cluster_`))
			require.Error(t, f.FetchIdentity(ctx))
			f.objects.Set(cluster.IdentityKey, []byte(`{"cluster_id":"7"}`))
			require.NoError(t, f.FetchIdentity(ctx))
		}
	})
}

// delayFirstRequest gives the next request for delayedKey the outcome, and replaces the identity one second into it.
func (f fixture) delayFirstRequest(ctx context.Context, delayedKey string, outcome simstore.Outcome) {
	f.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
		if key != delayedKey {
			return nil
		}
		f.client.Intercept = nil
		f.simulation.Go(func() {
			_ = f.simulation.Sleep(ctx, time.Second)
			f.objects.Set(cluster.IdentityKey, []byte(movedBackIdentity))
		})
		return &outcome
	}
}

func TestClaimThatArrivesAfterAMoveBackIsNoCommit(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		f.delayFirstRequest(ctx, testKey, simstore.Outcome{CommitDelay: 8 * time.Second})
		assert.ErrorContains(t, f.CreateEntry(ctx, testPosition, encodeEntry(testPosition, testClusterID)), "moved back")
	})
}

func TestIdentityFromBeforeAPausePermitsNoMutation(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		f.delayFirstRequest(ctx, cluster.IdentityKey, simstore.Outcome{ResponseDelay: 8 * time.Second})
		assert.ErrorContains(t, f.GuardMutations(f.client).Put(ctx, "other", nil), "moved back")
		assert.Empty(t, f.objects.ListKeys("other"))
	})
}

type jumpingClock struct {
	objectstore.Clock
	jumpCount uint64
}

func (c *jumpingClock) CountDateJumps() uint64 { return c.jumpCount }

func TestDateJumpEndsTheLifetimeOfIdentityChecks(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		clock := &jumpingClock{Clock: f.client}
		f.identity.clock = clock
		f.objects.Set(testKey, encodeEntry(testPosition, testClusterID))
		require.NoError(t, f.CheckIdentity(ctx))
		f.objects.Set(cluster.IdentityKey, []byte(movedBackIdentity))
		clock.jumpCount++
		assert.ErrorContains(t, getError(f.FetchEntry(ctx, testPosition)), "moved back")
	})
}

func TestEachRareMutationHasItsOwnCheck(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		store := GuardRareMutations(f.bucket, cluster.Identity{ClusterID: testClusterID})
		require.NoError(t, store.Put(ctx, "first", nil))
		f.objects.Set(cluster.IdentityKey, []byte(movedBackIdentity))
		require.Error(t, store.Delete(ctx, "first"))
		assert.Len(t, f.objects.ListKeys("first"), 1)
		f.objects.Set(cluster.IdentityKey, []byte(`{"cluster_id":"7"}`))
		assert.NoError(t, store.Delete(ctx, "first"))
	})
}
