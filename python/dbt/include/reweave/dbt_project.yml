name: dbt_reweave
config-version: 2
macro-paths: [macros]
