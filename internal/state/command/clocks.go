package command

import (
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// FeatureAgeClock is the feature version from which commands carry a ClockReading, and no date ages anything.
const FeatureAgeClock = 5

const (
	// MaxClockDifference is the difference within which two dates agree. It is an apply rule.
	MaxClockDifference = 5 * time.Second
	// maxElapsedMillis, about 35 years, keeps the sum of ticks from overflowing.
	maxElapsedMillis = 1 << 40
)

// ClockReading is what the clocks of a command's proposer showed. It takes effect even if the command is refused.
type ClockReading struct {
	// Position is one that the proposer had applied before it read the clocks.
	Position uint64
	// StoreDate and HostDate are in Unix milliseconds.
	StoreDate, HostDate int64
	// IsTick advances the age clock by ElapsedMillis, unless the log has a tick above Position.
	IsTick bool
	// ElapsedMillis is the monotonic time since the proposer applied the last tick up to Position, or else since it started.
	ElapsedMillis int64
}

// HasEqualDates reports whether the store's date and the host's agree.
func (c *ClockReading) HasEqualDates() bool {
	return max(c.StoreDate-c.HostDate, c.HostDate-c.StoreDate) <= MaxClockDifference.Milliseconds()
}

func (c *ClockReading) encode(w *codec.Writer) {
	w.WriteUint(c.Position)
	w.WriteInt(c.StoreDate)
	w.WriteInt(c.HostDate - c.StoreDate)
	w.WriteBool(c.IsTick)
	w.WriteInt(c.ElapsedMillis)
}

func decodeClockReading(r *codec.Reader) *ClockReading {
	c := &ClockReading{Position: r.ReadUint(), StoreDate: r.ReadInt()}
	c.HostDate, c.IsTick, c.ElapsedMillis = c.StoreDate+r.ReadInt(), r.ReadBool(), r.ReadInt()
	if c.ElapsedMillis < 0 || c.ElapsedMillis > maxElapsedMillis {
		r.Fail(fmt.Errorf("clock reading has %d elapsed milliseconds, expected 0 to %d", c.ElapsedMillis, maxElapsedMillis))
	}
	return c
}
