# 17.4 The chart's init job fails at a second sync, or at one failed token request

Status: fixed. Found by an independent model's check of 0.4. No pod was run.

**Cause.** A tool that renders each sync as an install runs `init` again. The job had one attempt, and `init` one request for a token.

**Fix.** The job passes `init --allow-existing`, which accepts a cluster that was created with the same name. It has four attempts. On Google Cloud, the first token request is also repeated for 10 s after status 429 or 5xx.

**Limit.** While `init.store` is set, such a tool recreates a deleted cluster, and replaces the hook's service account at each sync.

**Tests.** `TestInitAllowsOnlyExistingClusterOfSameName`, `TestChartInstallsAndItsContainersServe` and `TestOnlyTransientFailuresOfFirstTokenAreRetried`. Cases `reports/chart-second-sync` and `clouds/late-token-fails-init`.
