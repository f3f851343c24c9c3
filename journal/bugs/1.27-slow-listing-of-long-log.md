# 1.27 With a long log, a short pause of versitygw stops the cluster for minutes

Status: open

## Found by

An independent tester (a model) of the core.

## How it showed

With 975,000 files under `log/` and seven members, the first put came 148 s after a pause of 4 s. MinIO took 4-8 s with 3.9 million.

## Cause

These stores read the whole directory for each LIST, which took 9 s on versitygw. After 3 s without the tail, every member must list the log, and repeats each attempt that times out.

## Fix

None. Letting an attempt finish beside its retries was tried: no put succeeded within 150 s, probably because the attempts of all members share the store's CPU.
GETs cannot replace the listing, because a deleted range of entries can have any length. A fix needs subdirectories in the log, which is another format.
`docs/stores.md` prescribes a short recovery window on these stores.

## Cost

None.

## Test

`TestSlowListingVerifiesTailAtItsFirstAnswer` in `internal/log` has the expected failure.
