// Package latency parses and samples latency distributions, and models kinds of real stores.
package latency

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

const (
	// standardNormalP99 is the 99th percentile of the standard normal distribution.
	standardNormalP99 = 2.3263478740408408
	maxLatency        = time.Hour
)

type shape int

const (
	shapeFixed shape = iota
	shapeUniform
	shapeLognormal
)

// Distribution is a distribution of latencies. The zero value always samples 0.
type Distribution struct {
	shape shape
	// The bounds of a uniform distribution, or p50 and p99 of a lognormal one.
	low, high time.Duration
}

// Parse accepts "none", "fixed:30ms", "uniform:20ms-80ms" and "lognormal:p50=70ms,p99=140ms".
func Parse(text string) (Distribution, error) {
	var distribution Distribution
	var low, high string
	switch name, parameters, _ := strings.Cut(text, ":"); {
	case text == "none":
		return distribution, nil
	case name == "fixed":
		low, high = parameters, parameters
	case name == "uniform":
		distribution.shape = shapeUniform
		low, high, _ = strings.Cut(parameters, "-")
	case name == "lognormal" && strings.HasPrefix(parameters, "p50="):
		distribution.shape = shapeLognormal
		low, high, _ = strings.Cut(strings.TrimPrefix(parameters, "p50="), ",p99=")
	}
	var lowErr, highErr error
	distribution.low, lowErr = time.ParseDuration(low)
	distribution.high, highErr = time.ParseDuration(high)
	switch {
	case lowErr != nil || highErr != nil:
		return Distribution{}, fmt.Errorf("latency %q must have the form none, fixed:30ms, uniform:20ms-80ms or lognormal:p50=70ms,p99=140ms", text)
	case distribution.low < 0 || distribution.low > distribution.high || distribution.high > maxLatency:
		return Distribution{}, fmt.Errorf("latency %q: durations must be in ascending order, from 0 to %s", text, maxLatency)
	case distribution.shape == shapeLognormal && distribution.low == 0:
		return Distribution{}, fmt.Errorf("latency %q: p50 must be positive", text)
	}
	return distribution, nil
}

// Sample draws one latency from source.
func (d Distribution) Sample(source rand.Source) time.Duration {
	switch d.shape {
	case shapeUniform:
		return d.low + time.Duration(rand.New(source).Int64N(int64(d.high-d.low)+1))
	case shapeLognormal:
		return d.computeLognormal(rand.New(source).NormFloat64())
	default:
		return d.low
	}
}

// computeLognormal returns the latency at a value of the standard normal distribution.
func (d Distribution) computeLognormal(deviation float64) time.Duration {
	sigma := math.Log(float64(d.high)/float64(d.low)) / standardNormalP99
	return time.Duration(min(float64(d.low)*math.Exp(sigma*deviation), float64(maxLatency)))
}

// String returns the form that Parse accepts.
func (d Distribution) String() string {
	switch {
	case d.shape == shapeUniform:
		return fmt.Sprintf("uniform:%s-%s", d.low, d.high)
	case d.shape == shapeLognormal:
		return fmt.Sprintf("lognormal:p50=%s,p99=%s", d.low, d.high)
	case d.low == 0:
		return "none"
	default:
		return "fixed:" + d.low.String()
	}
}

// MarshalText implements encoding.TextMarshaler.
func (d Distribution) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Distribution) UnmarshalText(text []byte) (err error) {
	*d, err = Parse(string(text))
	return err
}
