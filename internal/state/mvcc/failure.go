package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// shortageErrors say nothing about the files. A failed store has left them as after a crash.
var shortageErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN, syscall.ENOSPC, syscall.EDQUOT}

// IsShortage reports whether err comes from a lack of descriptors, memory or
// disk space. The database is then intact, and opens again once that has passed.
func IsShortage(err error) bool { return findShortage(err) != nil }

func findShortage(err error) error {
	if index := slices.IndexFunc(shortageErrors, func(shortage error) bool { return errors.Is(err, shortage) }); index >= 0 {
		return shortageErrors[index]
	}
	return nil
}

// hideCause returns an error with only the text of err and its shortage, if any.
func hideCause(err error) error {
	if shortage := findShortage(err); shortage != nil {
		return fmt.Errorf("%s (%w)", err.Error(), shortage)
	}
	return errors.New(err.Error())
}

// Err returns the first ErrStorage, or nil.
func (s *Store) Err() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// fail records err, unless it is nil, and returns the store's first failure.
func (s *Store) fail(err error) error {
	if err == nil || errors.Is(err, ErrInterrupted) || errors.Is(err, ErrValueUnavailable) {
		return err
	}
	failure := fmt.Errorf("%w: %w", ErrStorage, err)
	if !errors.Is(err, ErrStorage) && s.failure.CompareAndSwap(nil, &failure) {
		// Waiters wake last, so that in a simulation they do not run beside OnFailure.
		defer close(s.failed)
		if !errors.Is(err, ErrDownloadStopped) { // What has stopped the download is reported by itself.
			s.options.Logger.Error("local storage failed", "directory", s.options.Directory, "error", err)
		}
		if s.options.OnFailure != nil {
			s.options.OnFailure(failure)
		}
	}
	return s.Err()
}

func (s *Store) noteBackgroundError(err error) {
	if !errors.Is(err, pebble.ErrCancelledCompaction) {
		_ = s.fail(err) // The failure is reported through Err.
	}
}

// pebbleLogger turns Pebble's process exit into a failure of the store.
type pebbleLogger struct{ store *Store }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.store.options.Logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.store.options.Logger.Warn("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError && IsShortage(cause) {
			err = fmt.Errorf("%w (%w)", err, findShortage(cause))
		}
	}
	_ = l.store.fail(err) // The failure is reported through Err.
}
