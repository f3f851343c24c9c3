# The survivors, and a member that returns

## Problem

With TLS, passwords and 4,000 stock services beside the reference load, the loss of a zone gave `bench probe` a write p99 of 1.3 s for a second, and
some graceful restarts 0.8 s. A returning member once had a p99 of 225 for 15 s. Connections behind a load balancer never returned to it.

All figures are from seven unselected VMs, in ms.

## The kernel frees a killed process's memory before it closes its sockets

Confirmed. A script on the member's machine held a connection, sent SIGKILL, and timed the close.

| Heap | Resident | Time to the close |
|---|---|---|
| 4 KiB pages, five kills | 4.0-5.4 GiB | 693-1,024 |
| [Huge pages](member-capacity.md), twelve kills at 1x | 2.4-5.5 GiB | 83-137 |
| The same with TLS and 4,600 connections, three kills | 5.4-5.7 GiB | 193-219 |

That was most of the 1.3 s: it was the wait of the probe's connections to the killed members, and not a delay on the survivors. A stock client's slowest read
beside the loss of a zone fell from 1,097 to 210-249. A helper process that shares the address space would close the sockets at once. It was not built,
because the OOM killer and a container runtime kill such a process too.

## The survivors

The same scenario again, with one graceful restart and one loss of a zone:

| Connections of `bench probe` | Slowest write |
|---|---|
| To the three members that never stopped | 168-193 |
| To the member that was restarted | 291 |
| To the three that were killed | 496-541 |

No lease was lost. The Go client's slowest write was 223, and the proxy's 224.

In a profile of 4 s after a zone's pause at 2x, a survivor used 3.9 of 8 cores, and 14% of that read history for resumed watches. The machine used 6.5, and the difference
is mostly its network tunnel. Pacing resumed watches by their cost could thus gain little here, and was not tried.

The survivors are also slow for 1-2 s when the zone *returns*: a write p99 of 348 at 2x, with stale reads at 82. The store's machine then doubles its system time, so
the likely cause is that three members replay the log through the one tunnel of the store. S3 has no such bottleneck.

## A member that returns

With 1 GB of data, a restarted member's write p99 was 110-133 at 1x and up to 154 at 2x, no worse than the survivors'. When the 4,000 services connected again with TLS,
it was 239-337 for 8 s, at an unchanged p50. That was not profiled, and 20 GB with a cold page cache was not measured. The Go client and the proxy skip such a member.

## Spreading connections behind a load balancer

| Option | Verdict |
|---|---|
| A maximum age, or a random GOAWAY as in kube-apiserver | It costs handshakes, and second connections, in a cluster without faults. |
| Ending streams too | It would also move watches. But one member's restart would then interrupt every client, and fail the idle watches whose revision is compacted. |
| Only the connections that were displaced | A random balancer sends a seventh of them to the returned member, so each would connect about ten times. |
| GOAWAY for 1% a second, after a return and until the counts are close (kept) | With three members and 300 stock clients, the returned one had 0, 3, 16, 28, 30 and 30% of the calls in successive half minutes, and no call failed. |

Connections of package `client` are exempt, because it does not probe a connection that takes no new calls, so the streams there would not leave a silent member.
The streams of stock clients stay with the survivors until they end.
