# Scales the workers to the jobs. It needs KEDA (keda.sh), and a Prometheus that scrapes the coordinators' /metrics.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: reweave-worker
spec:
  scaleTargetRef: { name: reweave-worker }
  # Enough for small queries to be answered at once.
  minReplicaCount: 2
  # A large job could use thousands of slots, so this is the budget.
  maxReplicaCount: 150
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        # The gauge falls at the end of each stage. Workers that left then would have to hand over their outputs.
        scaleDown: { stabilizationWindowSeconds: 300 }
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus.monitoring:9090
        # A standby says 0. A job that is over within 30 s would be gone before a new node came.
        query: max(min_over_time(reweave_slots_wanted[30s]))
        # The --slots of one worker.
        threshold: "4"
