# Undoing mistakes

## The recovery window

```sh
tailrace settings --endpoints HOST:2379 --recovery-window 24h
```

| Cluster | Window |
|---|---|
| From `init` or `import` | 24 hours. It starts at the end of the import, but `revert --revision` also reaches imported history that is not compacted. |
| From `dev` | 15 minutes |
| From `restore` | That of the source |

**Deleted and overwritten values stay in the bucket for at least the whole window**, and so do old password hashes. Checkpoints hold
the uncompacted history too, so a value leaves the bucket a window after its compaction at the earliest, and only while the cluster writes.
Time in which no member runs [does not count](storage.md#time). Lowering the window deletes the older part within minutes, for good. Raising it brings nothing back.

The window keeps every fourth checkpoint, so a replay covers about four minutes of the reference load, and more during a bulk load. Beyond 512 of them
(31 hours of that load), it keeps every eighth, and so on. They share their unchanged files. Members never restore them, so
[a start](storage.md#truncation) does not depend on the window's size.

`tailrace status` shows the oldest point, and the cost at `--storage-price`:

```
Recoverable   from 2027-01-08T13:10:55.616Z (20m28s ago), revision 5877876; the log and 7 checkpoints take 24 GiB: about $0.55 a month
```

[`tailrace verify`](operations.md#verifying-the-bucket) lists the window, and names missing entries and chunks, and damaged ones among its newest 20,000 entries and 4 GiB of chunks. They do not affect
its exit status, because the current state does not need them. Members do not repair them. A missing entry makes the points up to the next
checkpoint unreachable, and a missing chunk all retained checkpoints that share it.

## History

```sh
tailrace history KEY [--prefix] [--since 1h] [--until TIME] [--by-user NAME] [--show-values] [--endpoints HOST:2379] [-w json]
```

```
2027-01-08T12:04:11.208Z  revision=8107  put "/routes/a" (212 bytes)  command=Txn  user="deployer"  address=10.0.3.7:51234
2027-01-08T12:09:40.871Z  revision=8113  delete "/routes/a"  command=DeleteRange  user="alice"  address=10.0.9.2:40112
```

It lists what took effect, oldest first: no refused write, repeated request or branch that was not taken. An expired lease's keys show as
`command=LeaseExpire`. JSON has one object a line, with keys and values in base64.

- `user` needs authentication. `address` is the remote end of the connection, so behind a proxy it is the proxy's.
- A `--since` before the window starts at the window, with a warning.
- With `--endpoints` and the `root` role, the members supply the changes and no checkpoint is downloaded. That covers history that is not compacted, since the member's
  start, and for about 20 minutes of the reference load. For anything older the command replays. If the members hold a change whose entry is truncated, it has no command, user or address,
  so `--by-user` replays. So does a query whose member sends nothing for 10 s.

[`tailrace log`](operations.md#reading-the-log) takes the same filters, and shows what was proposed.

## Restore from a bucket

```sh
tailrace restore --from s3://BUCKET/PREFIX [--at TIME | --revision N] --store s3://BUCKET/NEW-PREFIX
```

It creates an independent cluster with its own ID and CA, like any [restore](operations.md#backup-and-restore). Without a point, it includes every
write that was acknowledged before it began. With `--revision`, it has the users, roles and settings from just before the next revision, which takes a second replay.
If the feature version was raised in between, it keeps the settings of the selected revision.
The source may be on another server or in another account: see `--from-s3-endpoint`, `--from-region` and `--from-profile`.

| Purpose | Procedure |
|---|---|
| A copy for staging | Restore, and start members on the new prefix. The copy has the source's users and password hashes. Its leases expire unless clients renew them. |
| The whole cluster at an earlier point | Restore with `--at` or `--revision`, move the clients to the new members, and stop the old ones |
| An entry crashes every member | Restore. If it crashes the replay too, the error names the `--revision` that precedes it. The later writes are lost; `tailrace log --from POSITION` shows them. |
| The bucket's region is lost | Restore from a replica, as below |

### From a replica

Replicate the whole prefix to a bucket in another region, and start no member on the replica. Replication is asynchronous and unordered, so the replica may lack
any recent object. `restore` skips an incomplete checkpoint for an older one. At a missing or damaged entry it creates nothing, and says:

```
tailrace: log/00000000000000004711 is missing, but log/00000000000000004730 shows that position 4728 is committed; the last whole revision is 93120, of 2027-01-08T12:09:40.871Z (nothing was created; --accept-gap restores that revision and loses the later writes)
```

Wait for the replication if it can still catch up, or repeat the command with `--accept-gap`. A hole among the last few entries is refused too, unless it is filled within 5 s. In the cluster's own bucket a crash can leave such a hole until the next write, and `--accept-gap` then loses no acknowledged write. If only the newest objects are missing, nothing in the replica may show it, so compare
the time that `restore` prints with that of the outage. Make sure that the old members cannot serve before the clients move.

A member's [stop report](operations.md#when-a-member-stops) counts as a gap, unless the point precedes the entry that it names.
Entries of [format 1](storage.md#formats) do not show what was committed before them, so a missing one counts as a gap if 16 later ones exist.

A replica that does not receive deletions grows without bound. Do not expire its objects by age: `cluster.json` and the files of unchanged data can be of any age.
This procedure was tested with copies between two development stores, and not with S3 replication.

## Measured

These runs are scaled down from the reference load, because the store's disk held 24 GiB: 4 GB of data instead of 20, a window of 14 minutes, and its 9,000 writes a second
without its reads and watches. Three members had 4-core VMs. The commands and the development store (20-80 ms) each had an 8-core VM (AMD EPYC), on a tunnelled network
that carried about 200 MB/s. The load ran throughout. `go test ./tests/undo -run - -bench Undo -benchtime 1x -timeout 0 -data-size 4GB -load-time 10m` runs the same commands on one machine.

| Command | Time | Target |
|---|---|---|
| `restore FILE` | 46, 50, 54 s | |
| `restore --from --at`, 3 to 10 minutes back | 72, 80, 95 s: 1.4 to 1.9 times the median above | 1.5 times: **missed** in two of three |
| `revert` of 10,016 keys, 7 minutes back and compacted | 33 s, of which the writes took about 5 | The same: met |
| `history` of 10 minutes | 62 s, and 4 s for each further minute | An hour in 7 minutes: about 4.5 by extrapolation |
| `history --endpoints` of 4 minutes | 1.1 s for 10,016 changes in few entries, 4.7 s for 6,190 in many | Seconds: met |
| `log` of 10 minutes, filtered by a prefix | 33 s | |
| `status`; `verify` | 3.8 s; 157 s | |
| The probe's write p99 during a download | 110 ms, against 111 and 115 ms without one | Within 10%: met in one run |

A restore from the bucket spends 20-26 s on a checkpoint that holds 2 GB of history beside the data, and up to 20 s on the replay. Neither the history nor
the replay grows with the data, but 20 GB was not measured. The other times were taken with 16 files downloading at once instead of 4. That was 4% faster, but raised
the probe's p99 to 124 ms over the same time, and to 303 ms in the worst 15 s, because the development store has one link.

At that load the log grew by about 4 MiB/s, and the retained checkpoints by an estimated 6 MiB/s. By arithmetic, a day of it costs about $20 a month.
