# Migrating from etcd

## With a pause of seconds

1. Start the import. It loads a snapshot, and then follows etcd while the clients go on:

   ```sh
   tailrace import --follow --store s3://BUCKET/PREFIX --endpoints https://etcd:2379 \
     --cacert ca.pem --cert client.pem --key client-key.pem
   ```

2. Start the members. They wait for the cut-over, and serve nothing until then.
3. When the import prints `Caught up with etcd`, stop etcd's writers. Readers, watchers and lease renewals may go on.
4. Request the cut-over with `kill -USR1 PID`, as that line shows. The import copies the leases, users and roles,
   checks that etcd has not changed for a second, activates the prefix and exits with status 0.
5. [Fence etcd](../../docs/migration.md#fencing-etcd). When a member's `/readyz` passes, point the clients at the members.

If etcd's revision, leases or users still change in three attempts, the import logs `refusing the cut-over` and follows
on: find the writer, and send the signal again. After Ctrl-C or an error it deletes its objects, and the waiting members exit.
After a crash, or if the import hangs, [use another prefix](#after-an-interrupted-import-or-restore).

Give `--endpoints` every etcd member; the import starts with those that answer. Once the snapshot is downloaded, the import outlasts etcd's elections and the loss of a member; it leaves a silent
one within 20 s. It fails if etcd compacts revisions that it has not received.

A change of users or roles needs a new snapshot, because no other call returns password hashes. Make none in the last minutes
before the cut-over. etcd 3.4 does not report such changes, so if it has any user or role, two downloads always fall in the pause.

## What is kept

| | After the import |
|---|---|
| Keys | Have their values, versions, leases, and create and mod revisions |
| Revision | etcd's with `--follow`, and otherwise one more. A watcher that had seen etcd's last revision resumes without a gap. |
| History | With `--follow`, the revisions from etcd's last compaction on, so a watcher resumes wherever it could in etcd. If that compaction dropped all events of its own revision, the history starts one later. Otherwise none. |
| Leases | Have their IDs, and their full TTLs from when the first member serves |
| Users and roles | Kept with their passwords and permissions, and authentication stays on or off. Tokens are invalid. A role's permissions on the same range are merged, and those that grant nothing in etcd, such as one with an empty key, are dropped. |
| Alarms, members, etcd's flags | Not kept. The quota and compaction are [settings](../../docs/configuration.md#settings). |

etcd's Auth API does not give out password hashes, so a running etcd is read through its Snapshot call. A proxy
or an etcd-compatible store without that call cannot be imported. The tests use etcd 3.4.16 and 3.7.4,
and `go test -tags clients ./tests/clients -run OlderEtcd -older-etcd PATH` has passed with 3.5.37 and 3.6.17.

## Writes after the snapshot

Without `--follow`, writes that etcd accepts after the snapshot are lost. With `--endpoints`, the import fails if etcd's revision, leases, users or roles have
changed by the end of the comparison, also because a lease expired. For the users and roles of etcd 3.4, that takes a second snapshot, and disk space for it.
**With a file it cannot know,** and says so.

`--ignore-later-writes` accepts the loss, and starts at a revision above all that etcd can have issued, as
[a restore](operations.md#backup-and-restore) does. Always pass it for a snapshot that is older than etcd's last
write: otherwise revisions are issued twice, and watchers miss changes without an error.

## Checks

The import verifies the snapshot's SHA-256, builds the database in `--work-dir`, and compares its keys, leases,
users and roles with the snapshot. With `--endpoints` it also compares every key with what etcd's API returns at
that revision, so etcd must not compact past it meanwhile. With `--follow` it instead checks that no revision is
missing, that each event's version and create revision fit, and that the key counts agree at the cut-over. It then uploads the database, reads it back and
activates the prefix. `serve` refuses the prefix of an import that was interrupted.

## After an interrupted import or restore

The object `reservation.json` reserves the prefix until the command creates `cluster.json`. Run the command again with another prefix.
To free the old one's storage, first end the old process, check that `tailrace status` finds no cluster there, and then delete the objects.

A process that resumes in a prefix without its reservation fails with `no longer reserved`. It overwrites no object, and deletes only those that it created.
Do not reuse the prefix, because a request that the process sent earlier can still take effect:

| Delayed request | Next cluster | Effect |
|---|---|---|
| The PUT of `cluster.json` | Still being imported or restored | That command fails. Members log `restore failed`. |
| The PUT of a manifest | Any | The import or restore fails. After `init`, `verify` fails until later checkpoints replace it. |

`import --follow` keeps the prefix reserved, and says so, if it cannot clean up safely. Stop the waiting members then.

## Going back

Until a client writes to Tailrace, going back is only a change of endpoints. Later, stop the writers and export into an etcd without keys:

```sh
tailrace export --endpoints https://member:2379 --to-endpoints https://etcd:2379 --cacert ca.pem --to-cacert etcd-ca.pem
```

Each connection flag has a `--to-` form for etcd. The export compares every key and lease with etcd afterwards, and fails if the cluster
has accepted a write, or granted or ended a lease, meanwhile, unless `--ignore-later-writes` is set.
A follower of etcd renews up to 64 leases in each round trip to its leader. If thousands of leases have a TTL of about 5 s and that trip takes tens of milliseconds, give `--to-endpoints` only the leader.

| | After the export |
|---|---|
| Keys | Have their values and leases |
| Leases | Have their IDs and TTLs, which run from the end of the export. It fails if one has expired in etcd meanwhile. |
| Locks and elections | Keep their order: leased keys under one prefix, up to the last `/`, each get a revision, in the order of their creation. A round trip writes up to 32 of them, or 32 KiB. A key whose value exceeds 256 bytes is created empty and gets the value afterwards, so only its create revision is in order. |
| Revisions, versions, history | Not kept. **Restart every client:** a stored revision means something else now, and a watch from it would miss changes. |
| Users, roles, settings, request IDs | Not kept |

## Time and resources

`--work-dir` needs room for the snapshot and the compressed data. The import holds all keys, without values, in
memory, and maps the snapshot file. With `--follow` it also holds the events that arrive during the load. Progress is logged every 5 s.

| Keys of 1 KB | etcd's file | `tailrace import --endpoints` |
|---|---|---|
| 1,000 | | 1.1 s |
| 1,000,000 | 1.5 GB | 71 s, of which 18 s to download and 22 s to compare with etcd |

With `--follow`, 2,000,000 keys of 1 KB, 4,000 leases and 2,000 writes a second, the import caught up in 37 s. **Writers paused for 5.4 s**:
3.0 s until the prefix was active, and the rest until one member had downloaded the state over loopback and served a write. Exporting that cluster
took 63 s (`go -C tests/etcd test -run '^$' -bench CutOver -benchtime 1x`, one run). A slower link lengthens the download, about 1 GB here.

The rows above are single runs on tmpfs. All were measured with a store at 20-80 ms, on a shared and overloaded 32-core AMD EPYC.
`tailrace bench preload --keys N` wrote the data.
