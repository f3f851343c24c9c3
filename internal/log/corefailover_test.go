package log

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

type droppedOperations struct{ dropsPuts, dropsGets bool }

// droppingStore leaves the selected requests unanswered until their timeout.
type droppingStore struct {
	objectstore.Store
	config Config
	droppedOperations
}

func (s *droppingStore) waitIfDropped(ctx context.Context, isDropped bool) error {
	if !isDropped {
		return nil
	}
	return s.config.Scheduler.Sleep(ctx, time.Hour)
}

func (s *droppingStore) Create(ctx context.Context, key string, body []byte) error {
	if err := s.waitIfDropped(ctx, s.dropsPuts); err != nil {
		return err
	}
	return s.Store.Create(ctx, key, body)
}

func (s *droppingStore) Get(ctx context.Context, key string) ([]byte, error) {
	if err := s.waitIfDropped(ctx, s.dropsGets); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key)
}

func (s *droppingStore) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	if err := s.waitIfDropped(ctx, s.dropsGets); err != nil {
		return nil, err
	}
	return s.Store.GetPrefix(ctx, key, maxBytes)
}

// The core opens more positions during the fault than a small BufferBytes lets a follower fetch, and in a stall fills logformat.ClaimWindow.
func TestFollowersReplaceACoreWithoutStoreAccess(t *testing.T) {
	for _, dropped := range []droppedOperations{{dropsPuts: true}, {dropsGets: true}, {true, true}} {
		for _, bufferBytes := range []int{1 << 20, 0} {
			for _, stallDuration := range []time.Duration{0, 4 * time.Second, 30 * time.Second} {
				t.Run(fmt.Sprintf("%+v/buffer-%d/stall-%s", dropped, bufferBytes, stallDuration), func(t *testing.T) {
					t.Parallel()
					checkCoreFailover(t, dropped, bufferBytes, stallDuration)
				})
			}
		}
	}
}

// checkCoreFailover stalls the store for all members for stallDuration, and then drops requests of the core only.
func checkCoreFailover(t *testing.T, dropped droppedOperations, bufferBytes int, stallDuration time.Duration) {
	const faultDuration = 8 * time.Second
	c := &faultyCluster{testCluster: newTestCluster(t, 1)}
	c.tuning.BufferBytes = bufferBytes
	stores := map[uint64]*droppingStore{}
	c.wrapStore = func(config Config, store objectstore.Store) objectstore.Store {
		stores[config.MemberID] = &droppingStore{Store: store, config: config}
		return stores[config.MemberID]
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 12)
		c.sleep(ctx, 2*rejoinDelay)
		c.runLoad(ctx, 2*time.Second, 10, 2)
		core := c.listCoreMembers()
		require.Equal(t, 7, len(core))
		for _, member := range core {
			stores[member.config.MemberID].droppedOperations = dropped
		}
		c.bucket.Outage = simstore.OutageDropRequests
		c.runLoad(ctx, stallDuration, 2, 2)
		c.bucket.Outage = simstore.OutageNone
		c.runLoad(ctx, faultDuration, 10, 2)
		for index, member := range c.members {
			require.NoError(t, member.runErr)
			if slices.Contains(core, member) {
				continue
			}
			for _, startedAt := range member.writeStartedAt {
				// The log drops writes that expired during the stall.
				if age := member.process.Now() - startedAt; age < faultDuration {
					require.Less(t, age, time.Second, "age of a pending write of member %d", index)
				}
			}
		}
	})
}
