package inspect

import (
	"fmt"
	"slices"
	"time"
)

// A figure is much higher than that of the peers if it exceeds slowFactor times their median by slowMargin.
const (
	slowFactor = 1.25
	slowMargin = 20 * time.Millisecond
)

// findSlowMembers sets SlowReason for each serving member that is much slower than the others.
func (s *Status) findSlowMembers() {
	for _, figure := range []struct {
		name string
		get  func(MemberStatus) float64
	}{
		{"input and apply wait", func(m MemberStatus) float64 { return m.LocalDelaySeconds }},
		{"calls take", func(m MemberStatus) float64 { return m.CallLatencySeconds }},
	} {
		for index := range s.Members {
			member := &s.Members[index]
			var others []float64
			for otherIndex, other := range s.Members {
				// Zero is the figure of a member without enough calls, or of an older release.
				if value := figure.get(other); otherIndex != index && other.State == "serving" && value > 0 {
					others = append(others, value)
				}
			}
			if member.State != "serving" || member.SlowReason != "" || len(others) == 0 {
				continue
			}
			slices.Sort(others)
			if value, median := figure.get(*member), others[len(others)/2]; value > slowFactor*median+slowMargin.Seconds() {
				member.SlowReason = fmt.Sprintf("%s %.0f ms, against %.0f ms on the other members", figure.name, 1000*value, 1000*median)
			}
		}
	}
}
