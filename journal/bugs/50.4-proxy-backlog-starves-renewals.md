# 50.4 A backlog of puts through the proxy costs its connection's leases

Status: open. Found by an independent model's check. Release 0.4 has it too.

**Symptom.** Without a fault, one stock client with 300 leases of 5 s keeps 15,000 puts of 10 KB in flight through a proxy with two processors, and loses all of them.
It loses none directly at the members, or if the puts use another connection to that proxy.
With a link of 20 Mbit/s from the proxy to the members, 3,000 puts suffice, also with one member and after the fix of [50.3](50.3-shared-link-starves-renewals.md). There the members saw the backlog build up over 2 s, so the delays of both hops probably add up.

**Cause.** The proxy's listener is grpc-go's server, without an upload gate or a limit on streams. The client sends one renewal for each frame of every put, and the busy proxy needs seconds to read such a turn.

Attempts, on shared cores:

| Change | Channels closed, of 300 | Slowest renewal |
|---|---|---|
| None | 300 | 6.5 s |
| A connection window of 1 GB; also a read buffer of 64 KiB | 300; 300 | 5.7 s; 4.7 s |
| At most 8,192 streams on a connection | 0, 297, and 295 with 10,000 puts of 30 KB | 1.6-2.1 s |
| At most 4,000 streams; 1,000 | 0; 0 | 0.9 s; 1.1 s |
| At most 512 puts are decoded and forwarded at once | 296, and 0 with 10,000 puts of 30 KB | 2.8 s in the first 3 s, and then 0.15 s; 0.7 s |

A limit of 4,000 streams was not adopted. Waiting locks and watch streams count against it, so a client with that many could no longer send the Unlock that they wait for. A member allows 20,000.
grpc-go's server ignores a stream window below 64 KiB, so the [narrow window](../upload-admission.md) needs the members' own transport in the proxy. That is the likely fix, and was not tried.

**Workaround.** Renew leases on a client of their own.

**Test.** `TestBacklogOfCallerCannotPrecedeItsRenewals` in `internal/proxy` is an expected failure.
