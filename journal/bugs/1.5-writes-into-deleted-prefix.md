# 1.5 Writes are acknowledged into a deleted prefix

Status: fixed

## Found by

The project had recorded it, and an independent tester (a model) reproduced it on real processes.

## How it showed

Puts were acknowledged for 1.5 s after the deletion, and for a minute or more while GETs of `cluster.json` were slow or failed.

## Cause

A check of `cluster.json` was valid for 1.5 s, and one that failed or took more than 1 s counted as passed.

## Fix

Each claim has a GET of `cluster.json` beside it, and wins only once that or a later one has succeeded. An entry that is read instead, and that holds writes of the member's group,
waits for a check that was sent after those writes arrived. A slow check is hedged, and a failed one is repeated. Writes then time out, and the member keeps running.

## Cost

One GET for each claim, and a winner waits for the slower of two requests. Seven members on a simulated store at 20-80 ms
(`BenchmarkPeerFaults/before/none`, three seeds, with a stand-in for the check added to its harness):

| | Write p50 / p99, ms | Read p99, ms | GET/s |
|---|---|---|---|
| Without the check | 41 / 71 | 49 | 821 |
| With it | 56 / 89 | 73 | 1,063 |

A first version sent a new check for each fingerprint that was read, and had 59 / 92 ms and 1,264 GET/s.
It also fetched an entry again outside the GET budget while a check was unanswered (`TestUnansweredConfirmationKeepsGetBudget`).

## Test

`TestWriteAfterDeletionOfPrefixIsNeverAcknowledged` and `TestUnreadableIdentityFailsWritesAndStopsNoMember` in `internal/replica/recovery`, and the "deleted prefix" mistake of the simulation.

## A later find

Simulation seed 991040, with 20% of the peer messages lost, acknowledged a write 51 ms after the deletion. A peer had missed the proposal, so it read the entry without a new check, and passed it on to the writer.
A member that has linked peers now waits for a new check if a fetched entry holds any write that it does not know. That costs it a GET and a round trip in a replay, and for the entries of another group.
A member that read the entry while it had no linked peer could relay it after a link returned, with a check that was up to 1.5 s older than its read. That was not shown on real processes.
Such a member now relays no entry, announces no fetched one and sends its followers none until a later check has passed. It sends that check once a link returns, which costs one GET.
Tests: `TestLinkedMemberChecksIdentityForUnknownBatch`, `relayidentity_test.go` and `TestEntryThatWasReadWithoutLinksIsRelayedAfterIdentityCheck` in `internal/log`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Nine deletions of the prefix under four or nine linked members, six with interrupted links: no later put was acknowledged, and every member stopped. The journal's remainder (a relay after a link returns) was not forced.
- On real processes, a relayed entry acknowledged a write into a deleted prefix in 3 of 3 runs before the fix, and in 0 of 3 after it. The relay still works on an intact prefix, and the tests fail without the fix.
