# Release 0.4: targets, figures and failing cases

Times are p50 / p99 in ms. 0.3 is `83d10da`.

## The reference load

Seven members, 1 GB and a store at 20-80 ms, on an idle 32-core AMD EPYC. Three alternating runs of 30 s, with one build of the generator.
No run had an error or a wrong answer. No speed work has begun: this shows that the fixes and the restructuring cost nothing measurable.

| | 0.3 | `3eae3f2` | Target |
|---|---|---|---|
| Write | 63-68 / 98-106 | 63-65 / 98-101 | 44 / 72 |
| Default read | 45-49 / 85-92 | 46-47 / 85-87 | 33 / 50 |
| Members' cores | 11.1-12.5 | 11.0-11.4 | |
| Write with one member cut off, simulated | 86 / 120 | 86 / 120 | 58 / 88 |

Not begun, and so not measured: capacity, flow control, serving during a restore, the fleet of 40,000 services, Azure, GCS, `move`, the operator's tools and the mirrored log.

## Losses and wrong answers

The checks ran on a shared machine, mostly at a load average of 100-250. The testers are models that wrote none of the code.

| Case | Latest result |
|---|---|
| Leases beside a paused member | None lost in seven runs, three of them on the present code |
| Leases in a congestion | None lost in three runs on the present code. One of seven earlier runs lost 80 of 140. A lag of most members now delays expiry, which [only postpones the loss](bugs/1.51-congestion-does-not-end.md). |
| 600 logins of one user after a restart | No channel closed in three runs; 523 on 0.3, without a peer link |
| 400,000 leases through an outage, on four cores | Three alternating runs on an idle machine: writes stall for 9-10 s afterwards, against 17-25 s on 0.3. Neither closed a channel. |
| **250,000 leases on two cores** | On that idle machine, **225, 3 and 0 channels closed, and 3 leases expired**; the last stalls were at 21, 23 and 65 s. On 0.3, 147,898 closed, and two runs timed out. On the shared machine: 94,431; 41,641 on 0.3, and none on 0.2 ([3.21](bugs/3.21-renewal-burst-outruns-cpu.md)) |
| Independent check of leases | 14 runs with random faults: none of 7,460 expiries early, none of 71,780 TTLs too high. Five finds: three fixed, one a documented limit, one capped. |
| Independent check of dates | 14 runs, 3,942 retries: nothing applied twice. Five finds, all fixed and confirmed on processes. |
| Independent check of the upgrade | 28 scenarios from 0.1.2, 0.2 and 0.3 without a loss |
| Rolling upgrade of seven members from 0.3, with 23-28 faults | Three runs at 36-92% of the reference rates: no wrong answer, equal hashes. **One lost 664 leases**, with a starved generator; that is not explained. The stock clients' p99 was 39 s in another. |
| The same on the present code, at a load average of 26 | 95% of the reference rates through 26 faults: no wrong answer, equal hashes, and none of the generator's leases lost. **23 of 140 stock clients closed their keep-alive channel.** By its timing that is the limit of `clientv3`: a store outage and a member's pause together lasted 11 s of a TTL of 15 s. |
| Simulation | 3,000 fresh seeds pass, and all 69 planted bugs are caught |

## Open

- A lag of most members, which a slow store causes too, keeps a dead member's leases for up to 11 minutes. The decided bound was one minute.
- The lease timers grew from about 1,290 to 1,400 lines.
- A restore still refuses the UUIDv7 request IDs of a client whose clock is behind (6.9).
- After a raise that follows a wrong date, `--at` once refused a time with wrong bounds.
- A restore's refusal once called a revision ahead of the clock's although the printed one was lower. It was ahead when its backup was made.
- A step of the store's date can still delete member records (6.40).
- With the check of `cluster.json`, seven tests of the log are expected failures: five of 1.49, one of 1.30, and 1.50, whose cause is unknown.
- `TestRestartedAuthorResumesItsUpload/seed-3` failed repeatably on one intermediate commit, for an unknown reason.
- Two tests became looser: `TestEventsAreBoundedAndChangeNoResult` sums its gaps over the seeds, and `TestRequestTakesEffectAtMostOnce` allows a later eviction.
- A write in `api` has no explicit stages yet. A few allowances for 0.1 and 0.2 remain in `client` and `api/lock`.

## Reproduction cases that no longer apply

| Cases | Reason |
|---|---|
| `coordination/repeated-restarts-prevent-expiry`, `coordination/rolling-restart-extends-lease` | They expect the old bound on expiry, and fail. |
| `known/upgrade-loses-leases`; by reading, also `known/retry-loses-response-at-version-2`, `recovery/gap-unnoticed-below-feature-version-3` and `upgrade/raise-leaves-lock-key` | They serve below feature version 4. |
| Twelve on MinIO and SeaweedFS, by reading | Their harnesses must pass `--assume-durable-store`. |

Only the 24 cases of leases and two of congestion have been run since 0.3.
