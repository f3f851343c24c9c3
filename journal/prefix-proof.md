# Proving that peers use one prefix

## Problem

A member applies what a peer announces without reading it from the store. A copy of the prefix has the cluster ID,
the peer CA and `members/`, so a member started on a copy dialled the original's members, passed TLS, and announced
entries that it had won in the copy. Production then served staging's values and lost an acknowledged write.

## Options

| Option | Verdict |
|---|---|
| Compare store URLs | Members may use different endpoints for one bucket, and a replica may have the same bucket name. Rejected. |
| Compare an ETag, version ID or `LastModified` of `cluster.json` | Replication and volume snapshots preserve them. Rejected. |
| Require the peer's record in the own bucket | One direction only: a replica receives the original's records. Rejected. |
| A random token in each member record, checked by both ends | No new object, but two processes with one name and late PUTs overwrite the record, and a link then waits for the next heartbeat. Rejected. |
| Read every announced entry from the store | Gives up what the links are for. Rejected. |
| Each end writes a fresh object, and the other must find it | A copy lacks it, and a one-way replica passes in one direction only. Chosen. |

## Decisions

- **A proof is between processes, and transitive.** Each process has a random ID, and remembers those of the last 256 that it
  has proved. Two ends whose sets intersect need no store request. Proving each connection would cut a member off from its
  peers at the first reconnect during an outage. A cache of pairs alone would cut it off from every peer that restarts.
  Forwarding the sets between peers turned out to be unnecessary: the restarted peer proves itself to a third member, which both then know.
- **One challenge serves all handshakes of 5 s.** An object for each handshake is simpler, but 200 members that start
  together would send about 80,000 PUTs (computed). Its owner deletes it after 15 s, and the collector after an hour.
- **A miss is remembered for 10 minutes,** because the other side dials twice a second. A false miss would thus cost a link for that long.
  One is possible when a pause outlasts the challenge, so after a miss both ends confirm that they have not deleted theirs.
  Errors and timeouts are never remembered.
- **The proof is not gated by the feature version.** ALPN selects it, and 0.1.2 ignores `proofs/`.

## Peers of 0.1.2

They cannot prove anything, and from feature version 3 they are refused. The first plan accepted them unconditionally before that.
That leaves open the most likely drill: trying the new release on a copy of a 0.1.2 cluster, where the new member poisons the original.
Two facts that 0.1.2 gives away now stand in for the proof:

| Direction | Evidence |
|---|---|
| Its writes reach this prefix | Its record, with the URL of its hello, has changed since this member's first refresh |
| This member's writes reach its prefix | It dialled first, so it has read this member's record. A hello makes 0.1.2 dial back, so none is sent before. |

The price is that an upgraded member is linked to old ones only after their next heartbeat and refresh: 5 s under load, up to 60 s when idle.
It serves through the store meanwhile. Prompting their refresh with a hello under a made-up ID was rejected, because they would keep dialling that ID.

## What remains undetected

- An endpoint that moves to a replica under a running process. Proving again at intervals would only shorten the damage.
- Replication in both directions that is faster than a handshake.
- Below feature version 3: two processes of 0.1.2 on different copies, and a member on a replica that has the name and peer URL of a member of a 0.1.2 original.

With the admission checks removed, all seven copy and replica cases in `tests/identity` fail. The simulation has no TLS transport, so it has no such fault.
