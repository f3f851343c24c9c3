# Check of early serving and of the move

An independent check, by a model that wrote neither mechanism. Members were unchanged programs in separate processes, on the development store in its S3 dialect.
The host had a load of 130-470 on 32 cores, so times show only the order of magnitude.

## Finds

| Trigger | Effect | Runs | Cause | State |
|---|---|---|---|---|
| A member is paused or partitioned during a move, and returns after the deletion of the source | Stale default reads for 1-4 s. No write was acknowledged. | 12 of 12; 0 of 12 with the source kept | A vacant position in a deleted prefix proved a read barrier | The survey of the tail now reads `cluster.json`: 0 of 6. It does not cover a seal that is deleted within 3 s. |
| A member with a whole database is far behind, the log above it is complete, and each checkpoint has a damaged value chunk | The member never served again. Release 0.3 replayed the log. | 3 of 3; 0 of 3 with 0.3 | The partial database replaced the whole one before its values were verified | Fixed: only a whole checkpoint replaces a usable state. 0 of 2. |
| The source's quota has room for `move.json` and only some seals | The command retries without end | 2 of 2 | It waits for all 64 seals | Fixed later: [6.47](bugs/6.47-source-fills-while-sealed.md) |
| All directories of the source are deleted, but `cluster.json` and `move.json` are kept | An empty member with the old `--store` serves an empty state under the cluster's ID, and acknowledges writes | 3 of 3; 0 of 6 with `retired/` kept | `findSealedMove` takes `move.json` without a seal for a move that has not sealed | Fixed: the member exits and names the target. 0 of 1. |
| A ranged GET fails while a watch reads a large revision | The stream ended. Stock clients resumed, and got the right events. | 1 of 1 | Only small revisions were read again | Fixed: 0 of 1 |

A stop while apply waited for a value logged `local storage failed`, and that wait was blamed on the disk. Both messages were changed.

Two effects follow from the design:

- A move extends leases. An abandoned lease with a TTL of 10 s ended 152 s after the move, in 3 of 3 runs.
- If all members are partial and ranged GETs fail for 20 s, one comparison of a remote value stops all writes. In one run, all 12 stock clients with a TTL of 5 s closed their keep-alive channels.
  With one whole member among three, writes went on and no channel closed.

## Random faults during downloads

Three members held 30,000 keys with about 100 MB. Each value was a function of its key and version, so every response could be checked.
Clients sent gets, sorted ranges, comparisons of values and of ranges of values, puts with `prev_kv`, and watches with `prev_kv`, beside the recorded workload of `tests/faults`.
A gateway delayed the chunks, and in every second round flipped a bit in 2% of the ranged responses. Two of eight runs had a member of 0.3.

| In 32 minutes | Count |
|---|---|
| Wipes of two or three members | 35 |
| Kills of one member, and of all | 33 and 29 |
| Pauses of up to 9 s | 28 |
| Outages of ranged GETs, and of one member's store | 25 and 28 |
| Moves | 7 |
| Damaged objects of checkpoints | 7 |
| Ranged GETs, and corrupted ones | 165,012 and 1,763 |
| Checked values | 1.5 million |
| Wrong values, wrong comparisons, stale reads, lost writes, violations of the history | 0 |

Ten of 142,711 events had no `prev_kv`. The workload compacts every 5 s, which permits that, but the cause was not traced.

## Other cases without a find

| Case | Result |
|---|---|
| Eleven members and a proxy, through four moves under truncation | No violation in 11,453 writes, 743 locks and elections, and 212,684 events |
| A member cut off from the store, from its peers or from both, through six moves | No violation in 20,903 writes |
| Writes to one or two members that missed the move and the deletion of the source | None was acknowledged or seen by a watch in 4 runs. The member then served with the new `--store`. |
| A move away and back to the same URL, while a member is paused or cut off | No stale read or lost write in 10 runs |
| Renewed leases with a TTL of 5 s, and a move that is killed for 0, 8 and 25 s at its seals | All survived |
| A source that is already full | Refused before the seal |
| A value chunk of the newest checkpoint is damaged or deleted, while all members serve from it | All restored the other checkpoint in about 6 s, with every write |
| The chunk that tests the store's copies is damaged | The member uploaded its files |
| Deletions, a compaction and a kill on a partial member; then a checkpoint and a wipe | Right values. `restore --from-data-dir` refused the partial database. |
| 75 closes of a database, 72 of them during a compaction | Each reopened with every value |

## Not checked

Power loss, a full local disk, data above 110 MB, the Azure and GCS dialects, real stores, and a damaged source of a copy other than the tested chunk.
Blob merges were not forced or counted. The budget of ranged GETs was not measured.
