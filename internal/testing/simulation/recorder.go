package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

// recorder keeps a run's counts, digest and trace. It never influences the run.
type recorder struct {
	simulation *simscheduler.Simulation
	trace      io.Writer
	digest     *xxhash.Digest

	// mutex is needed because Pebble logs from its own goroutines.
	mutex  sync.Mutex
	counts map[string]int
}

func newRecorder(simulation *simscheduler.Simulation, trace io.Writer) *recorder {
	return &recorder{simulation: simulation, trace: trace, digest: xxhash.New(), counts: map[string]int{}}
}

func (r *recorder) addCount(name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count > 0 {
		r.counts[name] += count
	}
}

func (r *recorder) copyCounts() map[string]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.counts)
}

func (r *recorder) updateDigest(name string, content []byte) {
	// A hash never fails to write.
	_, _ = r.digest.Write(binary.BigEndian.AppendUint64([]byte(name), uint64(r.simulation.Now())))
	_, _ = r.digest.Write(content)
}

func (r *recorder) tracef(format string, arguments ...any) {
	if r.trace != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		fmt.Fprintf(r.trace, "%10.6f %s\n", r.simulation.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// logHandler counts a process's log records by message.
type logHandler struct{ process *process }

func (h logHandler) Enabled(context.Context, slog.Level) bool { return !h.process.isCrashed.Load() }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler       { return h }
func (h logHandler) WithGroup(string) slog.Handler            { return h }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	recorder := h.process.simulatedCluster.recorder
	recorder.addCount("log: "+record.Message, 1)
	h.process.simulatedCluster.checkLogMessage(h.process, record.Message)
	if recorder.trace != nil {
		var attributes []slog.Attr
		record.Attrs(func(attribute slog.Attr) bool {
			attributes = append(attributes, attribute)
			return true
		})
		recorder.tracef("%s: %s %v", h.process.name, record.Message, attributes)
	}
	return nil
}
