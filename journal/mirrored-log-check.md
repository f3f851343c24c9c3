# Independent check of the mirrored log

Commit `39f17fc4`, as separate processes on the development store. **It fails: an acknowledged write can be lost.**

## Findings

| ID | Fault | Runs |
|---|---|---|
| 10.21 | A member that is paused for 4 s between its PUTs to the head and the tail acknowledges a write that the log lacks, at the revision of another write. Meanwhile the head is emptied, the mirror returns with two checkpoints, and the tail is emptied. | 2 of 2; 0 of 2 with the tail kept |
| 10.20 | After both log stores were emptied in turn, with the mirror back in between, `verify` and `move` exit with status 1, and `history` still retries after 40 s. `restore` works. | 2 of 2 |
| 10.22 | With half of the tail's entries deleted, `verify` reports that no revision can be restored. The head has them all, and members recover. | 1 of 1, not repeated |

`TestClaimIsPausedAcrossTwoFailovers` reproduces 10.21 and fails. Its proxy only delays responses. A pause of 11 s made the call time out instead.
The cause is from reading, and no fix was tried. `link.confirmRecently` accepts a check of the marker as old as 1.5 s plus twice its latency, and a pause during the check counts as latency.
The other checks of a claim count from before the pause. So the emptied tail, which has lost its entries, accepts the copy and decides the position again.
A check that is sent after the tail's response would exclude that, at the cost of a round trip, which only a slow claim needs.

In 10.20, `chain.checkAvailable` returns the same retryable error for a chain that is lost as for one that is unreachable.

## Histories

Each case ran once for each bucket, with late PUTs of up to 12 s. The eight histories have 8,856 acknowledged writes and no violation.

| Case | Result |
|---|---|
| One bad link, then two groups that each reach one bucket, under truncation | The link does not end the mirror. The expected group continues. |
| A bucket is unreachable while no member runs, and returns; then the other is emptied and all members are wiped | Nothing lost |
| Both are emptied in turn, with a paused and a wiped member | Nothing lost; 10.20 |
| Half of a bucket's entries are deleted while no member runs | Nothing lost; 10.22. The head's case took 163 s against 45 s, which was not investigated. |

Release 0.3 refuses the layout in `serve`, `init`, `status` and `verify`.

## Read only

The diff shows no change to the protocol of a one-bucket cluster, though each move now writes `move-layout.json`. No existing test is weaker for one bucket.
The back end for directory buckets agrees with the excerpts of AWS's guide that were read, on listings, checksums and ETags.

## Not run

A replacement, a killed and repeated `move --log-store`, a single log store, and the loss of the survivor before the boundary.
