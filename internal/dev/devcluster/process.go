// Package devcluster runs a store and members as local processes.
package devcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	readyPollInterval = 25 * time.Millisecond
	readyProbeTimeout = 2 * time.Second
	logTailSize       = 4 << 10
)

// ProcessSpec describes a child process.
type ProcessSpec struct {
	Name       string
	Executable string
	Arguments  []string
	// AccessKey is the process's only credential for any store.
	AccessKey string
	// Environment holds NAME=VALUE entries that replace those of BuildEnvironment.
	Environment []string
	// LogPath is the file that its output is appended to.
	LogPath string
	// ReadyURL answers 200 once the process serves.
	ReadyURL string
}

// Process is a started child process.
type Process struct {
	spec    ProcessSpec
	command *exec.Cmd
	exited  chan struct{}
	exitErr error
}

// StartProcess starts spec. On Linux the child also ends if this process is killed.
func StartProcess(spec ProcessSpec) (*Process, error) {
	if err := os.MkdirAll(filepath.Dir(spec.LogPath), 0o700); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(spec.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(spec.Executable, spec.Arguments...)
	command.Env = slices.Concat(BuildEnvironment(spec.AccessKey), spec.Environment)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()

	process := &Process{spec: spec, command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The parent-death signal fires when the forking thread exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			process.exitErr = command.Wait()
			close(process.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", spec.Name, err)
	}
	return process, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Exited is closed once the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Signal sends signal to the process.
func (p *Process) Signal(signal os.Signal) error { return p.command.Process.Signal(signal) }

// Wait blocks until the process ends, and returns nil for exit status 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitErr
}

// Kill sends SIGKILL and waits.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // It fails only if the process has ended.
	<-p.exited
}

// Stop sends SIGTERM, and SIGKILL after timeout. It returns the result of Wait.
func (p *Process) Stop(timeout time.Duration) error {
	_ = p.Signal(syscall.SIGTERM) // It fails only if the process has ended.
	defer time.AfterFunc(timeout, p.Kill).Stop()
	return p.Wait()
}

// WaitReady polls the ReadyURL. It fails if the process or ctx ends first.
func (p *Process) WaitReady(ctx context.Context) error {
	for !IsReady(ctx, p.spec.ReadyURL) {
		select {
		case <-p.exited:
			return fmt.Errorf("%s ended (%s); last lines of %s:\n%s", p.spec.Name, p.command.ProcessState, p.spec.LogPath, ReadLogTail(p.spec.LogPath))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", p.spec.Name, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
	return nil
}

// IsReady reports whether a GET of url returns 200.
func IsReady(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, readyProbeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// ReadLogTail returns the last lines of a log file, or the reason that it cannot.
func ReadLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, seekErr := file.Seek(-logTailSize, io.SeekEnd) // It fails for a shorter file.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	if _, wholeLines, found := bytes.Cut(tail, []byte("\n")); found && seekErr == nil {
		tail = wholeLines
	}
	return strings.TrimSpace(string(tail))
}
