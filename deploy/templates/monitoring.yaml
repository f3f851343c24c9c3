{{- $name := include "tailrace.name" . }}
{{- if .Values.monitoring.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {{ include "tailrace.labels" (list . "member") | fromYaml | toJson }}
  podMetricsEndpoints:
    - port: metrics
      relabelings:
        # The alerts select this job.
        - {action: replace, targetLabel: job, replacement: tailrace}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "prometheus-alerts.yaml" | nindent 2 }}
{{- end }}
{{- if .Values.monitoring.dashboard }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}-dashboard
  labels: {grafana_dashboard: "1"}
data:
  tailrace.json: {{ .Files.Get "grafana-dashboard.json" | quote }}
{{- end }}
