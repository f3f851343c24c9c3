# 11.14 One value that cannot be fetched stops all writes and renewals

## Found by

An independent check by a model, on unchanged programs.

## How it showed

Three wiped members served while ranged GETs failed for 20 s, and one transaction compared remote values. All unrelated puts failed, and 12 of 12 keep-alive channels closed (`remaining/unfetchable-value-stops-writes`).

## Cause

Apply is a function of the log, so it cannot give up on a value. Once such a command was in the log, every partial member waited, and all later commands with it.

## Fix

A partial member fetches what apply will read before it proposes a write, and fails only that write after 3 s. The case then failed no unrelated put and closed no channel.

That alone leaves a race: when the store begins to fail, each member may have proposed a value that only it has. So a member whose apply has waited 0.25 s asks its peers for the range, and verifies the answer against the checkpoint like a response of the store.

| Rejected | Reason |
|---|---|
| Carrying the values in the command | It would work without peer links, but needs a new feature version, which members of 0.4 lack |
| Answering renewals without apply | Writes would still stop |
| Serving only after the download | The outage after a wipe of all members would return |

**Cost:** the first write that needs a remote value takes one more store latency, which the commit used to overlap in part.

**What remains:** apply still waits for as long as the store fails in three cases. A member has no linked peer with the same checkpoint; its clients then leave for the proposer.
A concurrent write changes what a command reads, in the one commit during which the store begins to fail. Or an automatic compaction reads a part of the event log, which is the first to be downloaded, before it has arrived.

The first version listed values by rules of its own, and an independent check by a model found it both too wide ([22.1](22.1-untaken-branch-uses-budget.md)) and too narrow ([22.2](22.2-unlisted-value-stops-writes.md)).

## Test

`TestUnavailableValueFailsOnlyItsOwnWrite` and `TestPartialMembersGetUnavailableValuesFromEachOther` in `tests/recovery`, and `TestValuesAreFetchedBeforeTheProposal` in `internal/replica/recovery`. `TestUnavailableValueInLogDelaysNoUnrelatedWrite` is expected to fail, for the first case that remains.
