package admission

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newUserController(rate int64) *Controller {
	c := &Controller{hasWaiters: make(chan struct{}, 1)}
	c.SetUserRates(map[string]int64{"app": rate})
	return c
}

func admitUserCall(ctx context.Context, c *Controller, connection int, resume func(error)) {
	if c.TryAdmitUser("app") {
		resume(nil)
	} else {
		c.EnqueueUser(ctx, Caller{Client: Client{User: "app"}, Connection: connection}, resume)
	}
}

func TestUserRateDelaysThenRefusesAndIsFairBetweenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newUserController(100), time.Now()
		var passedCount, refusedCount int
		for range 1000 {
			admitUserCall(t.Context(), c, 1, func(err error) {
				if err == nil {
					passedCount++
				} else if assert.ErrorIs(t, err, ErrOverloaded) {
					refusedCount++
				}
			})
		}
		assert.Equal(t, 100, passedCount)
		assert.True(t, c.TryAdmitUser("other"))
		lightWait := time.Hour
		admitUserCall(t.Context(), c, 2, func(error) { lightWait = time.Since(start) })
		for c.users.dispatch(time.Now()) {
			time.Sleep(time.Millisecond)
		}
		assert.Less(t, lightWait, 30*time.Millisecond)
		assert.InDelta(t, 500, passedCount, 10)
		assert.Equal(t, 1000-passedCount, refusedCount)
		assert.EqualValues(t, refusedCount, c.GetUserStatistics()["app"].RefusedCount)
	})
}

func TestRemovedRateAndStopReleaseWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for expected, release := range map[error]func(*Controller){
			nil:        func(c *Controller) { c.SetUserRates(nil) },
			ErrStopped: func(c *Controller) { c.users.stop() },
		} {
			c := newUserController(1)
			require.True(t, c.TryAdmitUser("app"))
			var results []error
			admitUserCall(t.Context(), c, 1, func(err error) { results = append(results, err) })
			release(c)
			time.Sleep(time.Millisecond)
			assert.False(t, c.users.dispatch(time.Now()))
			assert.Equal(t, []error{expected}, results)
		}
	})
}

func TestUserRateCoversAllMembers(t *testing.T) {
	const rate, seconds = 60, 30
	// Each list holds the members through which one sequential caller rotates.
	for name, callers := range map[string][][]int{"one member": {{0}}, "every member": {{0}, {1}, {2}}, "round robin": {{0, 1, 2}}} {
		synctest.Test(t, func(t *testing.T) {
			members := []*Controller{newUserController(rate), newUserController(rate), newUserController(rate)}
			var passedCount int
			callCounts, isWaiting := make([]int, len(callers)), make([]atomic.Bool, len(callers))
			for millis := range seconds * 1000 {
				for index, route := range callers {
					if isWaiting[index].CompareAndSwap(false, true) {
						callCounts[index]++
						admitUserCall(t.Context(), members[route[callCounts[index]%len(route)]], index, func(err error) {
							assert.NoError(t, err)
							passedCount++
							isWaiting[index].Store(false)
						})
					}
				}
				for id, member := range members {
					if member.users.dispatch(time.Now()); millis%250 == 80*id {
						demands := member.AdjustUserRates(len(members))
						members[(id+1)%3].SetPeerDemands(uint64(id), demands)
						members[(id+2)%3].SetPeerDemands(uint64(id), demands)
					}
				}
				time.Sleep(time.Millisecond)
			}
			assert.InEpsilon(t, rate*seconds, passedCount, 0.15, name)
		})
	}
}

func TestLocalRateIsMaxMinFair(t *testing.T) {
	assert.InDelta(t, 90, computeLocalRate(90, nil), 1e-9)
	assert.InDelta(t, 40, computeLocalRate(90, []float64{math.Inf(1), 10}), 1e-9)
	assert.InDelta(t, 30, computeLocalRate(90, []float64{50, math.Inf(1)}), 1e-9)
}

func FuzzDecodeUserDemands(f *testing.F) {
	demands := UserDemands{"light": 0.5, "heavy": math.Inf(1)}
	require.Equal(f, demands, DecodeUserDemands(demands.Encode()))
	f.Add(demands.Encode())
	f.Add(UserDemands{"negative": -1, "invalid": math.NaN()}.Encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, demand := range DecodeUserDemands(message) {
			require.Positive(t, demand)
		}
	})
}
