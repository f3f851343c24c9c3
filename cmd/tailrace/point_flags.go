package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// maxClockLead is how far a time may be ahead of the store's before it counts as a mistake.
	maxClockLead = time.Minute
	// defaultSince bounds a search that names no start.
	defaultSince = time.Hour
)

// timeValue is an RFC 3339 time, or an age.
type timeValue struct {
	text    string
	instant time.Time
	age     time.Duration
}

func (v *timeValue) Type() string   { return "time" }
func (v *timeValue) String() string { return v.text }

func (v *timeValue) Set(text string) error {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		*v = timeValue{text: text, age: age}
	} else if instant, err := time.Parse(time.RFC3339, text); err == nil && instant.Unix() > 0 {
		*v = timeValue{text: text, instant: instant}
	} else {
		return errors.New("expected an RFC 3339 time such as 2027-01-08T14:30:00Z, or how long ago, such as 40m")
	}
	return nil
}

// presentTime holds the store's time and this host's, in order. Both are the store's, which the log's entries carry, if they agree.
type presentTime struct{ earlier, later, store time.Time }

func readPresentTime(source *replay.Source) presentTime {
	return newPresentTime(source.Store.Clock.EstimateTime(), source.Store.Clock.GetDateLead())
}

// newPresentTime takes in lead how far storeTime is ahead of this host's clock.
func newPresentTime(storeTime time.Time, lead time.Duration) presentTime {
	if lead.Abs() <= command.MaxClockDifference {
		lead = 0
	}
	return presentTime{earlier: storeTime.Add(-max(lead, 0)), later: storeTime.Add(-min(lead, 0)), store: storeTime}
}

// resolve returns the zero time if the flag was not given.
func (v *timeValue) resolve(now time.Time) time.Time {
	if v.text != "" && v.instant.IsZero() {
		return now.Add(-v.age)
	}
	return v.instant
}

// resolveExactly refuses an age if the clocks disagree on the present.
func (v *timeValue) resolveExactly(flagName string, now presentTime) (time.Time, error) {
	earlier, later := v.resolve(now.earlier), v.resolve(now.later)
	if !earlier.Equal(later) {
		return earlier, fmt.Errorf("--%s %s is ambiguous, because the store's date and this host's clock differ: give an RFC 3339 time, such as %s or %s",
			flagName, v.text, replay.FormatTime(earlier), replay.FormatTime(later))
	}
	return earlier, nil
}

// pointFlags holds --at and --revision.
type pointFlags struct {
	flags    *pflag.FlagSet
	at       timeValue
	revision int64
}

func addPointFlags(flags *pflag.FlagSet) *pointFlags {
	f := &pointFlags{flags: flags}
	flags.Var(&f.at, "at", "`time` of the state: RFC 3339, or how long ago, such as 40m")
	flags.Int64Var(&f.revision, "revision", 0, "`revision` of the state")
	return f
}

func (f *pointFlags) isSet() bool { return f.flags.Changed("at") || f.flags.Changed("revision") }

func (f *pointFlags) buildPoint(now presentTime) (replay.Point, error) {
	instant, err := f.at.resolveExactly("at", now)
	point := replay.Point{Revision: f.revision, Time: instant}
	switch {
	case f.flags.Changed("at") && f.flags.Changed("revision"):
		return point, errors.New("give either --at or --revision, not both")
	case f.flags.Changed("revision") && f.revision < 1:
		return point, fmt.Errorf("--revision must be positive, not %d", f.revision)
	case point.Time.After(now.later.Add(maxClockLead)):
		return point, fmt.Errorf("--at %s is in the future: the store's time is %s", f.at.text, replay.FormatTime(now.store))
	}
	return point, err
}

func addPrefixFlag(flags *pflag.FlagSet) *bool {
	return flags.Bool("prefix", false, "select all keys that start with KEY")
}

func buildKeyRange(key string, isPrefix bool) (keyrange.Range, error) {
	switch {
	case key == "" && !isPrefix:
		return keyrange.Range{}, errors.New(`KEY is empty ("" with --prefix selects all keys)`)
	case isPrefix:
		return keyrange.NewPrefixRange([]byte(key)), nil
	}
	return keyrange.Range{Key: []byte(key)}, nil
}

// filterFlags holds what `history` and `log` share.
type filterFlags struct {
	isPrefix     *bool
	since, until timeValue
	user         string
	showsValues  *bool
}

func addFilterFlags(flags *pflag.FlagSet) *filterFlags {
	f := &filterFlags{isPrefix: addPrefixFlag(flags), showsValues: addShowValuesFlag(flags)}
	flags.Var(&f.since, "since", "start `time`: RFC 3339, or how long ago, such as 40m (default: an hour before --until)")
	flags.Var(&f.until, "until", "end `time` (default: now)")
	flags.StringVar(&f.user, "by-user", "", "select only the writes of the user with this `name`")
	return f
}

func addShowValuesFlag(flags *pflag.FlagSet) *bool {
	return flags.Bool("show-values", false, "print values, which may be secret, instead of their sizes")
}

// buildFilter takes KEY from arguments, if they have one.
func (f *filterFlags) buildFilter(present presentTime, arguments []string) (filter replay.Filter, err error) {
	filter = replay.Filter{Since: f.since.resolve(present.earlier), User: f.user}
	if filter.Until, err = f.until.resolveExactly("until", present); err != nil {
		return filter, err
	}
	now, end := present.earlier, present.later.Add(maxClockLead)
	if !filter.Until.IsZero() {
		now, end = filter.Until, filter.Until
	}
	if filter.Since.IsZero() {
		filter.Since = now.Add(-defaultSince)
	}
	switch {
	case filter.Since.After(end):
		err = fmt.Errorf("--since %s is after the end of the search, %s", f.since.text, replay.FormatTime(now))
	case len(arguments) > 0:
		filter.Keys, err = buildKeyRange(arguments[0], *f.isPrefix)
	case *f.isPrefix:
		err = errors.New("--prefix needs a KEY")
	}
	return filter, err
}
