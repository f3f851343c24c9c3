package devcluster

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const (
	// restartDelay leaves a user time to wipe the directory of a killed member.
	restartDelay = 2 * time.Second
	stopTimeout  = 15 * time.Second
)

// supervisor restarts a group of processes until it is stopped.
type supervisor struct {
	layout     Layout
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func newSupervisor(layout Layout) *supervisor {
	ctx, cancel := context.WithCancel(context.Background())
	return &supervisor{layout: layout, ctx: ctx, cancel: cancel}
}

func (s *supervisor) stopProcesses() {
	s.cancel()
	s.goroutines.Wait()
}

// superviseProcess starts spec and returns its first process.
func (s *supervisor) superviseProcess(spec ProcessSpec) (*Process, error) {
	process, err := s.startProcess(spec)
	if err == nil {
		s.goroutines.Go(func() { s.restartUntilStopped(process) })
	}
	return process, err
}

func (s *supervisor) getPIDPath(name string) string { return s.layout.GetDataDirectory(name) + ".pid" }

func (s *supervisor) startProcess(spec ProcessSpec) (*Process, error) {
	process, err := StartProcess(spec)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(s.getPIDPath(spec.Name), []byte(strconv.Itoa(process.PID())+"\n"), 0o600); err != nil {
		process.Kill()
		return nil, fmt.Errorf("record the PID of %s: %w", spec.Name, err)
	}
	return process, nil
}

func (s *supervisor) restartUntilStopped(process *Process) {
	spec := process.spec
	for process != nil {
		select {
		case <-s.ctx.Done():
			if err := process.Stop(stopTimeout); err != nil {
				slog.Warn("process did not stop cleanly", "name", spec.Name, "status", err, "log", spec.LogPath)
			}
		case <-process.Exited():
			slog.Warn("process ended", "name", spec.Name, "status", process.command.ProcessState.String(), "log", spec.LogPath)
		}
		// A stale file would direct a user's kill at a reused PID.
		_ = os.Remove(s.getPIDPath(spec.Name))
		process = s.restartProcess(spec)
	}
}

// restartProcess returns nil once the supervisor is stopped.
func (s *supervisor) restartProcess(spec ProcessSpec) *Process {
	for (scheduler.System{}).Sleep(s.ctx, restartDelay) == nil {
		process, err := s.startProcess(spec)
		if err == nil {
			slog.Info("process restarted", "name", spec.Name, "pid", process.PID())
			return process
		}
		slog.Error("cannot restart a process", "name", spec.Name, "error", err)
	}
	return nil
}
