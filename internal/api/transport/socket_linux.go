package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func readSendState(descriptor int) sendState {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Bytes_acked == 0 { // Some sandboxes leave the counters at 0.
		return sendState{}
	}
	// In this order, an acknowledgement between the calls cannot overstate the bytes written.
	outstandingBytes, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
	if err != nil {
		return sendState{}
	}
	return sendState{
		acknowledgedBytes: int64(info.Bytes_acked), outstandingBytes: int64(outstandingBytes),
		deliveryRate: float64(info.Delivery_rate), minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		idleTime:          time.Duration(info.Last_data_sent) * time.Millisecond,
		silentTime:        time.Duration(info.Last_ack_recv) * time.Millisecond,
		isReceiverLimited: info.Notsent_bytes > 0 && info.Unacked == 0 && info.Snd_wnd < info.Snd_mss,
	}
}

// setAcknowledgementTimeout makes the kernel end a connection whose client is gone or
// has stopped reading. Without the option, that only takes longer.
func setAcknowledgementTimeout(descriptor int, timeout time.Duration) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// delayAcknowledgement keeps the next read from sending an acknowledgement, which then has 40 ms to join other output.
// The kernel clears the option whenever that time passes.
func delayAcknowledgement(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}
