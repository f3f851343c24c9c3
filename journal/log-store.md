# One owner for the stored log

## Problem

In 0.3, nine functions read and classified an entry, and three scanned the log, besides the collector's own listings. Over 30 files built its keys.
The check of `cluster.json` was a store decorator in `replica/recovery` that inspected keys, with optional hooks in `log.Config`.
So the test bed and the simulated benchmarks omitted a check that costs each write 15 ms.

## The readers of 0.3

| Reader | Undecodable | Empty | Another cluster's entry | Unreadable | Retirement checked afterwards |
|---|---|---|---|---|---|
| `log` tail scan | Skipped | Skipped | Skipped | Repeated | Beside it |
| `log` audit | Damage after three reads | The same | Checksum compared | No evidence | Unless intact |
| `recovery.examineEntry` | Damage after one read | Damage | Checksum compared | Own condition | Unless intact |
| `recovery.readEntry` | Absent | Absent | Present | Error | By some callers |
| `recovery.isEntryOfCluster` | Present | Present | Absent | Present | No |
| `recovery.readEntries` | Error | Error | Applied as empty | Error | Yes |
| `replay.Source.ReadEntry` | Absent | Absent | Absent | Error after 64 failures | No |
| `replay.readGroup` | Damage after one read | Damage | Applied as empty | Error after 64 failures | Yes |
| `inspect` verifier | Damage after one read | Collected | Applied as empty | Error after 10 failures | By some callers |

None of them checked `cluster.json` for another cluster's entry. Only the protocol's own fetch did.

| Scanner | Tombstones | Slow listing | Listing that ends early |
|---|---|---|---|
| `log` tail scan | Skipped | Never abandoned | Trusted |
| `recovery.scanPositions` | Skipped | Abandoned and repeated | Trusted; one caller sent a GET |
| `replay.Source.ScanLog` | Visited | Abandoned and repeated | Confirmed by GETs, and continued |
| The collector's three listings | Varied | Abandoned and repeated | Trusted: an empty one ended the retention early |

## The one rule

`log/logstore` takes the strictest of each column. It reports facts, and callers decide what follows from them.

- An object is vacant, a tombstone, undecodable, a stray or an entry. An unreadable one has no kind: it is an error, so no caller can take it for absence.
- An object is undecodable only after three reads.
- It is a stray only if a later read of `cluster.json` names this cluster. Otherwise a tool would replay a replaced cluster's log as empty entries.
- `AuditEntry` reports a difference only if the segment is not retired afterwards. Bulk readers call `IsRetired` once for each group.
- No listing is abandoned, because MinIO continues it anyway. One that ends inside the requested range is confirmed by GETs.

The tail scan is the exception: it confirms only an empty listing. A busy log grows during each listing, so the full rule would always
cost a bisection and a second listing while the member serves nothing (reasoned, not run). A listing that is cut short after some entries still passes there.

| Confirmation of an empty tail listing | Failed calls of about 950, on a store of 1.5-3.5 s (4 seeds) |
|---|---|
| None, as in 0.3 | 33 |
| A GET after the listing, then the full rule (the first attempt) | 118 |
| **A GET beside the listing, then further listings** | 29 |

Without the identity check, that case stayed below its limit of 2%. It is now an expected failure of 1.30.

Each of 32 concurrent tombstone PUTs used to send its own check when the last one expired: a step of 2,048 took 2,126 requests.
The collector now checks once before a step, and mutations renew the check early.

## Seams

| Change | Place |
|---|---|
| A cheaper identity check | `identity.go` has the evidence, and `claim.go` says which responses wait for it |
| A store without ordered listing | `listObjects` in `listing.go`, and `logformat.FormatKey`. Scans name a range of positions. Messages and stop reports use `FormatName`. |
| A seal | A `Kind` in `classifyObject` |
| A separate or mirrored log bucket | `Store.bucket`. `retirement.go`, the identity check and `GuardMutations` use only objects outside `log/`. |

`Store` is a struct. With an interface, a test could omit the check again. The linter forbids `FormatKey`, `ParseKey`, `KeyPrefix` and `DecodeEntry` in other product code.

## New baselines

The tests also showed [1.49](bugs/1.49-identity-checks-exceed-get-budget.md) and [1.50](bugs/1.50-reads-wait-without-store.md).
The tests of the probe budget now subtract the identity checks, so they limit the same requests as before. The test bed was not measured again.

These are simulated, without and with the check: `go test ./internal/log -run '^$' -bench NAME`, with `-benchtime 3x` for `PeerFaults` and `1x` for the others. Times are in ms.

| Benchmark | Write p50 / p99 before | Now | Read p99 before | Now | GET/s before | Now | PUT/s now |
|---|---|---|---|---|---|---|---|
| `PeerFaults/before/none` | 42 / 70 | 56 / 89 | 48 | 74 | 820 | 1,063 | 235 |
| `PeerFaults/before/late-member` | 41 / 73 | 56 / 90 | 51 | 75 | 819 | 1,081 | 235 |
| `PeerFaults/before/late-messages` | 42 / 73 | 57 / 91 | 55 | 79 | 811 | 1,057 | 235 |
| `PeerFaults/before/cut-link` | 42 / 71 | 56 / 89 | 48 | 74 | 820 | 1,064 | 235 |
| `PeerFaults/before/one-way-link` | 42 / 72 | 56 / 89 | 48 | 75 | 821 | 1,063 | 235 |
| `PeerFaults/before/one-link-left` | 42 / 72 | 57 / 89 | 50 | 75 | 819 | 1,062 | 235 |
| `PeerFaults/before/503-for-one` | 41 / 70 | 55 / 88 | 49 | 75 | 707 | 948 | 235 |
| `PeerFaults/before/some-503-for-one` | 41 / 71 | 55 / 87 | 50 | 74 | 717 | 964 | 235 |
| `PeerFaults/before/503-repaired` | 42 / 72 | 56 / 89 | 50 | 75 | 805 | 1,047 | 235 |
| `PeerFaults/before/503-for-all` | 311 / 701 | 331 / 816 | 517 | 597 | 36 | 44 | 9 |
| `PeerFaults/before/errors-for-all` | 73 / 385 | 157 / 609 | 243 | 412 | 822 | 1,172 | 349 |
| `PeerFaults/before/cut-off` | 54 / 86 | 86 / 120 | 85 | 120 | 908 | 1,333 | 234 |
| `PeerFaults/before/unheard` | 53 / 85 | 86 / 122 | 85 | 121 | 907 | 1,334 | 234 |
| `PeerFaults/before/hears-nobody` | 52 / 87 | 67 / 101 | 85 | 100 | 903 | 1,121 | 234 |
| `PeerFaults/before/3+4` | 54 / 87 | 86 / 124 | 85 | 118 | 910 | 1,664 | 234 |
| `PeerFaults/before/3+4-one-way` | 52 / 86 | 82 / 114 | 83 | 112 | 907 | 1,427 | 234 |
| `PeerFaults/before/3+4-entered` | 56 / 371 | 88 / 491 | 189 | 226 | 916 | 1,654 | 241 |
| `PeerFaults/before/3+4-healed` | 43 / 80 | 57 / 92 | 72 | 84 | 734 | 961 | 216 |
| `PeerFaults/before/3+4-then-3-die` | 43 / 191 | 56 / 200 | 84 | 87 | 434 | 659 | 216 |
| `PeerFaults/before/2+2+3` | 66 / 104 | 106 / 148 | 99 | 144 | 908 | 1,688 | 234 |
| `PeerFaults/before/all-cut-off` | 117 / 195 | 123 / 196 | 178 | 184 | 900 | 990 | 180 |
| `PeerFaults/before/all-cut-off-entered` | 123 / 559 | 139 / 650 | 263 | 301 | 930 | 1,073 | 201 |
| `PeerFaults/before/chain` | 106 / 243 | 142 / 307 | 178 | 224 | 451 | 1,040 | 279 |
| `PeerFaults/before/old-members` | 42 / 72 | 52 / 80 | 59 | 72 | 818 | 1,055 | 235 |
| `PeerFaults/before/old-members-cut-link` | 61 / 166 | 67 / 202 | 160 | 199 | 917 | 1,350 | 263 |
| `PeerFaults/before/old-members-3+4` | 128 / 758 | 183 / 1,097 | 432 | 732 | 1,057 | 1,584 | 271 |
| `Stores/s3/0-racers` | 62 / 85 | 63 / 87 | 38 | 39 | 708 | 948 | 235 |
| `Stores/s3-conflict/0-racers` | 79 / 130 | 79 / 126 | 83 | 82 | 714 | 831 | 120 |
| `Stores/s3-correlated/0-racers` | 74 / 116 | 74 / 116 | 61 | 62 | 718 | 955 | 236 |
| `Stores/r2/0-racers` | 80 / 126 | 80 / 126 | 83 | 83 | 710 | 830 | 120 |
| `Stores/seaweedfs/0-racers` | 79 / 124 | 80 / 127 | 82 | 85 | 709 | 834 | 120 |
| `Budgets/busy/budget-50` | 80 / 118 | 82 / 124 | 76 | 87 | 168 | 219 | 47 |
| `Budgets/busy/budget-100` | 70 / 104 | 71 / 106 | 57 | 59 | 334 | 431 | 94 |
| `Budgets/busy/budget-150` | 66 / 93 | 67 / 98 | 46 | 49 | 501 | 646 | 141 |
| `Budgets/busy/budget-250` | 62 / 86 | 63 / 86 | 37 | 37 | 836 | 1,074 | 235 |
| `Budgets/busy/budget-500` | 58 / 76 | 58 / 77 | 34 | 35 | 1,671 | 2,142 | 470 |
| `Budgets/moderate/budget-250` | 70 / 105 | 71 / 105 | 77 | 79 | 221 | 303 | 81 |
| `Budgets/moderate/budget-700` | 61 / 87 | 61 / 86 | 67 | 68 | 271 | 461 | 189 |
| `Scale/1x/7/tree` | 41 / 68 | 56 / 89 | 48 | 76 | 833 | 1,072 | 235 |
| `Scale/1x/21/tree` | 43 / 73 | 56 / 89 | 51 | 75 | 833 | 1,099 | 235 |
| `Scale/1x/35/tree` | 43 / 77 | 59 / 93 | 53 | 77 | 861 | 1,142 | 235 |
| `Scale/1x/63/tree` | 44 / 75 | 57 / 90 | 52 | 76 | 885 | 1,182 | 235 |
| `Scale/1x/200/tree` | 44 / 78 | 59 / 92 | 54 | 78 | 1,088 | 1,400 | 235 |
