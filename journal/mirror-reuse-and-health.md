# Reused log stores, and how a failover is decided

An independent check of 0.4 broke the [mirrored log](mirrored-log.md) in nine ways, 12.5-12.11, 12.15 and 12.16. Release 0.4 must keep running beside the fixes, so no format has a new version.
The options without numbers were rejected by reading, and not built.

## A stray in the tail

| Option | Verdict |
|---|---|
| Only check the marker before each write | Needed, but a PUT can be late on its way |
| Let the head win, and overwrite the stray | It changes what 0.4 has decided, in stored logs and beside its members |
| Overwrite the head with the stray | A failover to the head can precede that PUT |
| **Name the tail as the survivor before the stray is decided** | Chosen. It uses only create-only objects. The mirror ends for at least 5 s. |

The reader's probe of the head now returns 45 bytes instead of one. The read does not wait for it, because the check of the head's marker follows it anyway.
`BenchmarkMirror` has the same requests and medians as in 0.4: writes at 19.0 ms and reads at 15.8 ms, simulated.

## Entries from before a failover

| Option | Verdict |
|---|---|
| No failover of a closed chain | It needs a third state, in which either bucket answers. It does not help if the outage comes just before the boundary. |
| Trust the other bucket as far as its entries prove | A member that has missed the failover keeps claiming in the head, so later entries prove nothing about its copies |
| **The register records its proposer's committed position** | Chosen. That position precedes the register, so both buckets decided it. Release 0.4 ignores the field. |

The same position shows that a survivor has lost entries. The first version still returned the survivor's 404 while the other bucket was out, and gave [stale reads](bugs/21.6-survivor-shows-vacancy.md).

## A reverted change

Reading the layout again leaves the latency of one PUT. `log-stores` could fence that by creating the next route, but each repetition would add a segment of empty entries to the next change.
A chain for each generation needs nothing of the command, and members of 0.4 respect it. It costs up to 1,600 entries and two checkpoints for each reversion.

## Rounds

| Option | Verdict |
|---|---|
| A round's ID in each report | Members of 0.4 write none, so one upgraded member could outvote them |
| Delete the reports before the request | A slow proposer deletes those of a concurrent round |
| Count the reports whose date has changed | Two reports of one second look the same |
| **List first, and give each report a new key** | Chosen. Reports of 0.4 count by their changed date. |

The first proposer to list counts all later ones, so a lost zone still needs no poll. Failovers on real processes took 0.9-1.4 s on a busy machine.
With two members of one release and one of the other, the single one could not end the mirror, and an outage failed over, in one run each way.

## Health

Counting every refusal as a failure has a trap: after one write above the body limit of both stores, both would stay failed, which stops truncation and blocks a real failover.
So conditions are ranked, a member reports against the best store that it has, and tests end a minute after the last refusal.

## A deletion that is still running

No listing shows that a deletion has ended. Deleting the leftovers first does not help, because the operator's tool lists the next page later.
So members wait for unchanged contents, and then compare the stores. Copying the missing entries back would race the deletion, and checkpoints do not.

## Late routes

A key with the cluster's ID would need a new layout, which 0.4 cannot read. An alternate key is needed only once a foreign object occupies the usual one, where 0.4 stopped anyway.
