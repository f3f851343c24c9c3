# The way of a renewal

## Problem

A renewer expired a lease at its TTL unless a queue told it otherwise. Each release added such calls to some queues, and the next check found another:
2,327 of 4,000 leases expired behind the gate for handshakes, and 765 of 3,900 behind the memory for streams. One flooding stream also kept another client's abandoned lease of 5 s for over a minute.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| A call in each remaining queue | The next queue would lack it again. |
| The member renews a lease through its own port, as a probe | The queues are fair, so the probe passes while thousands wait. It would also need a client certificate and a password. |
| Take an open stream as proof that its client can renew | After the restart of a load balancer, the member's end of the connection stays open while the client waits for a handshake. |
| Attribute delays by the client's host | A client behind a load balancer or NAT returns from another address, and would lose its lease. |
| Measure around the queues (chosen) | It needs no knowledge of them. |

## Design

`internal/base/renewalpath` has one span for each connection, login and keep-alive call. A span starts at `accept` or at the call's first frame, before any limit.

- **Time is the member's by default.** A span is released only in a read from its client. A hold of 0.5 s is a delay. That is the margin of an expiry, so a request that arrives within the TTL is either known to the timers or counts as delayed.
- **An end is a refusal by default.** Only the handler can name another outcome, and only for the status codes that a client causes.
- **The processors need a heartbeat.** The probe that admission already had reports every 20 ms. Without a report, or after two that add up to 0.8 s, no lease expires at its TTL.
- **Input that a connection's reader does not get through** in two sweeps is a delay of that connection, whatever stops the reader. So is a connection that has no stream left.

A delay concerns the leases that the span has carried, and those whose last request is older than the span, because their client may have come back on it. That one rule protects every client in a storm of reconnections, and keeps a flood on an open stream from the leases of other streams.

An independent check (a model) showed two errors of that rule alone, so it has two additions. A delayed stream also concerns each lease that no stream has renewed, or whose stream has ended on a connection that is still open.
A login concerns other connections only once it has ended without a rejection, and until then the expiry waits for it.

At first, the end of any stream by the member also concerned all older leases. Members end streams in short stalls of the store, so that could give an abandoned lease the failover period, and `TestShortStallsDelayExpiryByOneGracePeriodAtMost` failed once on a loaded machine. That cause is inferred from the code.
The end of a stream whose requests were all read now concerns only its own connection.

A delay counts until 2 s after its end, because its client then has a connection. A refusal counts until the lease's next request, because its client may be in a backoff.

## Results

One run each, with the member's cores shared with other work.

| Case | Before | After |
|---|---|---|
| `limits/handshake-queue-loses-leases` | 2,327 lost | 0 |
| `limits/watch-streams-displace-renewals` | 765 lost | 0 |
| `remaining/renewal-flood-delays-expiry` | over 62 s | 9 s with the first rule alone, which lost leases. The kept rules give its lease the failover period again. |

## Cost and limits

- Each read of a connection stores two integers, and each renewal takes one more mutex twice. Writes and reads get no span.
- A client that keeps opening connections or streams which the member delays or refuses gives the failover period to all of that member's leases. So does a member that stays at its limit on connections. The period counts from the end of the TTL, so it never adds up.
- Unread requests may name any lease, so [one rule has to serve](bugs/24.1-unread-renewal-loses-lease.md) both a lease that waits there and an abandoned one.
- Other members learn only of [delayed streams](bugs/24.5-grant-on-another-member.md). A client that has left a healthy member has the TTL to get through elsewhere.
