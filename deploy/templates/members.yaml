{{- $name := include "tailrace.name" . }}
{{- $labels := include "tailrace.labels" (list . "member") | fromYaml | toJson }}
{{- $host := ternary "[$(POD_IP)]" "$(POD_IP)" (eq .Values.ipFamily "IPv6") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ .Values.replicas }}
  {{- else }}
  {{- /* An upgrade that removed the field would reset it to 1. */}}
  {{- with lookup "apps/v1" "Deployment" .Release.Namespace $name }}
  replicas: {{ max .spec.replicas $.Values.replicas }}
  {{- end }}
  {{- end }}
  selector:
    matchLabels: {{ $labels }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  # A replacement is not ready until it has downloaded the data.
  progressDeadlineSeconds: 3600
  template:
    {{- include "tailrace.storePod" (list . "member") | nindent 4 }}
      topologySpreadConstraints:
        {{- range $key, $policy := dict "topology.kubernetes.io/zone" .Values.zoneSpread "kubernetes.io/hostname" "ScheduleAnyway" }}
        - topologyKey: {{ $key }}
          maxSkew: 1
          whenUnsatisfiable: {{ $policy }}
          labelSelector:
            matchLabels: {{ $labels }}
          matchLabelKeys: [pod-template-hash]
        {{- end }}
      containers:
        - name: tailrace
          {{- include "tailrace.containerSettings" . | nindent 10 }}
          args:
            - serve
            - {{ printf "--store=%s" .Values.store | quote }}
            - --data-dir=/data/member
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            # `kubectl port-forward` connects to the loopback address.
            - --listen-client-urls=https://{{ $host }}:2379,https://127.0.0.1:2379
            - --advertise-client-urls=https://{{ $host }}:2379
            - --listen-peer-urls=https://{{ $host }}:2380
            - --listen-metrics-urls=http://{{ $host }}:2381
            - --cert-file=/tls/tls.crt
            - --key-file=/tls/tls.key
            - --trusted-ca-file=/tls/ca.crt
            - --client-cert-auth
            - --log-format=json
            {{- if not .Values.dataVolume }}
            # The kubelet evicts pods with an emptyDir below that.
            - --min-free-disk-percent=10
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            {{- include "tailrace.zoneVariable" . | nindent 12 }}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: metrics, containerPort: 2381}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          # /livez also passes during a restore and a store outage, which a restart cannot shorten.
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 5
          lifecycle:
            # The Service needs time to stop sending new connections.
            preStop: {sleep: {seconds: 5}}
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {{ merge (dict "name" "data") (.Values.dataVolume | default (dict "emptyDir" dict)) | toJson }}
        - {name: tls, secret: {secretName: {{ quote .Values.tls.secretName }}}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{ $labels }}
  ports:
    - {name: client, port: 2379}
---
# No member is ready in an outage of the store, but each still answers stale reads.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-stale
  labels: {{ $labels }}
spec:
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: client, port: 2379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: {{ .Values.maxUnavailable }}
  selector:
    matchLabels: {{ $labels }}
{{- if .Values.serviceAccount.create }}
---
{{ include "tailrace.serviceAccount" (list . dict) }}
{{- end }}
{{- if .Values.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ .Values.replicas }}
  maxReplicas: {{ .Values.autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ .Values.autoscaling.cpuPercent }}}}
  behavior:
    # A restore takes CPU time, which must not start further ones.
    scaleUp:
      stabilizationWindowSeconds: 120
      policies: [{type: Pods, value: 3, periodSeconds: 300}]
    scaleDown:
      stabilizationWindowSeconds: 1800
      policies: [{type: Pods, value: 1, periodSeconds: 300}]
{{- end }}
