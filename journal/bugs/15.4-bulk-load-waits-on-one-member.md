# 15.4 A bulk load waits on one member

Status: fixed. Found by the run of 0.4 at full size, once, and repeated in the model of admission.

**Symptom.** One member's writes waited 6 s at `heavy_writes`, and the others' 12-97 ms. Loaders missed a deadline of 10 s.

**Cause.** A client's share was divided equally between its members. A closed loop that uses the members in turn sends equally to all, so its calls in flight
collect at the member whose rate is slightly the lowest. That member then paces the others, which need no queue. Nothing moved the calls back, so the wait was up to seven times the mean.
That the run at full size had this cause is inferred from the same pattern; its gates' rates were not recorded.

**Fix.** Members report how long each heavy client waits, and divide its share in proportion ([bulk-load.md](../bulk-load.md)). The share's total is unchanged.

**Cost.** A second small message to each peer every 100 ms, from members with heavy writers. Release 0.4 ignores it, and while such a member has heavy writers, all divide equally as before.

**Tests.** `TestLoaderWaitsEquallyOnAllMembers` and `TestShareIsDividedEquallyUntilAllWritersReportWaits` in `internal/api/admission`.
