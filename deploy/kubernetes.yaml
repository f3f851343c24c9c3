# Before you apply this: run `tailrace init`, set the image, bucket and region, give the service
# account access to the bucket, and create the secret tailrace-tls (tls.crt, tls.key, ca.crt).
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tailrace
automountServiceAccountToken: false
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tailrace
spec:
  replicas: 3
  selector:
    matchLabels: {app: tailrace}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  template:
    metadata:
      labels: {app: tailrace}
    spec:
      serviceAccountName: tailrace
      # Variables for the Service below would share the prefix of Tailrace's own.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tailrace}
          matchLabelKeys: [pod-template-hash]
      containers:
        - name: tailrace
          image: tailrace:VERSION
          args:
            - serve
            - --store=s3://BUCKET/PREFIX
            - --data-dir=/data
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            # An IPv6 address needs brackets: https://[$(POD_IP)]:2379.
            - --listen-client-urls=https://$(POD_IP):2379
            - --listen-peer-urls=https://$(POD_IP):2380
            - --listen-metrics-urls=http://$(POD_IP):2381
            - --cert-file=/tls/tls.crt
            - --key-file=/tls/tls.key
            - --trusted-ca-file=/tls/ca.crt
            - --client-cert-auth
            - --log-format=json
          env:
            - {name: AWS_REGION, value: us-east-1}
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # Set by the PodTopologyLabels admission plugin. Without it the zone is empty, which affects only the choice of racers.
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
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
          resources:
            requests: {cpu: "2", memory: 8Gi, ephemeral-storage: 20Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {name: data, emptyDir: {}}
        - {name: tls, secret: {secretName: tailrace-tls}}
---
apiVersion: v1
kind: Service
metadata:
  name: tailrace
spec:
  selector: {app: tailrace}
  ports:
    - {name: client, port: 2379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tailrace
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tailrace}
