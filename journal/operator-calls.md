# Members answer the operator

`status`, `history` and `revert` needed the bucket's credentials, which allow acting as any user. Nothing listed locks or watches, and `top` forgot a client after 3 s.

## The grant

| Option | Why not, or why |
|---|---|
| A reserved role name | A cluster that already has a role of that name would gain access at the upgrade |
| A permission on a reserved key | The same for an exact match, and it lets its holder read that key |
| An unknown permission type | Needs no new apply rule, but `etcdctl role get` does not show it |
| **A setting that names a role** | Chosen. It is empty until root sets it, and `tailrace settings` shows it. The cost is feature version 5: below it only root is an operator. |

`api/operator*.go` makes every access decision. `ops/archive` and the state check nothing. A stream has one sender, which passes a barrier and checks the caller before each
message, because a replay of the bucket can be ahead of the member's own state. That limits a stream to about 1 MiB for each barrier.

## Where the work runs

| Option | Why not, or why |
|---|---|
| Members relay objects to the tool | Entries and checkpoints hold all values and the token key |
| Apply records each revision's author | It adds work to every write, and about 130 MB for an hour of the reference load at 4 bytes each |
| A child process for replays | A member that is embedded as a library has no executable |
| A job that the client polls | Behind a load balancer, each poll may reach another member |
| **The tools' own code, in the member, behind a stream** | Chosen. `history.ListFromBucket`, `replay.Source.ScanKeys` and the survey of `status` serve both forms. |

All that a call decodes, applies or writes comes from the store, so one paced store bounds its requests, processor time and disk bandwidth together. The first pacer had no credit
for idle time, so the few dozen requests that check a date each waited for their turn. A failure timeout of 20 s also counted the pacer's own waits; calls now end when the member loses the store.
The default `--since` of an hour starts no replay on a member: at the reference load it would always need one.

The former `history --endpoints` joined a watch, a list of origins and the bucket in the tool. It is deleted, with its call `ListOrigins`.

## Locks

The holder of a stuck lock may have queued hours ago. Its revision is then compacted, the member has forgotten its origin, and no index leads from a revision to a log position.
A table in memory would be lost at a restart. So from feature version 5, a put that attaches a key named `NAME/LEASE` stores its user, address and date in the attachment, which
is deleted with the key. Other puts pay one comparison. The listing scans the attachments for names, and then each name's keys, because clients treat any older key under the name as the holder.

## Usage and watches

A browser reaches one member, so that member asks the others over the peer links. The tools then ask the missing ones directly, for the reasons in [attribution](attribution.md).

| Option for the last hour | Why not, or why |
|---|---|
| The mean | A burst of 10 s is diluted 360 times |
| Keep the samples | About 40 MB, even at 128 samples for each class and 10 s |
| Send each member's whole series, for an exact peak of the sum | Up to about 1 MB from each member, on the links that carry the log |
| **Each member's peak of each source, summed** | Chosen. It overstates a client that moved between members. |

`BenchmarkHistory` takes 6.5 ms for each second's samples if all 3,072 have distinct sources (a loaded AMD EPYC). The sizes in this file are estimates.

## Unreachable members

A member record lasts 90 s, and a dormant link shows nothing. The answering member therefore opens a TLS connection to each peer port, at most once a second. That also works for
members of 0.3 and for those that are restoring. `MayBeRunning` was no option: its failed handshake makes the other member read `cluster.json`.
