# What coordinators and workers have in common. docs/deploying.md says how to make the secret `reweave`.
apiVersion: v1
kind: ConfigMap
metadata:
  name: reweave
data:
  # Put your own buckets here. Keep the state outside the allowed prefixes.
  REWEAVE_STATE: s3://example-reweave/state
  REWEAVE_ALLOW_READ: s3://example-input/
  REWEAVE_ALLOW_WRITE: s3://example-output/
  AWS_REGION: us-east-1
  # With autoscaling.yaml, give the slots of its largest fleet here, such as "600".
  REWEAVE_PLAN_FOR_SLOTS: "1"

  REWEAVE_COORDINATOR: reweave-coordinator-0.reweave-coordinator:7420,reweave-coordinator-1.reweave-coordinator:7420
  REWEAVE_TLS_CERT: /secrets/tls.crt
  REWEAVE_TLS_KEY: /secrets/tls.key
  REWEAVE_TLS_NAME: reweave
  REWEAVE_LOG_JSON: "true"
---
# It needs the buckets, and nothing of Kubernetes.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: reweave
automountServiceAccountToken: false
