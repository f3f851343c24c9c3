package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestWritesThatExpireAfterDateStepTakeNoEffect(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.initialSettings = command.DefaultSettings()
		f.addMember()
		f.addMember()
		f.sleepFor(10 * time.Second)
		f.bucket.Faults.DateOffset = -time.Hour
		f.addMember()
		f.sleepFor(10 * time.Second)
		// A first jump to the old date would void the writes in flight.
		f.writeFor(f.members[0], 2*time.Second)
		expectedRevision, expiredCount := 1+f.writeCount, 0
		writers, ctx := scheduler.NewGroup(f.ctx, f.Simulation)
		for _, member := range f.members {
			writers.Go(func() error {
				for end := f.Now() + 30*time.Second; f.Now() < end; {
					if _, err := member.replica.Propose(ctx, command.Command{Put: &pb.PutRequest{Key: []byte("key")}}); err == nil {
						expectedRevision++
					} else if assert.ErrorIs(t, err, replica.ErrBatchExpired) {
						expiredCount++
					}
				}
				return nil
			})
		}
		require.NoError(t, writers.Wait())
		require.NoError(t, f.members[0].replica.Barrier(f.ctx))
		assert.Positive(t, expiredCount)
		assert.Equal(t, expectedRevision, f.members[0].replica.State().Revision())
	})
}
