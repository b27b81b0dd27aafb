# What `dbt init` asks.
fixed:
  type: reweave
prompts:
  coordinator:
    hint: host:port
    default: 127.0.0.1:7420
  schema:
    hint: where dbt builds its models
  threads:
    type: int
    default: 8
