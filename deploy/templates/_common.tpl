{{- define "tailrace.name" -}}
{{ ternary .Release.Name (printf "%s-tailrace" .Release.Name) (contains "tailrace" .Release.Name) | trunc 52 | trimSuffix "-" }}
{{- end }}

{{/* Takes the root context and a component. */}}
{{- define "tailrace.labels" -}}
app.kubernetes.io/name: tailrace
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "tailrace.serviceAccountName" -}}
{{ .Values.serviceAccount.name | default (include "tailrace.name" .) }}
{{- end }}

{{/* Takes the root context and further annotations. */}}
{{- define "tailrace.serviceAccount" -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "tailrace.serviceAccountName" (first .) }}
  annotations: {{ merge (last .) (first .).Values.serviceAccount.annotations | toJson }}
automountServiceAccountToken: false
{{- end }}

{{- define "tailrace.podSettings" -}}
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
automountServiceAccountToken: false
# The variables of a Service named tailrace would share the prefix of the flags' own.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* Takes the root context and a component. Its pods reach the store. */}}
{{- define "tailrace.storePod" -}}
{{- $ := first . -}}
metadata:
  labels: {{ merge (include "tailrace.labels" . | fromYaml) $.Values.podLabels | toJson }}
  annotations: {{ toJson $.Values.podAnnotations }}
spec:
  {{- include "tailrace.podSettings" $ | nindent 2 }}
  serviceAccountName: {{ include "tailrace.serviceAccountName" $ }}
  nodeSelector: {{ toJson $.Values.nodeSelector }}
  tolerations: {{ toJson $.Values.tolerations }}
{{- end }}

{{- define "tailrace.containerSettings" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The PodTopologyLabels admission plugin sets the label. Without it the zone is empty, and traffic crosses zones more often. */}}
{{- define "tailrace.zoneVariable" -}}
- name: POD_ZONE
  valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
{{- end }}

{{/* Its pod needs the volume tailrace-proxy-tls. */}}
{{- define "tailrace.proxyContainer" -}}
{{- $proxy := .Values.proxy -}}
name: proxy
{{ include "tailrace.containerSettings" . }}
command: [/tailrace-proxy]
args:
  - --endpoints=https://{{ include "tailrace.name" . }}.{{ .Release.Namespace }}.svc:2379
  - --listen-client-urls=http://127.0.0.1:{{ $proxy.port }}
  {{- with $proxy.staleReadPort }}
  - --listen-stale-read-urls=http://127.0.0.1:{{ . }}
  {{- end }}
  - {{ printf "--cluster-name=%s" .Values.clusterName | quote }}
  - --zone=$(POD_ZONE)
  - --cacert=/tls/ca.crt
  - --cert=/tls/tls.crt
  - --key=/tls/tls.key
  - --share-certificate={{ $proxy.shareCertificate }}
  - --log-format=json
  {{- range $proxy.extraArgs }}
  - {{ quote . }}
  {{- end }}
env:
  {{- include "tailrace.zoneVariable" . | nindent 2 }}
resources: {{ toJson $proxy.resources }}
volumeMounts:
  - {name: tailrace-proxy-tls, mountPath: /tls, readOnly: true}
{{- end }}
