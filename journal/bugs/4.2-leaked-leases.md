# 4.2 Leaked leases put all members in a crash loop

Status: fixed

## Found by

An independent tester (a model) of access and memory limits.

## How it showed

800,000 leases in 256 MiB, or 3.3 million in 1 GiB, got every member killed, and again at each start.

## Cause

Every member holds each lease and its timer in memory. Only the quota counted them, at 64 bytes.

## Fix

The proposer refuses a grant at the limit of the smallest live member, which the member records state. Apply cannot decide that, because it must not depend on flags. An eighth is left to short TTLs, so sessions go on beside a leak.

A member that cannot hold the existing leases does not load them, and exits with the memory that it needs. With 851,999 leases that release 0.2 had granted, a member in 256 MiB did so with its database and after a wipe. In 1 GiB it served them all.

The first threshold, 599,000 leases in 256 MiB, left no room for a replay. The test of a bucket of 0.2 failed once for that reason. In four starts each, the member was killed once
with 560,000 leases and twice with 595,000, but not with 420,000, 470,000 or 520,000. The threshold now reserves 48 MiB, which gives 487,000. Larger members were not measured.

## Cost

A grant fails from 559,104 long leases in 1 GiB, and from 3.2 million in 8 GiB. One small member lowers the limit of all.

## Test

`TestLeakedLeasesStopAtTheLimitOfTheMemory` in `tests/resources`, `TestLeaseLimitIsThatOfTheSmallestLiveMember` in `internal/member`, and `TestExcessOfLeasesIsReportedAndNotLoaded` in `internal/state`.
`TestLeakedLeasesOfRelease02AreServedInTheMemoryThatTheMemberNames` recovers a bucket of release 0.2.

## Independent check

An independent tester (a model) of the fix found a regression: at the limit, the retry of an applied grant was refused. Before a member refuses a command with a request ID for its memory or disk, it now waits for a barrier and looks up the ID, and passes a retry on to apply. `TestLeakedLeasesStopAtTheLimitOfTheMemory` shows it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The changed test is stricter.
