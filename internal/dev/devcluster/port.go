package devcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// These ports lie below the ephemeral range, so no outgoing connection takes one.
const (
	firstReservablePort = 12000
	reservablePortCount = 20000
	reserveAttemptCount = 100
)

// ReserveAddress returns a loopback HOST:PORT that a child can listen on, also
// after a restart. A UDP socket on the same port excludes other callers, in any
// process, until reservation is closed.
func ReserveAddress() (address string, reservation io.Closer, err error) {
	for range reserveAttemptCount {
		address = formatLoopbackAddress(firstReservablePort + rand.IntN(reservablePortCount))
		if reservation, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		if err = checkAddressIsFree(address); err == nil {
			return address, reservation, nil
		}
		err = errors.Join(err, reservation.Close())
	}
	return "", nil, fmt.Errorf("find a free port: %w", err)
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func checkAddressIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
