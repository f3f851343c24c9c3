package renewalpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// fixture has two clients with an idle stream each, whose leases were renewed at requestedAt.
type fixture struct {
	*Monitor
	now, requestedAt                                 time.Duration
	connection, stream, otherConnection, otherStream *Span
}

func newFixture() *fixture {
	f := new(fixture)
	f.Monitor = NewMonitor(func() time.Duration { return f.now })
	f.connection, f.otherConnection = f.StartConnection(), f.StartConnection()
	f.stream, f.otherStream = f.connection.StartCall(KindKeepAlive), f.otherConnection.StartCall(KindKeepAlive)
	for _, span := range []*Span{f.connection, f.otherConnection, f.stream, f.otherStream} {
		span.Release(1)
	}
	f.advanceTime(time.Minute)
	f.requestedAt = f.now
	return f
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.ObserveInputDelay(0)
}

func (f *fixture) endAfter(span *Span, duration time.Duration, outcome Outcome) {
	f.advanceTime(duration)
	span.SetOutcome(outcome)
	span.End()
}

func (f *fixture) startLoginOnNewConnection() *Span {
	connection := f.StartConnection()
	connection.Release(1)
	return connection.StartCall(KindLogin)
}

func TestScopeAndDurationOfObstructions(t *testing.T) {
	type scope struct{ renewed, granted, other bool }
	all, none := scope{true, true, true}, scope{}
	for name, test := range map[string]struct {
		act func(*fixture)
		// expectedLater applies after recoveryTime.
		expected, expectedLater scope
	}{
		"waiting connection": {func(f *fixture) { f.StartConnection(); f.advanceTime(maxHoldTime) }, all, all},
		"prompt connection":  {func(f *fixture) { f.endAfter(f.StartConnection(), maxHoldTime-1, Answered) }, none, none},
		"late connection":    {func(f *fixture) { f.endAfter(f.StartConnection(), maxHoldTime, Answered) }, all, none},
		"refused connection": {func(f *fixture) { f.StartConnection().End() }, all, all},
		"client fails":       {func(f *fixture) { f.endAfter(f.StartConnection(), 0, Abandoned) }, none, none},
		"client gives up":    {func(f *fixture) { f.endAfter(f.StartConnection(), maxHoldTime, Abandoned) }, all, all},
		"refused new stream": {func(f *fixture) { f.connection.StartCall(KindKeepAlive).End() }, all, all},
		"ended new stream": {func(f *fixture) {
			stream := f.connection.StartCall(KindKeepAlive)
			stream.Release(1)
			stream.End()
		}, scope{granted: true}, scope{granted: true}},
		"rejected new stream": {func(f *fixture) { f.endAfter(f.connection.StartCall(KindKeepAlive), 0, Rejected) }, none, none},
		"rejected stream":     {func(f *fixture) { f.endAfter(f.stream, 0, Rejected) }, scope{renewed: true}, scope{renewed: true}},
		"flooded stream":      {func(f *fixture) { f.stream.Hold(); f.advanceTime(maxHoldTime) }, scope{true, true, false}, scope{true, true, false}},
		"flood of logins":     {func(f *fixture) { f.endAfter(f.connection.StartCall(KindLogin), time.Second, Rejected) }, scope{true, true, false}, none},
		"late wrong password": {func(f *fixture) { f.endAfter(f.startLoginOnNewConnection(), time.Second, Rejected) }, none, none},
		"late login":          {func(f *fixture) { f.endAfter(f.startLoginOnNewConnection(), time.Second, Answered) }, all, none},
		"unread connection":   {func(f *fixture) { f.connection.ReportDelay() }, scope{true, true, false}, none},
		"one short stall":     {func(f *fixture) { f.ObserveInputDelay(maxInputDelay / 2); f.advanceTime(0) }, none, none},
		"lack of CPU": {func(f *fixture) {
			f.ObserveInputDelay(maxInputDelay / 2)
			f.ObserveInputDelay(maxInputDelay / 2)
		}, all, none},
		"no sample of the input": {func(f *fixture) { f.now += maxInputDelay }, all, none},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			getScope := func() scope {
				return scope{!f.IsClear(f.stream, f.requestedAt), !f.IsClear(f.connection, f.requestedAt), !f.IsClear(f.otherStream, f.requestedAt)}
			}
			test.act(f)
			require.Equal(t, test.expected, getScope())
			f.advanceTime(recoveryTime)
			require.Equal(t, test.expectedLater, getScope())
		})
	}
}

func TestRefusalEndsWithTheNextRequest(t *testing.T) {
	f := newFixture()
	f.StartConnection().End()
	f.advanceTime(time.Millisecond)
	require.True(t, f.IsClear(f.stream, f.now))
}

func TestDelayedStreamSparesTheLeaseOfAClientThatHasExited(t *testing.T) {
	f := newFixture()
	f.stream.Hold()
	f.endAfter(f.otherStream, maxHoldTime, Abandoned)
	require.False(t, f.IsClear(f.otherStream, f.requestedAt))
	f.otherConnection.MarkClosed()
	require.True(t, f.IsClear(f.otherStream, f.requestedAt))
}

// The member cannot tell this lease from one that an unread request names.
func TestDelayedStreamSparesAnAbandonedLeaseThatHadNoStream(t *testing.T) {
	f := newFixture()
	f.stream.Hold()
	f.advanceTime(maxHoldTime)
	f.otherConnection.MarkClosed()
	assert.True(knownbug.ExpectFailure(t, "11.23"), f.IsClear(f.otherConnection, f.requestedAt))
}
