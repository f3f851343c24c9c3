# 15.4 A bulk load waits on one member

Status: fixed. Found by the run of 0.4 at full size, and repeated on seven VMs and in the model of admission.

**Symptom.** One member's writes waited 6 s at `heavy_writes`, and the others' 12-97 ms. Loaders missed a deadline of 10 s.

**Causes.** There are two, one at each gate.

At `heavy_writes`, a client's share was divided equally between its members. A closed loop that uses the members in turn sends equally to all, so its calls in flight
collect at the member whose rate is slightly the lowest. That member then paces the others, which need no queue. Nothing moved the calls back, so the wait was up to seven times the mean.
That the run at full size had this cause is inferred from the same pattern; its gates' rates were not recorded.

Without light callers that gate was open, and the gate `apply` held back only the writes of the member whose apply was late, although all members' writes made it so.
On the VMs, one member held 253 of 384 transactions for 1.5 s and the others for 8 ms. Two slower ones refused writes, and fell 38 s behind.

**Fix.** Members report how long each heavy client waits, and divide its share in proportion ([bulk-load.md](../bulk-load.md)). The share's total is unchanged.
They also report the delay of their apply. Once that is uneven, `heavy_writes` holds the writers that use the slowest member to its pace, on all members.

**Cost.** A second small message to each peer every 100 ms, from members with heavy writers. Release 0.4 ignores it, and while such a member has heavy writers, all divide equally as before.
A load runs at the pace of its slowest member, unless that falls 2 s behind. On VMs whose hosts withheld CPU time, the last acknowledgement of 20 GB came later than when such members were left behind: [bulk-load.md](../bulk-load.md#at-full-size).
Beside a saturating load without light callers, renewals wait about 200 ms for apply, and at most 600 ms for long, instead of 25-100 ms.

**Tests.** `TestLoaderWaitsEquallyOnAllMembers`, `TestBulkLoadFollowsSlowestApplyAndWaitsEquallyOnAllMembers`, `TestBulkLoadRecoversFromPausesOfOneMember` and `TestShareIsDividedEquallyUntilAllWritersReportWaits` in `internal/api/admission`.
