# 17.3 An outage of the store empties the chart's Service

Status: fixed. Found by an independent model's check of 0.4. No pod was run.

**Cause.** The readiness probe needs the store, so no client could connect for stale reads.

**Fix.** A second Service, `NAME-stale`, publishes unready pods too. A weaker probe would send ordinary clients to a member that alone is cut off.

**Cost.** The certificate needs the second name, and that Service also has members that are starting.

**Tests.** `TestChartInstallsAndItsContainersServe` in `tests/clients`. Case `clouds/chart-outage-empties-service`.
