# A date only refuses

## Problem

One wall clock served for durations, for order and for calendar time. Apply could not tell a step of the store's date from an idle period, because an entry held no second measurement.
[`TimeCorrection`](store-date.md), the discounted return of a date and the margins of credential dates each guessed, and left bugs 2.29, 2.30, 4.23, 5.2, 6.2, 6.9 and 6.35 open.
The rule from feature version 5: a date may cause a refusal, but never makes the cluster forget, grant or select anything by itself.

## The second measurement

A command may carry a reading: its proposer's applied position, the store's date, the host's, and the monotonic time since it applied the last tick.
The first tick whose position covers the previous one advances the age clock. An age starts at the next tick, so it is a lower bound.

| Option | Result |
|---|---|
| Reuse the lease clock | It stops in outages, and ticks only while leases need it. |
| A tick command with its own loop | A cluster with one write a minute would double its log PUTs. Not built. |
| A tick as a second record of the batch | An idle log cuts a batch at its first record, so the write could take another position. Not built. |
| An absolute age from each member, and their maximum | It loses no latency, but a delayed tick stamps data too low, and the next ages it at once. Not built. |
| **An optional part of any command** | Chosen. Every command carries it from when it is due until one is applied, because any one may be lost. |

The clock loses one commit latency for each tick, and the time in which no member ran. Ticks are therefore 5 s apart, or 1/32 of a shorter retention down to 0.5 s.
In a simulation with three members, three restarts and steps of 8 hours, it counted 179 of 198 s; that includes the time before the first write and after the last tick.

## Cost

One simulated member made a write a minute for 20 minutes, and was idle for 30. Versions 4 and 5 both had 26 entries and the same count of each kind of request, 11,962 in all (`TestAgeClockAddsNoEntry`).

`BenchmarkApply` with request IDs and a tick in every fifth entry, in ns for each write. The versions ran alternately on a shared 32-core machine with a load average of 21.

| Writes in an entry | Version 4 | Version 5 |
|---|---|---|
| 1,000 | 7,728, 8,243, 7,802, 8,449 | 7,884, 7,813, 7,830, 8,018 |
| 7 | 27,475, 26,747, 26,968 | 28,978, 28,539, 30,350 |

That is about 15 µs for each entry, or under 0.1% of a core at 50 entries a second.

## Request IDs

A record is evicted once it is 10 minutes old on the age clock and outside the date's window. A retry gets its record whatever the date says.

- **Which spans to merge.** The design proposed the closest two instead of the oldest. With a daily job and a date 8 hours ahead, the closest gap is the one that holds the present.
  The oldest fails after 31 spans at a date that is ahead. The gap that is shortest relative to its distance from the date passes both (`TestManySpansOfAWrongDateLeaveThePresentOpen`).
- **IDs that are not UUIDv7** take the log's date as their timestamp. Their spans refused every UUIDv7 once the real date reached a wrong one. They now add none.
- **The floor waits for the lowest young timestamp.** Extrapolating each record's date would free space sooner, but a date 9 minutes ahead would then evict after 1. The cost: a client whose clock is 10 minutes behind keeps all responses for 20.
- **Backups** needed no new format. Their floor was the log's date, and is now only the bound of the untracked IDs; spans cover the rest. Release 0.3 reads them.
- **A restore's own date** still refuses earlier IDs, because the source may have applied them after the backup. As a permanent span, one wrong date would refuse IDs for a year, so it lasts 10 minutes of age.
- **An independent tester (a model)** found that a raise kept the floor of a wrong date, and that its check ignored the host's clock. It also read that a released span of refusals left nothing behind,
  and that Lock made UUIDv7s from a date that was ahead. Lock now uses a permanent ID in that case, at 64 bytes for each call.
- **Log time** needs an upper bound on time, which monotonic ticks cannot give, so it stays on dates. Following every decrease would add the members' jitter 50 times a second.
  It resumes after 30 s of entries that are all over a minute behind, which replaces `TimeCorrection`. A first version then added those 30 s at once, which timed out the writes in flight.

## Outside tokens

The design proposed the later of both dates, for good. One clock that is a year ahead would then lock a name out for a year, which version 4 already avoided for a running member.
The later date now always counts at first. If the two disagreed, it falls to the first reading from after the change on which both agree, but not below the earlier one.
This reuses the record of a disputed date, without the margins and the rule for trusting a host. At version 4, a member now also sends a host clock that is later than the store's date.

## Points in time

The design proposed a list of doubtful periods in checkpoints. A tool would need the newest state to read it. Instead the last reading gives each entry an earliest and a latest date, which a replay has at hand.
It stops before the first entry that follows the time by all clocks. Its state is right if no change follows the last entry that precedes the time by all clocks.

A first version moved a claimant's wrong date to the nearest end of the reading's period. A seeded test showed a wrong state within that period, so the bounds now include all of it.
It also let a host that agreed with the store outvote others at the same date. A simulated test then missed a step back by the length of an idle period, so the last reading always counts.
The seeded test, over 200 seeds, found sampling to refuse right times between two wrong periods. Sampling remains for entries below version 5 and for two clocks that step together, but ignores a decrease that a reading explains.

## Other uses of a date

| Use | Outcome |
|---|---|
| The recovery window | It followed the earlier of two dates, which are one clock if the store runs on the same host. It now needs the age clock too. |
| An age such as `--at 40m` | It followed the store's date. It is now refused if the host disagrees, and `--since` takes the earlier. |
| `--log-retention` | A date that is ahead shortens it, but only below two checkpoints, the window and every progressing member. A lagging member restores instead of replaying. |
| Pins | They have no date. A jump only prompts a check. |
| Member records | A deleted record returns with the next heartbeat. Liveness selects only who does work, apart from the raise of the feature version (6.40) and a record as a witness against a faulty store. |
| Peers' proofs | A deleted one fails a handshake, which is repeated. |
| When to take a checkpoint, to restore instead of replaying, or to repay apply's debt | Pacing only |
| Expiry of batches | A batch is forgotten only once log time refuses it for good. A backward step lengthens its life, while its outcome is unknown anyway. |
| Expiry of tokens | It needs an upper bound on time, so a clock that is behind extends it. The later of both clocks would refuse every login on a skew of 5 minutes. Revocation does not depend on it. |
| `tailrace log` | It prints the stored dates, and filters by them. |
