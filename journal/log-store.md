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

