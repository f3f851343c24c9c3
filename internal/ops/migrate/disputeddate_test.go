package migrate

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

type fixedDateStore struct {
	objectstore.Backend
	date time.Time
}

func (s fixedDateStore) EstimateTime() time.Time { return s.date }

func TestRestoreOfBackupFromADateJumpAdmitsOnlyNewJWTs(t *testing.T) {
	changedAt := time.UnixMilli(2e12)
	users, _, err := auth.NewState().ApplyWithDisputedDate(&auth.Operation{Kind: auth.UserAdd, User: "alice"}, changedAt.UnixMilli(), changedAt.Add(24*time.Hour).UnixMilli())
	source := &singleKey{
		summary:  state.Summary{Revision: 2, KeyCount: 1, Auth: testassert.RequireOK(users, err)(t)},
		keyValue: mvccpb.KeyValue{Key: []byte("key"), CreateRevision: 2, ModRevision: 2, Version: 1},
	}
	identity := testassert.RequireOK(cluster.NewIdentity(8))(t)
	identity.InitialSettings.FeatureVersion = command.FeatureStrictApply
	for _, restoreDelay := range []time.Duration{-time.Hour, time.Hour} {
		options := Options{Store: fixedDateStore{date: changedAt.Add(restoreDelay)}, Identity: identity, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		machine := testassert.RequireOK(createState(t.Context(), options, 3, source))(t)
		for _, margin := range []time.Duration{-time.Minute, time.Minute} {
			_, err := machine.Auth().VerifyOutsideClaims(auth.OutsideClaims{User: "alice", IssuedAt: changedAt.Add(max(restoreDelay, 0) + margin)})
			assert.Equal(t, margin > 0, err == nil, "restoreDelay=%v, margin=%v", restoreDelay, margin)
		}
		assert.NoError(t, machine.Close())
	}
}
