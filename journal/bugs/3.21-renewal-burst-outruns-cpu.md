# 3.21 A burst of renewals outruns the CPU

Status: mostly fixed. On two saturated cores, one run in five still closed 180 of 250,000 channels after the outage.

[Bursts of renewals](../renewal-bursts.md) has the causes, every attempt and the next steps. `BenchmarkOutage` in `tests/leases` shows it.
