# An active coordinator and a standby. They keep nothing on disk, and are a StatefulSet only for the stable names.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: reweave-coordinator
spec:
  replicas: 2
  serviceName: reweave-coordinator
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: reweave-coordinator }
  template:
    metadata:
      labels: { app: reweave-coordinator }
    spec:
      serviceAccountName: reweave
      enableServiceLinks: false
      nodeSelector: { reweave/pool: stable }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: reweave-coordinator }
      containers:
        - name: coordinator
          image: registry.example.com/reweave:0.2.0
          args: [coordinator, --listen=0.0.0.0:7420, --users=/secrets/users]
          envFrom:
            - configMapRef: { name: reweave }
            - secretRef: { name: reweave-s3, optional: true }
          env:
            - name: REWEAVE_WORKER_TOKEN
              valueFrom: { secretKeyRef: { name: reweave, key: worker-token } }
          ports:
            - containerPort: 7420
          # A standby is healthy too. Workers and clients find the active one themselves.
          readinessProbe:
            httpGet: { path: /health, port: 7420, scheme: HTTPS }
            timeoutSeconds: 5
          livenessProbe:
            httpGet: { path: /health, port: 7420, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          # Kubernetes kills the whole container when it runs out of memory, and not just a planner. So this covers all of the
          # coordinator's budgets at once, with three priorities in use. See docs/deploying.md.
          resources:
            requests: { cpu: "4", memory: 24Gi }
            limits: { memory: 24Gi }
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /secrets, readOnly: true }
      volumes:
        - name: secrets
          secret: { secretName: reweave }
---
apiVersion: v1
kind: Service
metadata:
  name: reweave-coordinator
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: reweave-coordinator }
  ports:
    - port: 7420
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: reweave-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: reweave-coordinator }
