//go:build !linux

package devcluster

import "syscall"

// Without a parent-death signal, children stay in the terminal's process
// group, so that a hangup reaches them.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
