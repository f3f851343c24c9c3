# The proxy

## Problem

Only Go programs could hedge. With a stock client, a member that was paused for 10 s caused 234 failed writes and silent watches.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Fair shares | A connection to each member for each caller needs no change in members, but multiplies connections and probes, and each caller would learn of a slow member by itself. | One connection, and a caller number in the metadata. It divides only that user's or host's share, so it needs no trust. Login queues and memory shares still see one connection. |
| The certificate's user | Metadata that tells a member to ignore the certificate would be ignored by 0.1.2. | A call without a token gets an invalid one, which every release prefers to the certificate. "Bearer " alone counts as no token, because a member reads it so. |
| The certificate without authentication | It is then the only access control, and cannot be withheld. | The proxy refuses callers unless `--share-certificate` is set. It polls, so it notices `AuthDisable` about 2 s late. |
| The member list with authentication | An account for the proxy is one more secret. A kept token would never expire. | Each listing uses the token of one call since the last. |
| Stale reads after a restart | The highest revision is lost with the process. | `AuthStatus` is a default read that needs no credentials, and callers wait for the first. |
| Where a watch resumes | At the next revision, a member answers no progress request until the next write, which would stall Kubernetes' consistent lists. | One revision earlier, with that revision's events dropped. If exactly that one is compacted, it resumes again at the next. |
| Fragments | Counting the delivered events of a revision needs no buffer, but depends on equal order on all members. | They are held until the last one. |

## Results

docs/proxy.md has the figures. The added latency is 0.42-0.55 ms at p50, against a target of 1 ms.

As `tailrace proxy` it missed the target of 50 MiB, with 66-68 MiB: 27-29 of its own, and 39 in clean pages of an executable that also holds the member (29 in a stripped build).
On a loaded machine, `GOGC=50` saved 2 MiB and `GOMAXPROCS=4` saved 5, in one run each; neither was adopted. Dropping the clean pages after the start would
only have changed the figure. An executable of its own, `tailrace-proxy`, takes 41 MiB unstripped.

Memory follows the calls that wait. In an outage of the store, 2,000 of them, each with two goroutines and two streams, raised the peak to 115 MiB.

The slowest put beside a paused member, once 308 ms, is explained in [hedging.md](hedging.md#what-the-vms-showed).
