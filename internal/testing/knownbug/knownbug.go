// Package knownbug marks the assertions that fail because of an open bug.
package knownbug

import (
	"fmt"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
)

// T is the part of testing.TB that ExpectFailure uses.
type T interface {
	Cleanup(func())
	Errorf(format string, arguments ...any)
	Logf(format string, arguments ...any)
	Skipped() bool
}

type failureRecorder struct{ firstFailure atomic.Pointer[string] }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.firstFailure.CompareAndSwap(nil, new(fmt.Sprintf(format, arguments...)))
}

// ExpectFailure returns the target for the assertions that bugID, a file in journal/bugs,
// breaks. The test fails unless one of them does, so that a fix removes the marker. Assertions on t still fail it.
func ExpectFailure(t T, bugID string) assert.TestingT {
	recorder := &failureRecorder{}
	t.Cleanup(func() {
		switch failure := recorder.firstFailure.Load(); {
		case failure != nil:
			t.Logf("expected failure of known issue %s: %s", bugID, *failure)
		case !t.Skipped():
			t.Errorf("known issue %s did not show: if it is fixed, remove this marker and its entry in the manual", bugID)
		}
	})
	return recorder
}
