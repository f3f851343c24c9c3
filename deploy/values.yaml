# The cluster's prefix: s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://ACCOUNT/CONTAINER/PREFIX. Required.
store: ""
# The name that `init` gives the cluster, and that the proxy requires.
clusterName: ""

init:
  # Repeat `store` here to create the cluster in the first install. Upgrades and rollbacks never create one.
  store: ""
  # Further flags of `tailrace init`, such as --auto-compaction=false.
  extraArgs: []

image:
  # Required. `scripts/release` builds the image.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

tls:
  # A Secret with tls.crt and tls.key for the names of both Services, and ca.crt, which verifies the clients. Required.
  secretName: ""

# For workload identity, annotate the account with its role, and on Azure add the pod label azure.workload.identity/use: "true".
serviceAccount:
  # The default is the name of the Deployment.
  name: ""
  create: true
  annotations: {}
# These apply to the members and to the init job.
podLabels: {}
podAnnotations: {}
# Such as AWS_REGION or TAILRACE_S3_ENDPOINT, in the form of a container's.
env: []
envFrom: []
nodeSelector: {}
tolerations: []

replicas: 3
# Further flags of `tailrace serve`.
extraArgs: []
# IPv4 or IPv6: that of the pods' first address.
ipFamily: IPv4
# A member fits itself to its memory limit.
resources:
  requests: {cpu: "2", memory: 8Gi, ephemeral-storage: 10Gi}
  limits: {memory: 8Gi}
# The source of the data directory's volume, such as `ephemeral`. The default is an emptyDir.
dataVolume: {}
# ScheduleAnyway lets the other zones replace the members of one that has failed.
zoneSpread: ScheduleAnyway
maxUnavailable: 1

service:
  type: ClusterIP
  annotations: {}

# More members serve more connections, reads and watches, but no more writes.
autoscaling:
  enabled: false
  maxReplicas: 9
  cpuPercent: 60

# One proxy on the loopback address of each node, for its processes and its pods with hostNetwork.
# A parent chart can give other pods the same container as a sidecar: include "tailrace.proxyContainer".
proxy:
  enabled: false
  port: 2379
  # A port that serves only stale reads, or 0.
  staleReadPort: 0
  # A Secret with the proxy's tls.crt and tls.key, and ca.crt, which verifies the members.
  tlsSecretName: ""
  # Serves callers while authentication is disabled, which gives all of them full access.
  shareCertificate: false
  extraArgs: []
  resources:
    requests: {cpu: 100m, memory: 64Mi}
  nodeSelector: {}
  tolerations: []

monitoring:
  # A PodMonitor and a PrometheusRule. They need the Prometheus operator.
  enabled: false
  # The labels by which Prometheus selects them.
  labels: {}
  # A ConfigMap for Grafana's dashboard sidecar.
  dashboard: false
