# 1.27 With a long log, a short pause of versitygw stops the cluster for minutes

Status: partly fixed; three attempts to end the concurrent listings failed, and the wait for one listing cannot be removed in this log format

## Found by

An independent tester (a model) of the core.

## How it showed

With 975,000 files under `log/` and seven members, the first put came 148 s after a pause of 4 s. MinIO took 4-8 s with 3.9 million.

## Cause

These stores read the whole directory for each LIST, which took 9 s on versitygw. After 3 s without the tail, every member must list the log, and repeats each attempt that times out.

## Fix

A survey abandons no listing. While the store answers GETs, it has at most two in flight, and sends another only after 100 µs for each committed entry, up to 30 s. That delay then doubles.
No survey starts while the store has been silent for a second, because it would be too old at the end of the outage.

With seven members, 975,000 files and versitygw on two threads, one LIST took 2.1-2.5 s. The first put after a pause of 4 s came after 25 and 30 s, against 50 and 88 s before. On a busier machine, with LISTs of 2.9 and 3.5 s, it came after 17 and 39 s.
The files were not entries, so the measured build added their number to its position.

Each member still lists the log twice. A narrower `prefix` saves nothing, because versitygw reads the directory first.
An earlier attempt that let every retry run got no put within 150 s. GETs cannot replace the listing, because a deleted range can have any length.
So one listing remains, and only subdirectories in the log could shorten it, which is another format. MinIO was not measured again.

A further attempt delayed the survey of all members but the group's lowest ID by 5 s, so that they were served through that member's claims. Seven simulated members, a store with two threads and listings of 2.3 s, three seeds:
reads after an outage of 4 s took 2.5-2.7 s instead of 14 s. If that member stayed cut off from the store, they took 17 s instead of 12 s. It was not kept: the delay can only follow the log position,
so an old cluster on a store with fast listings would pay it too. It was not run on versitygw.

A third attempt let the running members of a core survey one after another from position 250,000. Each waited for lower IDs, and while a peer announced its survey; the first one's claims served the others.
On versitygw, all seven members then answered a put 3.3 s after the pause instead of 20.8 s (one run, with the threshold at 0).
An independent tester (a model) of the fix grew a real log to position 251,750 on a store with fast listings. If members with low IDs stayed cut off, slow or without listings after an outage, every healthy member served nothing for 4-23 s, against 0.4-0.7 s before.
It was undone, because it made every old cluster depend on its worst member, for the sake of two stores that have a workaround.

A running member could instead GET every position that the log can have reached since it last saw the tail. That was not built: after an outage of 4 s it takes about 1,800 GETs for each member,
far above the budget for GETs, and the bound holds only if all members have the same `--put-budget`.
The sound part of that bound is that no member claims over 64 positions above its committed prefix, so the log grows by at most the successful PUTs plus 64. Nothing bounds those PUTs: faults allow 1.4 times the budget,
each member has its own flag, which no record carries, and clones have sent over twice the budget ([8.7](8.7-simulation-seeds.md)). A bound that is too low would let a member take a deleted range for the tail, which is what the listing prevents.
So it needs a rate that the cluster's identity fixes and that claims enforce. Seven members would also send their 12,600 GETs just as the store returns, which takes over 2 s at S3's limit.

## Cost

If both listings of a long log are lost while GETs succeed, the survey takes 30 s.

## Test

`TestSlowListingVerifiesTailAtItsFirstAnswer` and `TestSurveyRepeatsListingOnlyIfItMayBeLost` in `internal/log`. `TestCallsAfterOutageNeedNoListing` is expected to fail.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- After a stall, one lost request of a survey stopped a member for 6-11 s; with 206eef3 it takes 2 s, as in 0.2. The original case on versitygw was not run.
- With seven members on versitygw, the first put after a pause took 2 s with 300,000 files (3.5-5 s before), and 16-44 s with 900,000 (30-46 s before). The files were not entries, so the delay that grows with the log's length was not exercised.
- On unchanged binaries at position 251,750, outages with killed, paused or cut-off peers lost no lease and gave no wrong answer, and links to members of 0.2 and 0.1.2 stayed up. The fix has a regression: if members with low IDs stay slow or cut off from the store, the healthy ones serve nothing for up to 23 s, against at most 1.6 s for reads before; versitygw was not run.
