# Incarnations of a prefix

## Problem

A cluster ID survives a move, so a prefix that is emptied and used again by the same cluster passed for the one that a member had opened ([12.1](bugs/12.1-cluster-id-is-no-identity.md)).

## What names an incarnation

| Option | Verdict |
|---|---|
| A hash of `cluster.json` | No: `rotate-keys` and `log-stores` change it |
| A new random field | No: `rotate-keys` of 0.4 drops unknown fields, and clusters of 0.4 have none |
| **The cluster ID and the ID of the move that created the prefix** | Both are stored already. Only a move puts an old cluster ID into an empty prefix, and each move activates its target once. |

## Where it is checked

| Place | Rule |
|---|---|
| The identity check | Also refuses a log store's marker and an old reservation. An object that is no JSON proves nothing, and stops the member at the third response in a row. |
| A claim | One that took 3 s or more needs a check from after its response. The PUT may have waited in a partition until the seal at its position was deleted. |
| A guarded mutation | A check that took 3 s or more is repeated once, because its response may predate a pause |
| After a jump of the store's date | Earlier checks count for nothing, because a suspended machine's clock shows no gap |
| Member records | Each PUT and DELETE follows its own check. They had none. |
| Peers | The introduction names the move. Beside a peer of 0.4, which names none, a member reads `cluster.json` during the challenge. |
| The data directory | `owner.json` names the move. A stop for a lost prefix ends once the member opens another incarnation, and the usual comparison of its last entry follows. |

None of these adds a request to a write on a healthy store. A heartbeat costs one more GET.

## What a member does then

| Option | Verdict |
|---|---|
| Stop, as for a deleted prefix | Safe, but after a truncation the recorded stop could never end, so the member would need a wipe |
| Adopt the new identity in the running log | No: its slots hold entries from above the seal |
| **Discard the log, the peer links and the registry, and open the prefix again** | It is the path of a restart, which must be safe anyway |

A member that wakes while the prefix is empty or reserved still stops. Its next start waits for the move, and ends the stop.

## Limits

- A request that was sent before a pause or a partition can still arrive in the later incarnation. No store offers a condition on another object. A late claim is a valid entry or a stray outside the log stores, and is never acknowledged.
- A check counts for 1.5 s, and a verified tail for 3 s. So the old prefix must outlast the seal by 6 s.
- A member of 0.4 that sleeps through both moves still has the bug, and its peers cannot tell.
