# 17.5 The chart's defaults do not suit a kubelet

Status: mostly fixed. An independent model found it by reading. No pod was run.

| Problem | Cause | State |
|---|---|---|
| The kubelet evicts all members at 10% of free disk, before NOSPACE | The reserve is 512 MiB and an eighth of the database | Fixed: with an `emptyDir`, the chart passes `--min-free-disk-percent=10` |
| The request of 20 GiB exceeds GKE Autopilot's limit, and fills a default EKS node | | Fixed: 10 GiB |
| Enabling autoscaling drops to one pod | The upgrade removed `replicas` | Fixed for Helm, which looks up the present count. A tool that only renders the chart cannot, and omits the field. |
| Changing `store` to a restored prefix puts two clusters behind one Service | The update is rolling, as a move needs it | A stated limit: the chart cannot tell a restore from a move. Install another release. |

A reserve of 10% for every disk would waste space outside Kubernetes, and an `ephemeral` volume needs a default storage class.
15%, the kubelet's threshold for images, was rejected: it collects unused images only at that level, so healthy nodes would raise the alarm.
A selector that names the store would separate the two clusters, but would empty the Service at each move.

**Tests.** `TestAlarmPrecedesEvictionThreshold` in `tests/resources` replaces the expected failure, which compared the default reserve with 10%. `TestChartInstallsAndItsContainersServe` in `tests/clients`.
