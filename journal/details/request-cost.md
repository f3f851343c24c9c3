# The cost of a request

## Limits

| Setting | Default | Floor | Beyond it |
|---|---|---|---|
| `--max-command-keys` | 131,072 | 114,688 | The write fails with `InvalidArgument`, before any effect. The message names the setting. |
| `--max-command-size` | 16 MiB | 4 MiB | The same |
| `--max-entry-keys` | 65,536 in 50 ms | 8,192 | Costly writes wait for a later entry |
| `--max-entry-size` | 4 MiB in 50 ms | 1 MiB | The same |
| `--max-key-size` | 8 KiB | 1 KiB | A new key or user name fails with `InvalidArgument`. Existing keys stay usable. |

```sh
tailrace settings --endpoints 127.0.0.1:2379 --max-command-size 64MiB
```

Only a write's own cost refuses it. Puts, deletions and revocations of any size, renewals, expiries, settings and checkpoints are
never refused for their cost. A transaction that is not nested can exceed only `--max-command-size`. Keys of 32 KiB or more can slow
every read of their database files to tens of milliseconds, which no other limit counts.

| Operation | Keys | Bytes |
|---|---|---|
| Put, or deletion of one key | 8, and 4 more with `ignore_value` or `ignore_lease` | With `ignore_value`, the value |
| Comparison of one key | 4 | What the stored value is longer than the operand |
| Comparison of a range | 48, and 16 for each key that apply reads | Those keys, and their values if it compares them |
| Deletion of a range | 128, or 512 from nine keys. It becomes a [tombstone](storage.md#large-deletions) unless there is room for 8 a key. | The keys |
| Range, or nested transaction | 2 | |
| Deleted keys that a scan passes, until they are compacted | 1 each, or 256 for a run of 64 or more | |

A write that costs more than 256 keys or 64 KiB, apart from the keys of its first 128 puts, is *costly*. When costly writes have used up the entry limits, further ones have no
effect, and the member that received them proposes them again, until the client's deadline or the end of [a write's 30 s](guarantees.md#writes), when it times out.
Other writes wait only for an entry that has done twice its limit, and a put or a compare-and-swap does not wait.
The first 512 keys of a write's range deletions do not make it wait, and a LeaseRevoke precedes other costly writes. These wait too:

| Write | Until |
|---|---|
| A request ID whose timestamp is more than 30 s from the log's date | An entry has room: it takes such IDs from 32 spans of 100 ms |
| A request ID whose span is no longer in memory, which holds the million IDs nearest to that date | An entry has room: it loads no further span after 8,192 IDs |
| A deletion of 8,192 keys or more | Fewer than 256 deletions are unfinished |
| A comparison of the values in a range | Costly writes have room again |
| A use of a lease by a user who may not write the keys that an unfinished deletion took from it | The check fits in an entry, at the latest when the deletion ends |
| A nested transaction of more than 384 operations | Its member has fewer than 16,384 such operations in the log. In an outage of the store it times out instead. |

A transaction takes 256 bytes of the [memory for requests](../../docs/configuration.md#memory) for each operation and comparison. One that needs more than half of
it, or about 160,000 operations at `--memory-mib 1024`, fails with `ResourceExhausted`.

## Work outside apply

| Request | Where its work is done |
|---|---|
| A write that returns more than 2 MiB, or scans more than about 60 keys for its ranges and `prev_kv` | The receiving member reads the response afterwards, as of each operation's point in the transaction. Above 512 MiB, or the member's memory for responses, the member refuses the write with `ResourceExhausted`. To decide that, it reads a response that could be so large beforehand too. That read uses the member's present state, which may lag. If the response outgrows the limit between that state and the write, the write takes effect and the client gets `AlreadyExists` with its revision. |
| A write that returns keys, on a connection that has not received the responses to earlier ones, or a value above 64 KiB while half of the memory for responses is used | Once unsent responses to writes take an eighth of that memory, it waits for up to 30 s for the connection's share, and then gets `too many requests`. |
| The retry of a write with a large response under a [request ID](go-client.md) | Any member reads the same response again. The history that it needs stays on disk for the ID's 10 minutes, even if it is compacted. |
| Range comparisons over more than 128 keys | The receiving member evaluates them in one scan, and apply checks only the keys that were put since. This adds a round trip to the store. |
| Events beyond the memory for apply | Watches read them from history |
| A long Range or read-only transaction | Long reads take turns on a quarter of the processors, and stop when their client cancels |
| `RangeStream`, `Snapshot` with its compression, lists of leases or their keys, and the scan of a lock's candidates | They take the same turns |
| `HashKV` | One call at a time, on half of the processors |

The limits do not count the rows that a compaction or a revocation has made obsolete, because each member drops them at its own pace. Apply
remembers where they are, and seeks past them. Three costs remain:

- After a restart, the first write that scans rows which were removed shortly before takes about 0.3 µs for each.
- A count in a write can take 5 ms in a range whose keys were nearly all deleted and compacted.
- A range tombstone or a large revocation updates one counter in memory for each 256 keys.

## Measuring

```sh
go test ./tests/bounds -run '^$' -bench Probe -benchtime 1x -timeout 1h -keys 10000000    # a probe beside each costly request
go test ./tests/bounds -run '^$' -bench Memory -benchtime 1x -timeout 1h                  # run it under a memory limit of 4 GiB
go test ./tests/bounds -run '^$' -bench Bulk -benchtime 1x -disturbance 8s                # loading through transactions
go test ./tests/bounds -run '^$' -bench Resume -benchtime 1x                              # watchers that resume at once
go test ./internal/state -run Costly -timeout 1h -costly-keys 400000 -costly-entries 150  # random costly requests, in work units
```

The probe's highest latency, in ms, with three members and the clients on one 32-core AMD EPYC virtual machine and a store at 20-80 ms. Each column is
one run with `-disturbance 3s`; the second waited 84 s for the host's processors. The probe saw no error. The target of 250 ms is missed where the figure is bold.
The costly client is also held back by [admission](overload.md), which refuses some of its requests.

| Beside | 1 million keys | 10 million keys |
|---|---|---|
| Nothing | 88 | 103 |
| 300 `RangeStream` calls over all keys, just after the members started | 143 | **463** |
| 100 watches of the history of 100 MiB of values, with `prev_kv` | 89 | 122 |
| 300 `HashKV` calls | 95 | 101 |
| 300 `Snapshot` calls | 99 | 98 |
| 300 lists of the keys of a lease with half of the keys | 114 | 93 |
| 300 `Lock` calls whose name is the prefix of all keys | 89 | 95 |
| 300 such `Leader` calls | 91 | 92 |
| 300 clients that add users with passwords | 95 | 95 |
| A write with 128 range comparisons, which takes 3 s and 29 s | 95 | 98 |
| 100 of those at once | 92 | 116 |
| 20 writes at once with a sorted range | 92 | 103 |
| 100 read-only transactions of 128 sorted ranges | 99 | 106 |
| 300 transactions of 100 `ignore_value` puts of 1 MiB, all refused | 89 | 95 |
| 300 transactions of 15 such puts | 102 | 172 |
| 100 transactions of 4,096 nested puts | 105 | 113 |
| 20 transactions of 4,096 nested counts | 92 | 97 |
| 1,000 clients whose request IDs have one timestamp | 94 | 96 |
| 128 range deletions in one transaction | 137 | 129 |
| Revoking that lease | 95 | 95 |
| Then 100 writes at once that compare a range of the deleted keys | 109 | 114 |
| Then 100 clients that grant and revoke that lease's ID | 97 | 100 |
| Then a compaction, and 300 writes at once that compare such a range | 105 | 117 |
| Deleting the other keys with `prev_kv` | 94 | 95 |

With all processes on 8 cores, on a host that is slow to provide new memory, four cases miss the target: `RangeStream` and `Snapshot` (420-700 ms),
128 range deletions (260-330 ms with 10 million keys), and the compaction (320 ms with 1 million keys, and 1.6 s with 10 million).

Beside the probe, one client loads 33,000 puts a second through transactions of 128 puts, and the probe's highest latency is 103 ms. [Admission](overload.md#heavy-clients) sets that rate,
and lifts the limit when no other client is active.

Watchers with the same range and options share each read and encoding of the history. Here they resume on one member, each on its own connection,
from about 300,000 revisions back. The figures are from three runs with all processes on one 8-core AMD EPYC virtual machine.

| Watchers | All caught up, s | Longest put with its event on another watch, ms | Longest resumption of another watch, ms |
|---|---|---|---|
| 6,000 on a prefix of 40,000 keys, of which 300 changed | 0.8-1.1 | 30-48 | 154-241 |
| 50 on all 300,000 events of 1 KB, or 15 GB in all | 9.9-11.0 | 14-20 | 11-44 |
