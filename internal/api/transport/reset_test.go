package transport

import (
	"testing"

	"golang.org/x/net/http2"
)

func TestResetOfIdleStreamKeepsOtherCalls(t *testing.T) {
	c := startFixture(t).dialRaw()
	c.check(c.openStream(1, asyncPath), c.WriteRSTStream(5, http2.ErrCodeCancel), c.WriteData(1, true, addPrefix(nil)))
	c.expect("HEADERS", "DATA 5", "status 0")
	c.check(c.startCall(3, asyncPath, ""))
	c.expect("HEADERS", "DATA 5", "status 0")
}
