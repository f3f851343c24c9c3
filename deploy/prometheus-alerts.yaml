# Example rules for a scrape job named "tailrace" that covers one cluster.
groups:
  - name: tailrace
    rules:
      - alert: TailraceUnavailable
        expr: absent(tailrace_ready{job="tailrace"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No member serves clients.}
      - alert: TailraceMemberNotReady
        expr: up{job="tailrace"} == 0 or tailrace_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, or has been starting or restoring for 15 minutes."}
      - alert: TailraceStoreUnreachable
        expr: tailrace_store_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot reach the object store, so its writes and default reads fail."}
      - alert: TailraceLogNotMirrored
        expr: max(tailrace_log_stores_degraded{job="tailrace"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: New log entries do not go to all log stores. The loss of the remaining one loses writes.}
      - alert: TailraceStoreErrors
        expr: |
          sum(rate(tailrace_store_request_duration_seconds_count{outcome=~"error|throttled"}[5m]))
            / sum(rate(tailrace_store_request_duration_seconds_count[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations: {summary: More than 2% of store requests fail or are throttled.}
      - alert: TailraceSlowWrites
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(grpc_server_handling_seconds_bucket{job="tailrace", grpc_method=~"Put|Txn|DeleteRange"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Write p99 is above 250 ms.}
      - alert: TailraceRequestsFail
        expr: |
          sum(rate(grpc_server_handled_total{job="tailrace", grpc_type="unary", grpc_code=~"Unavailable|ResourceExhausted|DeadlineExceeded"}[5m])
            unless grpc_server_handled_total{job="tailrace", grpc_method=~"Lock|Campaign", grpc_code="DeadlineExceeded"})
            / sum(rate(grpc_server_handled_total{job="tailrace", grpc_type="unary"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: More than 1% of calls time out or are refused.}
      - alert: TailraceApplyLags
        expr: tailrace_log_committed_position - tailrace_log_applied_position > 100 and tailrace_ready == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} applies too slowly and refuses writes. Check its CPU and disk."}
      - alert: TailracePeersUnreachable
        expr: tailrace_log_group_members < tailrace_live_members
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not hear every member, which costs latency and the defence against a store that overwrites. See tailrace status."}
      - alert: TailraceCheckpointsStalled
        expr: max(tailrace_log_applied_position - tailrace_checkpoint_position) > 200000
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The newest checkpoint is far behind, so the log grows and restores are slow."}
      - alert: TailraceCheckpointDamaged
        expr: max(tailrace_checkpoint_damaged) == 1
        labels: {severity: warning}
        annotations: {summary: "A checkpoint is damaged and is being replaced. Check the bucket's lifecycle rules."}
      - alert: TailraceUnsafeLifecycleRule
        expr: max(tailrace_bucket_lifecycle_unsafe) == 1
        labels: {severity: critical}
        annotations: {summary: "A lifecycle rule of the bucket will destroy the cluster's objects. Exclude the prefix from it."}
      - alert: TailraceMemberRestored
        expr: increase(tailrace_restores_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} discarded its local state. Its log has the reason."}
      - alert: TailraceQuotaNearlyUsed
        expr: max(tailrace_used_bytes / tailrace_quota_bytes) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations: {summary: More than 80% of the quota is used.}
      - alert: TailraceAlarmActive
        expr: max(tailrace_alarms) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: An alarm refuses writes. `etcdctl alarm list` names it.}
      - alert: TailraceDiskNearlyFull
        expr: tailrace_disk_available_bytes < 0.5 * tailrace_disk_used_bytes
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less free space than half its database."}
      - alert: TailraceCertificateExpires
        expr: tailrace_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: {severity: warning}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires within 14 days."}
      - alert: TailraceUpgradeUnfinished
        expr: max(tailrace_feature_version) < max(tailrace_max_feature_version)
        for: 24h
        labels: {severity: warning}
        annotations: {summary: "The cluster still has feature version {{ $value }}, and lacks the fixes of the newest. Raise it with tailrace settings."}
