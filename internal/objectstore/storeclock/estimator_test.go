package storeclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/objectstore"
)

var clockOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func TestClockAdvancesWithMonotonicTime(t *testing.T) {
	var clock Estimator
	assert.True(t, clock.Estimate(time.Hour).IsZero())
	clock.Observe(clockOrigin, clockOrigin, time.Minute)
	assert.Equal(t, clockOrigin.Add(time.Hour+time.Second/2), clock.Estimate(time.Hour+time.Minute))
}

func TestClockIgnoresMinorityOfWrongDates(t *testing.T) {
	var clock Estimator
	for index := range 10 * clockSampleCount {
		now := time.Duration(index) * 370 * time.Millisecond
		date := clockOrigin.Add(now).Truncate(time.Second)
		if index%3 == 1 {
			date = date.AddDate(10, 0, 0)
		}
		clock.Observe(date, date, now)
		assert.WithinDuration(t, clockOrigin.Add(now), clock.Estimate(now), time.Second/2)
	}
}

// observeDates fills the clock's samples.
func observeDates(clock *Estimator, date, localTime time.Time, now time.Duration) {
	for range clockSampleCount {
		clock.Observe(date, localTime, now)
	}
}

func TestClockFollowsUnconfirmedStepOnlyIfItLasts(t *testing.T) {
	for _, step := range []time.Duration{8 * time.Hour, -8 * time.Hour, 2 * objectstore.MaxClockStep} {
		var clock Estimator
		observeDates(&clock, clockOrigin, clockOrigin, 0)
		for now := time.Minute; now <= time.Minute+clockStepTimeout; now += time.Second {
			assert.WithinDuration(t, clockOrigin.Add(now), clock.Estimate(now), time.Second)
			observeDates(&clock, clockOrigin.Add(now+step), clockOrigin.Add(now), now)
		}
		assert.WithinDuration(t, clockOrigin.Add(step), clock.Estimate(0), time.Second)
	}
}

func TestClockFollowsStepThatTheLocalClockConfirms(t *testing.T) {
	const week = 7 * 24 * time.Hour
	var clock Estimator
	observeDates(&clock, clockOrigin.Add(week), clockOrigin, 0)
	observeDates(&clock, clockOrigin, clockOrigin, 0)
	assert.WithinDuration(t, clockOrigin, clock.Estimate(0), time.Second, "after a start during a jump")
	observeDates(&clock, clockOrigin.Add(week), clockOrigin.Add(week), 0)
	assert.WithinDuration(t, clockOrigin.Add(week), clock.Estimate(0), time.Second, "after a suspend")
}
