# Peer transport

Peers are only a shortcut, so the transport may lose any message. It must never block the log, and one
slow peer must not delay another.

| Question | Choice | Rejected (by reasoning, not measured) |
|---|---|---|
| Protocol | Length-prefixed frames on TLS 1.3 | gRPC streams: flow control blocks the sender, and its framing and goroutine hand-offs buy nothing here |
| Connections | One per direction | One per pair: needs a tie-break for simultaneous dials |
| Full queue (64 MiB) | Drop the new message | Blocking: a paused peer would stall claims |
| Lost connection | Drop the backlog | Replaying it: stale proposals would delay fresh ones |
| Dead peer | Heartbeats both ways; 3 s without a byte closes the connection | TCP keep-alive: the kernel of a paused process still answers |
| Certificates | Issued by each member from the cluster CA, valid at any date | Expiry: clock skew would cut links, and bucket access yields a new certificate anyway |
| Address of a restarted peer | The URL in its hello wins while it is connected | The bucket's listing alone: it lags by a refresh |

The TLS server name is `<dialer>.<acceptor>.<cluster>.tailrace`, and each certificate is a wildcard for one
member. Standard host name verification thus checks member and cluster, and the test proxy can tell who
is dialling without terminating TLS, which is how tests cut one direction of a link without root.

`go test -run '^$' -bench . -cpu 8 -count 3 ./internal/log/peer`, both ends in one process on a shared 32-core
AMD EPYC virtual machine: a 1 KiB round trip takes 89-99 µs, and one link carries 430-580 MB/s of 16 KiB
messages. Both are small against a store request and above the network's rate, so tuning stopped there.

## One write for each message

TLS writes each 16 KiB record separately, so a proposal at three times the reference load took three system calls for each peer.
A buffer below TLS now joins them. With `-bench RoundTrip -cpu 1`, in three alternating runs, a round trip of 36 KiB
fell from 204, 203 and 176 µs to 167, 142 and 159. One of 1 KiB rose from 32, 30 and 31 µs to 34, 35 and 31.
