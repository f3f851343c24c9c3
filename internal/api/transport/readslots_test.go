package transport

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestFewReadersHandleLargeInputAndRenewalsPassThem(t *testing.T) {
	const slowPath = "/test/Slow"
	f := startFixture(t, func(config *Config) {
		config.PriorityByPath = map[string]budget.Priority{streamPath: budget.PriorityRenewal}
	})
	var readerCount atomic.Int64
	var gate sync.WaitGroup
	gate.Add(1)
	openGate := sync.OnceFunc(gate.Done)
	defer openGate()
	f.server.mutex.Lock() // It orders the registration before each connection.
	f.server.RegisterAsync(slowPath, func(call *Call) {
		readerCount.Add(1)
		gate.Wait()
		call.Finish(new([]byte), nil)
	})
	f.server.mutex.Unlock()

	renewing, payload, slotCount := f.dialRaw(), strings.Repeat("x", 2000), int64(cap(f.server.readSlots.others))
	renewing.check(renewing.openStream(1, streamPath))
	renewing.expect("HEADERS")
	for range 2 * slotCount {
		c := f.dialRaw()
		c.check(c.startCall(1, slowPath, payload))
	}
	testassert.WaitUntil(t, "all slots are taken", func() bool { return readerCount.Load() >= slotCount })
	renewing.check(renewing.WriteData(1, false, addPrefix([]byte(payload))))
	renewing.expect("DATA 2005")
	light := f.dialRaw()
	light.check(light.startCall(1, asyncPath, ""))
	light.expect("HEADERS", "DATA 5", "status 0")
	require.Equal(t, slotCount, readerCount.Load())
	openGate()
	testassert.WaitUntil(t, "all input is handled", func() bool { return readerCount.Load() == 2*slotCount })
}
