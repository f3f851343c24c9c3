// Package testassert holds the assertions that testify lacks.
package testassert

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// waitTimeout only turns a hang into a failure.
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// RequireOK unwraps the result of a call that must succeed: RequireOK(os.Open(path))(t).
func RequireOK[Value any](value Value, err error) func(testing.TB) Value {
	return func(t testing.TB) Value {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

// WaitUntil polls condition. Unlike require.Eventually, it does so on the
// calling goroutine, so condition may fail the test.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}
