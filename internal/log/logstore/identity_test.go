package logstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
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
