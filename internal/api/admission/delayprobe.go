package admission

import (
	"context"
	"fmt"
	"os"
	"time"
)

const probeInterval = 20 * time.Millisecond

// delayProbe measures how long input waits to be read. A pipe goes through Go's
// poller and run queues, as the clients' sockets do. A timer would bypass the poller.
type delayProbe struct {
	reader, writer *os.File
}

func newDelayProbe() (delayProbe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return delayProbe{}, fmt.Errorf("create the pipe that measures queueing delay: %w", err)
	}
	return delayProbe{reader, writer}, nil
}

// run calls observe with each sample until ctx ends.
func (p delayProbe) run(ctx context.Context, observe func(delay time.Duration)) {
	defer p.writer.Close()
	defer p.reader.Close()
	for ctx.Err() == nil {
		dueAt := time.Now().Add(probeInterval)
		time.AfterFunc(probeInterval, func() { _, _ = p.writer.Write([]byte{0}) })
		if _, err := p.reader.Read(make([]byte, 1)); err != nil {
			return
		}
		observe(time.Since(dueAt))
	}
}
