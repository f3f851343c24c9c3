package objectstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var clockOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func TestClockAdvancesWithMonotonicTime(t *testing.T) {
	var clock Clock
	assert.True(t, clock.Estimate(time.Hour).IsZero())
	clock.Observe(clockOrigin, time.Minute)
	assert.Equal(t, clockOrigin.Add(time.Hour+time.Second/2), clock.Estimate(time.Hour+time.Minute))
}

func TestClockIgnoresMinorityOfWrongDates(t *testing.T) {
	var clock Clock
	for index := range 10 * clockSampleCount {
		now := time.Duration(index) * 370 * time.Millisecond
		date := clockOrigin.Add(now).Truncate(time.Second)
		if index%3 == 1 {
			date = date.AddDate(10, 0, 0)
		}
		clock.Observe(date, now)
		assert.WithinDuration(t, clockOrigin.Add(now), clock.Estimate(now), time.Second/2)
	}
}

func TestClockFollowsLastingChange(t *testing.T) {
	var clock Clock
	for _, date := range []time.Time{clockOrigin, clockOrigin.Add(time.Hour), clockOrigin} {
		for range clockSampleCount {
			clock.Observe(date, 0)
		}
		assert.WithinDuration(t, date, clock.Estimate(0), time.Second/2)
	}
}
