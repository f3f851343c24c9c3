package member

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestConnectionsAreLimitedOnlyWhileOtherMembersStart(t *testing.T) {
	now := time.Now()
	starting := registry.Record{WrittenAt: now, Statistics: map[string]float64{usualConnectionsStatistic: 1000}}
	serving, dead, unused, small := starting, starting, starting, starting
	serving.IsReady, dead.WrittenAt, unused.Statistics = true, now.Add(-time.Hour), nil
	small.Statistics = map[string]float64{usualConnectionsStatistic: 10}
	repeat := func(record registry.Record) []registry.Record { return slices.Repeat([]registry.Record{record}, 6) }
	for name, test := range map[string]struct {
		others      []registry.Record
		ownCount    float64
		servingTime time.Duration
		limit       int
	}{
		"first of seven":               {repeat(starting), 1000, 0, 1050},
		"the limit doubles":            {repeat(starting), 1000, rampDoublingTime, 2100},
		"the others never serve":       {repeat(starting), 1000, 3 * rampDoublingTime, math.MaxInt},
		"one member is late":           {append(repeat(serving), starting), 1000, 0, 1050},
		"a new name":                   {repeat(starting), 0, 0, 1050},
		"more clients than the others": {repeat(starting), 4000, 0, 4200},
		"the others serve":             {repeat(serving), 1000, 0, math.MaxInt},
		"the others are dead":          {repeat(dead), 1000, 0, math.MaxInt},
		"the others had no clients":    {repeat(unused), 1000, 0, math.MaxInt},
		"few clients":                  {repeat(small), 10, 0, math.MaxInt},
	} {
		require.Equal(t, test.limit, computeConnectionLimit(test.others, 1, now, test.ownCount, test.servingTime), name)
	}
}
