# Bulk loads

## Even waits

[15.4](bugs/15.4-bulk-load-waits-on-one-member.md) has the cause. In the model of `internal/api/admission`, seven members apply 50,000 puts a second,
and each host sends transactions of 128 KiB to the members in turn. The figures are means of ten seeds of 60 s, before / after.

| Hosts × calls in flight | Puts a second | Highest median of a member ÷ lowest | Worst member's p99, s | Light writer's p99, ms |
|---|---|---|---|---|
| 1 × 64, light writers on all members | 13,700 / 13,900 | 26.6 / 1.2 | 3.6 / 1.4 | 90 / 91 |
| 8 × 16, the same | 15,300 / 15,000 | 44.9 / 1.1 | 4.8 / 2.4 | 91 / 91 |
| 8 × 64, the same | 14,000 / 15,100 | 2.0 / 1.1 | 9.3 / 7.3 | 92 / 94 |
| 8 × 16, a light writer on one member | 18,000 / 18,000 | 58.1 / 14.2 | 6.1 / 2.4 | 93 / 94 |
| 8 × 16, none, one host on two members only | 40,500 / 41,200 | 19.0 / 1.4 | 2.2 / 1.0 | |

In the fourth row one member has no queue, which harms nobody.

| Not kept | Result |
|---|---|
| Ordering the queue by a call's whole cost, so that calls that pay in installments do not finish together | 13,600 against 15,000 puts a second in the second row. One seed had suggested a gain of half |
| No growth of the guaranteed rate while a member's clients wait at a peer | 13.8 against 14.2 in the fourth row, and no change elsewhere |

## The slowest member's apply

Without light callers only the gate `apply` limited a load, and each member's window followed its own delay. `applyPacer` now sets the rate of `heavy_writes` on all of a
client's members from the longest delay among them, once their waits for apply have differed by 200 ms for 0.4 s. A client that avoids the slow member is not limited by it.

The same model, with 12 hosts × 32 calls and no light caller; means of six seeds of 54 s, before / after. With jitter, each member's capacity changes at random by up to half every 0.3 s.

| One member's capacity | Puts a second | Highest median ÷ lowest | Worst member's p99, s | Refusals |
|---|---|---|---|---|
| Equal | 49,800 / 50,000 | 6.7 / 1.0 | 4.0 / 1.2 | 1,229 / 0 |
| Equal, with jitter | 44,500 / 43,200 | 6.6 / 1.0 | 4.1 / 1.7 | 2,427 / 0 |
| 80%, with jitter, 8 calls a host | 36,600 / 38,100 | 23.4 / 1.6 | 2.9 / 0.9 | 0 / 0 |
| 50%, 8 calls a host | 47,700, with that member 25 s behind / 24,800 | 17.3 / 14.5 | 3.3 / 1.5 | 3,352 / 0 |
| 50%, with jitter | 44,100 / 43,800; it is left behind in both | | | 6,585 / 3,050 |

Three real members shared four busy cores, one of them at a niceness of 4, under 384 calls in flight (one run each). Their writes' mean waits at the gates were 168, 677 and 337 ms with 60 refusals,
and are 424, 374 and 439 ms with none. The load took 26.5 and 28.6 s.

| Step | Effect in the model |
|---|---|
| A target delay of 100 ms instead of 200 | With jitter, 37,400 puts a second instead of 42,700: the slowest apply runs empty |
| Starting at the first uneven sample | Equal members were limited, because reports are up to 100 ms old |
| No floor | A pause of 1 s on one member every 6 s left 19,600 puts a second. With a third of the recent peak, 40,800 |
| The window of `apply` grows at its usual pace meanwhile | After such a pause it stayed the narrower gate: 1,476 refusals instead of none |
| Waiting for any member | One at a tenth of the capacity held the load to 4,000 puts a second |

**11.45** (23 grants on one member timed out after a bulk load) fits a member that the load had left behind, which now happens only to a much slower one. It was not reproduced, so this is a guess.
