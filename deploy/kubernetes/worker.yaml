# Workers, on spot nodes. Their number is not here, or each `kubectl apply` would reset it. Set it with `kubectl scale` at
# any time, also while jobs run, or let autoscaling.yaml do so.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: reweave-worker
spec:
  selector:
    matchLabels: { app: reweave-worker }
  template:
    metadata:
      labels: { app: reweave-worker }
    spec:
      serviceAccountName: reweave
      enableServiceLinks: false
      nodeSelector: { reweave/pool: spot }
      # Add the taint that your cloud puts on spot nodes.
      tolerations:
        - { key: reweave/pool, value: spot, effect: NoSchedule }
      # Clouds charge for bytes between zones, and every shuffle goes from all workers to all.
      affinity:
        podAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector:
                  matchLabels: { app: reweave-worker }
      # On SIGTERM a worker hands its outputs to its peers, for 120 s at the most. Scaling down and upgrades wait for that.
      # A reclaim may not: GKE gives a spot node's pods about 15 s, whatever they ask for, and the rest is then redone.
      terminationGracePeriodSeconds: 130
      containers:
        - name: worker
          image: registry.example.com/reweave:0.2.0
          args:
            - worker
            - --name=$(POD_NAME)
            - --listen=0.0.0.0:7421
            - --advertise=$(POD_IP):7421
            - --dir=/shuffle
            - --slots=4
            - --memory=14GiB
          envFrom:
            - configMapRef: { name: reweave }
            - secretRef: { name: reweave-s3, optional: true }
          env:
            - name: REWEAVE_WORKER_TOKEN
              valueFrom: { secretKeyRef: { name: reweave, key: worker-token } }
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
          ports:
            - containerPort: 7421
          # No liveness probe: the coordinator judges workers, and a restart would throw this one's outputs away.
          readinessProbe:
            tcpSocket: { port: 7421 }
          # Keep --slots and --memory in step with these.
          resources:
            requests: { cpu: "4", memory: 16Gi, ephemeral-storage: 100Gi }
            limits: { memory: 16Gi }
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /secrets, readOnly: true }
            - { name: shuffle, mountPath: /shuffle }
      volumes:
        - name: secrets
          secret:
            secretName: reweave
            items:
              - { key: tls.crt, path: tls.crt }
              - { key: tls.key, path: tls.key }
        - name: shuffle
          emptyDir: {}
