package clientport

import (
	"errors"
	"net"
	"os"
	"syscall"
)

// ListenUnix replaces the socket of a process that was killed, but no live socket or other file.
func ListenUnix(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == os.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(path) // Listen reports a path that is still in use.
		}
	}
	return net.Listen("unix", path)
}

// localConn has the loopback address at both ends, so that every limit and rule treats it as a local TCP connection.
type localConn struct{ *net.UnixConn }

var loopbackAddress = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}

func (localConn) LocalAddr() net.Addr  { return loopbackAddress }
func (localConn) RemoteAddr() net.Addr { return loopbackAddress }
