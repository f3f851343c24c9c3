# Two members with one name

## Problem

The member ID is a hash of `--name`. Two running members with one name overwrote each other's record, and each peer linked
to only one of them. The other claimed positions as a foreigner, which tripled the write latency. Nothing was logged.

## Options

| Option | Verdict |
|---|---|
| Refuse to start while the record is live | A killed member's record is live for 90 s, so a replacement would wait. Rejected. |
| Refuse to start if the record's process answers | Misses a paused or unreachable one. It also refuses every further machine from one image with the default name. Rejected. |
| The earlier process exits | A mistake in starting a new member would stop a serving one, and two supervisors would take turns forever. Rejected. |
| A random ID for each process | A restarted author could not resume its checkpoint, and each crash would leave a ghost in the member list. Rejected. |
| The later process takes the name's next ID, and both warn | Chosen. |

## Detection

- **At the start,** a TLS handshake with the URL in the record shows whether a process with that ID runs. A dead host costs a start at most 300 ms.
  This keeps the usual case from disturbing the original's links at all.
- **Later,** each periodic heartbeat first reads the record that it replaces. Using the refreshes instead costs no GET, but both
  processes write every 30 s, and in an unlucky phase the later one would never see the other's record. The refresh no longer reads the own record, so
  a busy member sends as many GETs as before, and an idle one one more a minute.
- **The evidence is two records of one process, both written after this one started.** One is not enough: a dead predecessor's
  PUT can land late, with a time from a clock that was ahead. The simulation fails a seed in which the check fires without a second process;
  in seeds 1 to 1,200 it fired in 125, never falsely.

Changing the ID restarts the member's generation, so its clients reconnect once.

The transport had a fault of its own here: a link kept the URL of the newest inbound connection even after that one had closed.
It now returns to the remaining one.

## Records of dead members

Every refresh read every record, for an hour after a death. A refresh now reads the records modified in the last 90 s and the
newest 64 others, and the latter only once. Further ones are deleted unread after the log retention. Two members that start beside
10,000 dead records send 128 more GETs in their first 15 minutes than beside none (`TestRequestCountIsIndependentOfDeadMemberCount`).
