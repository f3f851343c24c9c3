# 3.21 A burst of renewals outruns the CPU

Status: partly fixed. Release 0.2 passes the case that still fails.

[Bursts of renewals](../renewal-bursts.md) has the causes, every attempt and the next steps. `BenchmarkOutage` in `tests/leases` shows it.
