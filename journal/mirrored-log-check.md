# Independent check of the mirrored log

The programs ran as separate processes on the development store. Nothing ran on S3 Express.

**The first check failed, and the mirror was withdrawn. The second passes on `1a37d2c9`,** for a separate log store, the mirror, and the return of redundancy.

## Findings

All are fixed. The first check found 10.20-10.22 in the code that `b896ba03` records, and the second found the others while those were being fixed.

| ID | Fault | Before the fix | After it |
|---|---|---|---|
| 10.21 | A member that is paused between its PUTs to the head and the tail acknowledges a write that the log lacks, at the revision of another write. Meanwhile the head is emptied, the mirror returns with two checkpoints, and the tail is emptied. | 2 of 2; 0 of 2 with the tail kept | See [the variants](#variants-of-1021) |
| 10.20 | After both log stores were emptied in turn, with the mirror back in between, `verify` and `move` exit with status 1, and `history` still retries after 40 s | 2 of 2 | They work, also if the store is unreachable. `history` reports the gap if its period includes it. |
| 10.22 | With half of the tail's entries deleted, `verify` reports that no revision can be restored. The head has them all. | 2 of 2 | Passes |
| 10.23 | The target of `move --log-store` cannot fail over, because its reports need a `cluster.json` that it lacks. If a target log store is lost after the first seal, the sealed cluster serves nothing. | 1 of 1; 0 of 1 with a source log store lost | 0 of 4 |
| 10.24 | 10.22 again, if the head answers 400 ms later than the tail. `restore` then suggests `--accept-gap`. | 2 of 2; 0 of 2 with a fast head | 0 of 2 |
| 10.25 | **Stale default reads,** on a member without peer links that is paused for up to 1 s at a time, while the tail's entries are deleted before its marker. A failed or late copy, or a late answer of the head, made the tail's 404 a vacancy. | 4 of 4, with 9-16 stale reads each; 0 of 1 with the head's entries deleted | 0 of 5 |

10.21, 10.24 and 10.25 have one cause: a timeout or an age decided what counted as evidence. The fix of 10.25 costs [1.90](bugs/1.90-reads-wait-for-uncopied-entry.md).

## Variants of 10.21

`link.confirmRecently` accepted a check of the marker as old as 1.5 s plus twice its latency, and a pause during the check counted as latency.
The first check proposed a later check for slow claims alone. That would not have sufficed, because the member can also fetch its own late copy.

A proxy holds one member's claim, and the member is paused for 5-13 s. Its chain ends in one of five ways: an emptied head, an outage of either bucket, the replacement of both, or that of a single log store.
Once the next chain has two checkpoints, the earlier entries are lost in one of four ways. A case fails if the member applies an entry that the log lacks, or serves a stale default read.

| The earlier entries are lost | Failed on `b896ba03`'s code | Failed on `1a37d2c9` |
|---|---|---|
| Before the member resumes | 4 of 5 | 0 of 5 |
| After its new checks of the markers | 4 of 5 | 0 of 5 |
| The same, and the response to its copy is lost | 4 of 5 | 0 of 5 |
| Without the marker, as in an unordered deletion | 4 of 5 | 0 of 5 |
| Never | 0 of 5 | Not run |

The first run after the fix passed all 25 cases and proved nothing: the proxy held a check that now precedes the claim, so no claim was sent.
The corrected harness asserts its trigger. Its fourth row failed 5 of 5 on a commit that had only the later checks of the markers, so that row also needs the rule for dispensable chains.
A resumed member can take tens of seconds to serve again, because it retries the lost entries before it restores.

## Histories

Log stores had 2-8 ms and 1% unknown outcomes, with late PUTs of up to 12 s, and `--store` had 20-40 ms. Clients sent 100 calls a second, with watches, leases and in some cases locks.
**On `1a37d2c9`, 26 histories with 40,337 acknowledged writes and 46,985 default reads have no violation.**

| Case | Runs | Result |
|---|---|---|
| A bucket fails and returns; both are then emptied in turn beside a paused member; all members are wiped | Each bucket | Nothing lost |
| A bucket fails while no member runs, and returns; the other is emptied and all members are wiped | Each bucket | Nothing lost |
| One bad link, then two groups that each reach one bucket | Each bucket | The link does not end the mirror. The larger group continues. |
| A bucket's entries are deleted under load, and its marker last | Each bucket | No stale read |
| Half of the tail's entries are deleted while no member runs; both buckets are emptied in turn | 1 each | Nothing lost, and `verify` passes |
| Three of seven members die with a log store | 8 | The first write takes 0.8-1.2 s. No lease of 10 s is lost in the next 25 s. |
| A dead log store is replaced, then the other one; all earlier stores are lost | 1 | Nothing lost. `verify`, `restore` and `move` work. |
| A single log store has an outage, gets a mirror, and is replaced | 1 | Nothing lost. `init` refuses it without `--assume-durable-store`. |
| `move --log-store` is killed at six requests, a log store is emptied, and the command is repeated | 3 | It completes. In one run the members logged, correctly, that they had waited 10 s for it. |
| A cluster from `restore --log-store`, with the default segment size; each bucket in turn returns `NoSuchBucket` | 1 | Nothing lost |
| Random cuts of buckets and peer links, and pauses, for 70 s | 1 | Two failovers |
| The survivor is unreachable for 12 s, while the other bucket works | 1 | The cluster continues once the survivor returns |

The machine's load average was often 150-400 on 32 cores. **Keep-alives ended in 4 of 17 runs with a lost zone,** counting those on earlier commits, and the check could not prove that the load was the cause.
In one they ended before the fault. In two separate clusters they ended in the same second, 49 s and 62 s after their faults. The fourth has no timestamps. The last six runs lost none, through the return of the zone.

### Loss of the survivor before it is dispensable

This is outside the promise, and must not give a wrong answer. These ran on the commits before the fix of 10.25.

| The survivor is | Members | `restore` |
|---|---|---|
| Emptied before the next chain has an entry | All stop, and keep their data | Refuses without `--accept-gap` |
| Unreachable for good | Serve nothing | Reads only checkpoints after 30 s, and exits with status 1 |
| Emptied just after the boundary | Continue, and a new member joins | Not assessed |
| The same, and all members are wiped | Serve nothing. They keep retrying, and do not stop. | Refuses without `--accept-gap` |

## One bucket, older releases and the driver

- Forty one-bucket simulation seeds have the same digests with and without the mirror's commit. Its changes to the protocol are inert without log stores, but each move writes `move-layout.json`.
- No existing test is weaker for one bucket. A mirrored simulation tolerates wrong answers once a member has stopped at a late PUT in a partly deleted log store (known issue 1.42).
- `TestEachFault` passed once with `-mirror`, before the fix of 10.25.
- Release 0.3 refuses the layout in `serve`, `init`, `status` and `verify`.
- The back end for directory buckets agrees with the API reference in AWS's Go SDK, and with excerpts of AWS's guide, on listings, checksums, ETags, sessions and encryption. That is from reading.

## Not run

The latency and cost targets, a recovery window of real size, more than seven members, and log stores on Azure or GCS.
The check's harness takes minutes for each case, and is not in the tree. `TestMirroredLog`, the unit tests of package `mirror` and the simulation cover the mirror in CI.
