"""Runs the real program, through its public interface only, and compares its answers with DuckDB's.

with Cluster(tmp_path, workers=3) as cluster:
    result = cluster.query("SELECT 1 AS one", options={"task_bytes": 1000})
    assert_same_rows(duckdb.sql("SELECT 1"), result.rows)
    assert result.events.of("task_started")
"""

from .cluster import Cluster
from .events import Events
from .jobs import Job, Result, run_local
from .processes import REWEAVE, ROOT, Process, free_address, reweave, wait_for
from .reference import JOBS, Dataset, assert_same_rows, connect, job_files, read_delta, read_delta_from_s3
from .s3 import S3

__all__ = [
    "JOBS",
    "REWEAVE",
    "ROOT",
    "S3",
    "Cluster",
    "Dataset",
    "Events",
    "Job",
    "Process",
    "Result",
    "assert_same_rows",
    "connect",
    "free_address",
    "job_files",
    "read_delta",
    "read_delta_from_s3",
    "reweave",
    "run_local",
    "wait_for",
]
