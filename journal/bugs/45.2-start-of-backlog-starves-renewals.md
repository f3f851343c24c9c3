# 45.2 The start of a backlog of thousands of puts costs its connection's leases

Status: fixed. Found by an independent model's check of the fix of [39.1](39.1-large-puts-starve-renewals.md). Release 0.4 has it too.

**Symptom.** A stock client with 300 leases of 5 s starts 3,000 puts of 10 KB on 20 Mbit/s, and loses 298. With 6,000 on 40 Mbit/s it loses 225.

**Cause.** Each waiting request still sent its first 2 KiB, which is 6 MB in one turn of grpc-go.

**Fix.** Beside a keep-alive stream, the narrow window halves until the incomplete requests can send at most 1 MiB, down to 128 bytes. No channel closed in those two cases and three others, one run each, and the slowest renewal took 1.6 s.

**Cost.** In such a backlog, smaller requests take a further round trip (720 ms instead of 390 in one check), and a Txn shows less of its head to the gate. Above 8,192 requests the bound grows again. [50.3](50.3-shared-link-starves-renewals.md) has since lowered it.

**Test.** `TestNarrowWindowShrinksWithTheBacklogBesideRenewals` in `internal/api/transport`.
