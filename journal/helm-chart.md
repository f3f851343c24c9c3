# The Helm chart and the image

There was one manifest with placeholders, and a Dockerfile that had never been built.

| Question | Options | Choice |
|---|---|---|
| Workload | A StatefulSet keeps disks across restarts, but gives members an identity and an order that they do not need, and ties a pod to its volume's zone. | A Deployment. `dataVolume` can select a generic ephemeral volume. |
| Where the chart lives | A chart can read only its own files, so `deploy/helm/` would need copies of the alerts and the dashboard, or symbolic links, for which Helm warns at each run. | `deploy/` is the chart |
| When `init` runs | A plain Job under `.Release.IsInstall` runs again in a rollback to revision 1. A post-install hook deadlocks with `--wait`, because members are not ready before it. | A pre-install hook, with a temporary service account of the final name for workload identity |
| How it is opted into | With a boolean, tools that render the chart themselves take each run for an install, and a later typing error in `store` would become an empty cluster. | `init.store` must repeat `store` |
| The proxy | It listens only on loopback and Unix sockets. A socket on a host path needs a root-owned directory. | A DaemonSet on the host's network, and its container as a named template for sidecars |
| The image | `crane append` cannot set the entry point without a registry. `go-containerregistry` or `ko` as a dependency is far larger than the job. | The OCI layout from `tar` and `sha256sum`, in 50 lines. The test reads it with skopeo and umoci, and runs both binaries in its root. |

The test installs, upgrades and rolls back the chart with Helm on a real kube-apiserver, which stores its objects in Tailrace. It acts as the kubelet for the job, three members and a proxy.
It cannot show scheduling, real probes, a cloud's identity webhook or the schemas of the Prometheus operator.
