package transport

import (
	"net"
	"net/netip"
	"testing"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestConnectionThatCannotCarryARenewalCountsAsDelayed(t *testing.T) {
	const blockingPath = "/test/Blocking"
	for name, test := range map[string]struct {
		path       string
		maxStreams int
	}{
		"the reader is blocked": {blockingPath, 100},
		"no stream is left":     {heldPath, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := renewalpath.NewMonitor(scheduler.System{}.Now)
			span := path.StartConnection()
			span.Release(1)
			f := startFixture(t, func(config *Config) {
				config.MaxStreams, config.TakeClient = test.maxStreams, func(net.Conn) *budget.Client {
					client := budget.NewClients(budget.Unlimited).Admit(netip.Addr{}, func() {})
					client.Span = span
					return client
				}
			})
			f.server.mutex.Lock() // It orders the registration before the connection.
			f.server.RegisterAsync(blockingPath, func(call *Call) {
				f.held <- call
				<-t.Context().Done()
			})
			f.server.mutex.Unlock()
			c := f.dialRaw()
			c.check(c.startCall(1, test.path, ""))
			defer (<-f.held).Finish(new([]byte), nil)
			testassert.WaitUntil(t, "the connection counts as delayed", func() bool {
				path.ObserveInputDelay(0)
				return !path.IsClear(span, scheduler.System{}.Now())
			})
		})
	}
}
