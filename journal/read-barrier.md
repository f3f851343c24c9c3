# Read barrier

## Problem

A default read must include every write acknowledged before it arrived, and must fail when the store is
unreachable, which rules out read leases. So the store has to show that some position was vacant after
the read arrived. The figures come from the simulation described in `append-strategy.md`.

## Options

- **Probe:** a GET beyond the frontier that returns 404.
- **Token:** an entry that holds a batch which the member cut after the read arrived. Any batch of the
  member's own will do, so a token is only an empty batch, and the format has no field for it.

Read p50 / p99 in ms under write load, three racers, uniform 20-80 ms:

| Evidence | GET/s | Before | Split |
|---|---|---|---|
| Probes alone | 800-830 | 54 / 129 | 57 / 127 |
| Tokens alone | 2-53 | 44 / 76 | 57 / 89 |
| **Both** | 800-830 | 40 / 69 | 38 / 71 |

Probes alone are poor under write load, because a slow probe finds its position taken and proves nothing.
Beside tokens they are a hedge, and under split delay they also lower the write p99 from 89 to 77 ms. With
lognormal 70 / 140 before the commit, they lower the read p99 from 99 to 93 ms.

## Decision

Both, with probes limited to 3.2 GET/s per PUT/s of budget. At S3's prices they add about 28% to the request
bill of a saturated cluster. A probe that finds an entry downloads it, so above 10 MiB/s of log growth
members use tokens alone.

On a quiet cluster the unused budget sends three probes at once. Reads alone at full rate give 45 / 75 ms,
and a light mix gives 35 / 73 ms.

A barrier never fills a hole. If the tail stops below the position that a proof names, a later probe finds
a lower vacant position, and that proof releases the reads.

## Probes at any load

Probes now read only the first 75 bytes of a large entry ([append-strategy.md](append-strategy.md#fingerprints)), so they no longer stop at 10 MiB/s,
except beside foreign claimants. On congested links at 3x, that alone lowered the read p50 / p99 from 84 / 122 to 68 / 101 ms. They share 90% of the budget with early
fetches, or 720 GET/s; at 1x that moved the read p99 from 58 to 59 ms.

A probe still asks for the position after the frontier. Aiming it at open positions, with a lag adapted so that 50% or 70% of probes find an entry,
gave a read p99 of 103 and 102 ms against 101, and 73 and 76 against 73 at 1x. With two slow racers it gave 117 and 115 against 122. It was dropped.

[shared-probes.md](shared-probes.md) returns to aiming, with one member probing for all.
