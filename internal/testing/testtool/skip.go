package testtool

import (
	"os"
	"testing"
)

// SkipOutsideCI skips a test whose machine lacks a privilege or a tool. If CI is set it fails the test, so that no check is lost unnoticed.
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}
