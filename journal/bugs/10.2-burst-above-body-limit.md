# 10.2 Small writes fail with their batch under a new body limit

**Open.** Three members run on the development store at 20-80 ms, which then gets a body limit of 1 MiB. One member takes 24 puts of 200 KB and 24 of 100 bytes at once.

In 3 of 3 runs, 18 to 45 of them fail with `object store rejects the request as too large`, in two runs small ones too. The next bursts succeed.

Only a record of 512 KiB or more has a batch of its own. Others share up to 2 MiB until the member knows the limit, and a rejected batch cannot be divided. The member forgets the limit after a minute, so a later burst should fail again; that was not run.

A batch closes at half of its member's window, so the bug needs a window above about 1.6 MiB: that of a single member, or one that load has widened. In simulation, that burst failed no write on an idle cluster of three, and 47 of 48 on one member.

`TestConcurrentWritesBelowBodyLimitSucceed` in `internal/log` has the expected failure.
