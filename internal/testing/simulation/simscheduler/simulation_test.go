package simscheduler_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

func runSimulation(seed uint64, main func(ctx context.Context, simulation *simscheduler.Simulation)) error {
	simulation := simscheduler.New(seed)
	defer simulation.Close()
	return simulation.Run(func(ctx context.Context) { main(ctx, simulation) })
}

func TestSeedDecidesTaskOrder(t *testing.T) {
	recordOrder := func(seed uint64) (order []int) {
		require.NoError(t, runSimulation(seed, func(ctx context.Context, simulation *simscheduler.Simulation) {
			require.NoError(t, scheduler.ForEach(ctx, simulation, 50, 10, func(ctx context.Context, index int) error {
				err := simulation.Sleep(ctx, time.Second)
				order = append(order, index)
				return err
			}))
			assert.Equal(t, 5*time.Second, simulation.Now())
		}))
		return order
	}
	assert.Equal(t, recordOrder(1), recordOrder(1))
	assert.NotEqual(t, recordOrder(1), recordOrder(2))
}

func TestContextEndsWaitsOfDescendants(t *testing.T) {
	type key struct{}
	require.NoError(t, runSimulation(1, func(ctx context.Context, simulation *simscheduler.Simulation) {
		parent, cancelParent := simulation.WithTimeout(ctx, time.Second)
		defer cancelParent()
		child, cancelChild := simulation.WithCancel(context.WithValue(parent, key{}, 1))
		defer cancelChild()
		require.ErrorIs(t, simulation.NewLatch().Wait(child), context.DeadlineExceeded)
		assert.Equal(t, time.Second, simulation.Now())
		require.NoError(t, simulation.Sleep(context.WithoutCancel(child), time.Second))
	}))
}

func TestSignalCoalescesNotifications(t *testing.T) {
	require.NoError(t, runSimulation(1, func(ctx context.Context, simulation *simscheduler.Simulation) {
		signal := simulation.NewSignal()
		signal.Notify()
		signal.Notify()
		require.NoError(t, signal.Wait(ctx, time.Second))
		assert.Zero(t, simulation.Now())
		require.NoError(t, signal.Wait(ctx, time.Second))
		assert.Equal(t, time.Second, simulation.Now())
	}))
}

func TestProcessFaults(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault  func(*simscheduler.Simulation, *simscheduler.Process)
		expectedTime time.Duration
	}{
		"kill": {func(_ *simscheduler.Simulation, process *simscheduler.Process) { process.Kill() }, 0},
		"pause": {func(simulation *simscheduler.Simulation, process *simscheduler.Process) {
			process.Pause()
			simulation.AfterFunc(20*time.Second, process.Resume)
		}, 22 * time.Second},
		"rate": {func(_ *simscheduler.Simulation, process *simscheduler.Process) { process.SetClockRate(2) }, 6 * time.Second},
		"jump": {func(_ *simscheduler.Simulation, process *simscheduler.Process) { process.JumpClock(time.Second) }, 9 * time.Second},
	} {
		require.NoError(t, runSimulation(1, func(ctx context.Context, simulation *simscheduler.Simulation) {
			process := simulation.NewProcess(name)
			var wakeTime time.Duration
			process.Go(func() {
				defer func() { wakeTime = simulation.Now() }()
				_ = process.Sleep(ctx, 10*time.Second)
			})
			simulation.AfterFunc(2*time.Second, func() { test.injectFault(simulation, process) })
			require.NoError(t, simulation.Sleep(ctx, time.Minute))
			assert.Equal(t, test.expectedTime, wakeTime, name)
		}))
	}
}

func TestFailuresNameTheSeed(t *testing.T) {
	for expected, main := range map[string]func(context.Context, *simscheduler.Simulation){
		"deadlock": func(ctx context.Context, simulation *simscheduler.Simulation) { _ = simulation.NewLatch().Wait(ctx) },
		"livelock": func(ctx context.Context, simulation *simscheduler.Simulation) {
			for simulation.Sleep(ctx, 0) == nil {
				continue
			}
		},
		"time limit": func(ctx context.Context, simulation *simscheduler.Simulation) {
			_ = simulation.Sleep(ctx, 48*time.Hour)
		},
		"panic in process root": func(context.Context, *simscheduler.Simulation) { panic("failure") },
		"must come from":        func(_ context.Context, simulation *simscheduler.Simulation) { _ = simulation.Sleep(t.Context(), 0) },
	} {
		err := runSimulation(7, main)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "seed 7")
		require.ErrorContains(t, err, "simulation_test.go")
	}
}
