{{- if and .Values.init.store .Release.IsInstall }}
{{- /* Tools that render the chart themselves take every run for an install. */}}
{{- if ne .Values.init.store .Values.store }}
{{- fail (printf "init.store is %q, but store is %q: correct one, or clear init.store if the cluster exists" .Values.init.store .Values.store) }}
{{- end }}
{{- if .Values.serviceAccount.create }}
# The job precedes the release's own account, and workload identity needs its name.
{{ include "tailrace.serviceAccount" (list . (dict "helm.sh/hook" "pre-install" "helm.sh/hook-weight" "-1" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded")) }}
---
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "tailrace.name" . }}-init
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  # Workload identity can fail in a pod's first seconds.
  backoffLimit: 3
  template:
    {{- include "tailrace.storePod" (list . "init") | nindent 4 }}
      restartPolicy: Never
      containers:
        - name: init
          {{- include "tailrace.containerSettings" . | nindent 10 }}
          args: {{ concat (list "init" "--allow-existing" (printf "--store=%s" .Values.store) (printf "--cluster-name=%s" .Values.clusterName)) .Values.init.extraArgs | toJson }}
          env: {{ toJson .Values.env }}
          envFrom: {{ toJson .Values.envFrom }}
{{- end }}
