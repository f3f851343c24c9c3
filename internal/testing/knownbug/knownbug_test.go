package knownbug

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

type fakeTest struct {
	cleanup  func()
	isFailed bool
}

func (f *fakeTest) Cleanup(cleanup func()) { f.cleanup = cleanup }
func (f *fakeTest) Errorf(string, ...any)  { f.isFailed = true }
func (*fakeTest) Logf(string, ...any)      {}
func (*fakeTest) Skipped() bool            { return false }

func TestOnlyAnUnexpectedPassFails(t *testing.T) {
	for _, isAssertionTrue := range []bool{false, true} {
		test := &fakeTest{}
		assert.True(ExpectFailure(test, "0.0"), isAssertionTrue)
		test.cleanup()
		assert.Equal(t, isAssertionTrue, test.isFailed)
	}
}
