{{- if .Values.proxy.enabled }}
{{- $labels := include "tailrace.labels" (list . "proxy") | fromYaml | toJson }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ include "tailrace.name" . }}-proxy
  labels: {{ $labels }}
spec:
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "tailrace.podSettings" . | nindent 6 }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {{ toJson .Values.proxy.nodeSelector }}
      tolerations: {{ toJson .Values.proxy.tolerations }}
      containers:
        - {{ include "tailrace.proxyContainer" . | indent 10 | trim }}
          readinessProbe:
            httpGet: {host: 127.0.0.1, path: /readyz, port: {{ .Values.proxy.port }}}
            timeoutSeconds: 6
          livenessProbe:
            httpGet: {host: 127.0.0.1, path: /livez, port: {{ .Values.proxy.port }}}
            timeoutSeconds: 5
      volumes:
        - name: tailrace-proxy-tls
          secret: {secretName: {{ required "proxy.enabled needs proxy.tlsSecretName" .Values.proxy.tlsSecretName | quote }}}
{{- end }}
