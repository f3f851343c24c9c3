# 13.3 The proxy's window of renewals loses leases

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** One client renewed 6,000 leases through the proxy, on a store at 300-400 ms. Nearly all expired; directly, none did.

**Cause.** The proxy read at most 1,024 unanswered requests of a stream. That is about 1,500 renewals a second on such a store, and `clientv3`
repeats each unanswered one every 500 ms. The member saw a stream that it had read completely, so it gave no failover period.

| Option | Result |
|---|---|
| A larger constant | Rejected: it must stay above the member's limits, and is wrong again when those change |
| Merge repeats in the proxy | Rejected: a second copy of the member's rule that an answer needs a command proposed after its request |
| **Stop reading only while the member does** | The member's limits and flow control bound the memory, and it sees every queue |

**Test.** `TestRenewalsWaitOnlyWhileTheMemberDoesNotRead` in `internal/proxy`. Case `connectors/proxy-window-loses-leases`.
