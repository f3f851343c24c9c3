# Test bed

## Problem

The VMs' network is a userspace tunnel that limits a member at 3 of its 8 cores, and mechanisms that won there cost latency on a kernel network.
One machine cannot carry seven members: with released binaries as the other six, a prototype reached 2x on 22 cores.
So the test bed measures one member's share, and the other six run only the log protocol.

## Log-only members

| Option | Outcome |
|---|---|
| A switch in `tailrace serve`, as in the prototype | Rejected: it puts load injection into the server binary |
| Wiring of the test bed's own for the registry, the peer links and the log | Rejected: the handshake and the registry change between releases, and a copy would drift |
| `member.RunLogOnly`, which replaces only the member's generations | Chosen. The server never calls it, and the load is created in the test bed |

Two mistakes:

- They first reported their position, so as not to hold truncation back. But the collector waits for every progressing member to report a
  matching hash, and they have none. Now they report no progress, which stops holding the log back after one log retention.
  With a retention of 5 s, the measured member then retired seven segments in a run of 30 s.
- They skipped a new step of the member's start, and crashed at their first heartbeat. The test bed's end-to-end test starts them.

Unlike the prototype's, they grant and renew their share of the leases, and take their locks under them.

## Cleaning up

Named network namespaces outlive a killed process. The test bed starts itself again under `unshare`, the member's namespace is held by a
child process, and children die with their parent, so the kernel removes the links and the store's tmpfs. Only the data directory and the control groups need
the test bed to end by itself. The control groups are children of its own, so that limits on the caller still apply.
Only cgroup v1 is supported, because no machine with v2 controllers was available for a test.

## Runs on a busy host

Two series alternated 0.1.2 with 9cdbaaa and with 266cdee, three runs each. [The performance page of that time](earlier-figures.md#one-member) has the measurements with at most 0.05 stolen core.
These are the others, as write p99 in ms and, in brackets, the member's stolen cores. None at 12x or 16x was sustained, and in most the generator lagged.

| Load | 0.1.2 | New |
|---|---|---|
| 1x | 101 (1.51) | 86 (0.98) |
| 12x | 1,622 (1.23), 631 (0.98), 178 (0.29) | 2,196 (1.73), 2,982 (0.23), 533 (1.50), 463 (0.56) |
| 16x | 2,064 (0.57), 2,163 (1.05), 324 (0.21) | 4,915 (0.90), 4,063 (0.18), 4,260 (0.71), 3,572 (2.24) |

The first series' rows for 1x were not kept, and one run of 0.1.2 printed nothing after 1x. In overload the new admission makes writes wait for up to 4 s, where 0.1.2 refused them.
