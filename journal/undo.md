# Undoing one deployment

`revert` of a transaction with 100 keys took four transactions, so routers saw a mixed table. It also deleted later, unrelated keys under the prefix.

## Which keys

| Option | Why not, or why |
|---|---|
| The events of the revisions, with their previous values | Cheap for a wide prefix, but a compacted range needs a second implementation |
| **Compare three states: before, after and now** | Chosen. A revert to a point is the case in which the last two are the same. It reads the prefix three times. One replay gives both old states, unless the earlier one was already compacted at the later. |

A key counts as changed if its mod revision differs from that after the range, even if it has the same value. A key that was absent and is absent again counts as unchanged.

## One transaction

| Form | Keys at the default limits | A key changes after the preview |
|---|---|---|
| A nested transaction for each key, with a read in its other branch (before) | 32 were used, and 127 are possible, whatever `--max-txn-ops` says | The others are written |
| **Flat: one comparison and one write for each key** | 128, or `--max-txn-ops` | Nothing is written. The tool reads the keys, drops the changed ones and repeats. |

Only the flat form holds as many keys as the transaction that it undoes. Each key appears twice in it, and the old values may be larger, so it can still exceed `--max-request-bytes`.
The tool used to find the limits by probing, because only root can read the settings. `GetSession` now tells them to any user, so a preview is exact.

Beyond the limits the tool asks, or needs `--allow-split`. It then writes in key order. Grouping a range by its original transactions would need the revisions of its deletions, which the states lack.
