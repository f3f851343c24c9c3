# 12.10 One slow member ends the mirror

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** One member with a bad link to the tail and 800 ms to `--store` ended the mirror against four healthy ones.

**Cause.** A report counted if it was at most 2 s older than the proposer's own, which arrived last.

**Fix.** A proposer lists the reports before its request, and counts those that are new or changed afterwards. That adds one listing to a failover.

**Tests.** `TestSlowMemberCannotEndMirror` and `TestReportsOfRelease04Count` in `internal/log/logstore/mirror`. Cases `mirror/slow-member-*`.
