package devcluster

import "syscall"

// A separate process group keeps Ctrl-C from the children, so that the
// members can be stopped before their store.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
