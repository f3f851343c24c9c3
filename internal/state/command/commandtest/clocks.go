package commandtest

import (
	"time"

	"github.com/nilvane/tailrace/internal/state/command"
)

// raisePosition is the first at which a Generator with HasClocks draws settings with command.FeatureAgeClock.
const raisePosition = 40

// DrawClockError returns the error of a date in milliseconds, which is usually 0.
func (g *Generator) DrawClockError() int64 {
	if !g.HasClocks || g.IntN(4) != 0 {
		return 0
	}
	limit := []time.Duration{10 * time.Second, 15 * time.Minute, 24 * time.Hour}[g.IntN(3)].Milliseconds()
	return g.Int64N(2*limit) - limit
}

// addClocks may give c a reading, and makes its settings those of the versions on both sides of the raise.
func (g *Generator) addClocks(c *command.Command) {
	if c.Settings != nil {
		if c.Settings.FeatureVersion = command.FeatureStrictApply; g.Position >= raisePosition {
			c.Settings.FeatureVersion = command.FeatureAgeClock
		}
	}
	if g.IntN(3) == 0 {
		c.Clocks = &command.ClockReading{
			Position: g.Position - min(g.Uint64N(2), g.Position), StoreDate: g.LogTime + g.DrawClockError(), HostDate: g.LogTime + g.DrawClockError(),
			IsTick: g.IntN(2) == 0, ElapsedMillis: g.Int64N(60_000),
		}
	}
}
