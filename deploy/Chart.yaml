apiVersion: v2
name: tailrace
description: A replicated key-value store with the etcd v3 API, whose state is in object storage
version: 0.5.0
appVersion: v0.5.0
# The preStop action `sleep` needs it.
kubeVersion: ">=1.30.0-0"
