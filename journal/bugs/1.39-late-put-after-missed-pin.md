# 1.39 After a missed pin, a member applies an entry that never committed

Status: fixed

## Found by

An independent tester (a model) of the fix of 1.3.

## How it showed

A member was paused before the last position of a segment. The collector missed its pin, and another member's PUT of that position landed after the truncation.
The resumed member applied that object. A watch delivered its write, and default reads lacked an acknowledged key.

## Cause

The retirement marker was read only for positions that the group had raced for, and only after an expiry of the tail check.
A fetched entry got no check: after a pause, in the replay at a start, or on a member that saw the tail but was far behind it.

## Fix

A member records for each pinned segment when it last saw the tail in or below it. A won claim, a fetched entry or a fingerprint counts at once only if that was within 3 s, with no expiry since.
Otherwise a GET of the marker must follow the response. Responses for one segment share that GET. A peer passes on only entries that it has accepted in this way.
The operator's tools already read the marker after each group of entries.

This second defence has limits:

- It rests on the member's monotonic clock, and on a `--log-retention` of 10 s or more.
- A member of release 0.2 or earlier lacks it, and can pass a wrong entry to its peers.
- A missed pin can still stop a member. If it knows the true entry and a response then shows the late one, it reports two winners.

## Cost

A replay needs one more round trip for each window of entries, and at most one GET for each segment every quarter of a round trip, or every 25 ms. A simulated start with a short replay took 0.85 s instead of 0.80 s.
A simulated replay of 20,000 empty entries, which only latency limits, took 10.9 s instead of 6.5 s. A member that keeps up sends no further request.

The first version halved the catch-up rate, because an entry kept its share of the fetch limit during the marker's GET. An independent tester (a model) found that a member of 256 MiB
on a store of 20 to 80 ms did not catch up with 75 entries a second. Such an entry now counts with its real size. With a buffer of 10 MiB, a simulated replay of 3,000 empty entries
takes 17.2 s, against 36.9 s in the first version and 19.4 s without the check. The round trip still slows a replay that the window of 256 positions limits, or whose entries fill the buffer.

## Test

`TestEntryOfLatePutIsNotApplied` in `internal/log`, whose three cases fail on the old code, the reader in `model/confirmation.pml`, and the deliberate bug `skip-marker-check-after-missed-pin`.
`TestConfirmationsDoNotSlowReplayWithSmallBuffer` and `TestFetchLimitCountsHeldBytes` cover the fetch limit.

In that bug's scenario, with a collector that ignores pins, the old rule applied a wrong entry on 16 of 300 seeds, and the new one on none. Three seeds still ended early:
two with the report of two winners, and one with a restore of a lagging member that the simulation does not expect.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case loses a write on 3d410b4^, and passes on 61ea037 with four variants. Catch-up under load takes two to four times as long with up to 1 GiB (nine times for one unlinked member), and a member of 256 MiB replays more slowly than the log grows.
