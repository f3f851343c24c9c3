# 3.21 A burst of renewals outruns the CPU

Status: reduced. On two saturated cores, three runs closed 0, 97 and 2,384 of 250,000 channels, against 2,553-7,341 before grants were paced.

[Bursts of renewals](../renewal-bursts.md) has the causes, every attempt and the next steps. `BenchmarkOutage` in `tests/leases` shows it.
