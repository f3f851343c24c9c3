# 17.5 The chart's defaults do not suit a kubelet

Status: open. An independent model found it by reading. No pod was run, and no fix was tried.

| Problem | Cause | Workaround |
|---|---|---|
| The kubelet evicts all members at 10-15% of free disk, before NOSPACE | The reserve is 512 MiB and an eighth of the database | Set `dataVolume` to an `ephemeral` volume, or `--quota` well below the disk |
| The request of 20 GiB exceeds GKE Autopilot's limit, and fills a default EKS node | The data is on `emptyDir` | The same volume, and a lower request |
| Enabling autoscaling drops to one pod | The upgrade removes `replicas` | Enable it in the first install |
| Changing `store` to a restored prefix puts two clusters behind one Service | The update is rolling, as a move needs it | Install another release |

A reserve of 15% would waste space on every other disk, and an `ephemeral` volume needs a default storage class.

**Test.** The expected failure `TestDiskIsShortBeforeKubeletEvicts` in `internal/member` shows the first row.
