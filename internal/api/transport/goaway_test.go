package transport

import (
	"math"
	"testing"
)

func TestErrorDuringDrainKeepsLastStreamID(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	c.check(c.startCall(1, heldPath, ""))
	held := <-f.held
	defer held.Finish(new([]byte), nil)
	f.server.visitConnections((*connection).refuseNewCalls)
	c.check(c.startCall(3, asyncPath, ""), c.WriteWindowUpdate(0, math.MaxInt32))
	c.expect("GOAWAY NO_ERROR 1", "RST_STREAM REFUSED_STREAM", "GOAWAY FLOW_CONTROL_ERROR 1", "EOF")
}
