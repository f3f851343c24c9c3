# An independent check of the guards against operators' mistakes

The check drove the real binary on loopback, through the JSON gateway, against the development store at 5-25 ms. It recorded
each acknowledged put with its revision, and compared the record with a default read of all keys on every member, on new
empty members, and on clusters rebuilt from data directories. Runs that needed truncation used a retention of 1-2 s.

## Cases that held

| Mistake or fault | Result |
|---|---|
| A member on a copy of the prefix, also of release 0.1.2 after the upgrade | Two separate clusters, and a warning |
| Entry 50 deleted, or entries 20 and 30 swapped, with and without running members | Repaired by checkpoints, or a stop. `verify` and `status` named the objects. |
| The prefix deleted, or initialised again, under load | The last acknowledgement came 0.5-0.6 s later. The most advanced directory had every write; the other two lacked 1 and 5 of 553. |
| A clone of a paused member's directory, with truncation | The original restored, and lost nothing |
| PUTs failing for 14 s and 24 s | 18 of 18 leases survived, and `/readyz` failed |
| The date a year ahead for 3 s; a rebuild; one name twice; segments of 4; `--feature-version` beside 0.1.2 | As documented. The rebuild started at revision 4.0e12, and the log stayed below 300 objects. |
| An older copy written over the busy bucket, with and without deletions | Repaired, with no loss |
| `members/`, `pins/`, `retired/` or `checkpoints/` deleted twice, with one member paused | Repaired, with no loss |
| Clusters at `p/staging`, `p/log`, `p/retired`, `p/proofs` and `p/checkpoints/data` beside one at `p` | No interference in 20 s. `init` refused `p/members` and `p/pins`. |
| A data directory of another cluster, or of a fork; one entry of a fork | A stop |
| The endpoint of one member, or of all, switched to a replica that lags by 2 s | Those members stopped. With all switched, two writes were first acknowledged at one revision, as the assumptions allow. |
| Three runs of 150 s of kills, wipes, pauses and outages of four members, with segments of 4 | No guard fired |

The memory snapshot and the bound on request metadata were not repeated outside their tests.

## Silent wrong answers

| Case | Before | Change |
|---|---|---|
| The objects that a fork has and the original lacks are copied back, which adds the fork's checkpoint | `verify` passed. An empty member lacked 100 of 120 writes and showed 20 of the fork's, until a second member started. | The manifest names the checksum of its last entry |
| A fork's directory of release 0.1.2 starts on the original | It lacked 20 of 80 writes, until a hash comparison | A state of release 0.1 must have the date of one of its last entries |
| A fork's directory, whose last position is missing or retired in the original | Found by reading, and then reproduced as a test | An entry's predecessor is compared with `applied-entries` too |
| All members stop, after two winners or a rollback, and an empty one starts | `verify` passed, which the manual names as the condition for a wipe. The empty member lacked 4 of 460 writes, and 30 of 60. | The stop is reported under `stops/` |
| A copy in key order ends after `cluster.json` | `verify` failed, but a member served the checkpoint, without 55 of 322 writes | A verified checkpoint proves the position after its own |

Options that were rejected:

- Confirming a restored checkpoint by its `Publish` command works for checkpoints of 0.1.2 too. But that command is found only by the
  replay, after the old database is replaced, and a crash in between would forget the doubt. The checksum costs one GET before the download.
- Marking such a checkpoint as damaged would delete it, although the log may be the foreign part.
- Restoring every directory without checksums would make each upgrade a download. The date needs one GET in the usual case.
  A cluster whose date is ahead of its entries restores each member once.
- The stop in the member record: a replacement with the same name overwrites it, and a restart already reset the position that `status` showed to 0.
- Repeating the report at each restart would let one member in a restart loop block every later start of the whole cluster.

The date check first applied to every state above its `applied-entries`, as after a power loss. It then caused a needless restore in 10 of
1,176 simulation seeds, and it caught the entry that the arbitration tests forge. It now applies only to a directory without `owner.json`.

The simulation's rule that an overwritten entry stops a linked member within 5 s fails in rare seeds, before these changes too (seed 9745
at the commit before them). In the one that was traced, a lone member's retry overwrote its own claim, and the member kept the stored entry.

## What remains

- A stray `retired/` marker stops the cluster when the log reaches it, and members that restart before. Nothing is lost, and the
  messages now name it. A member cannot delete it safely, because a late DELETE would remove the real marker.
- A member of 0.1.2 that outlived its prefix wrote checkpoints into the new cluster's, and made one replay fail. It checks nothing.
- A fork that is ahead, with its checkpoint and the log from there on, is a whole history. A member that restores cannot tell it from the original's.
- Entries name one predecessor each, so a replaced entry can go unnamed under load. `verify` noticed 20 of 20 replaced entries.
