"""Times one dbt project on Reweave and on DuckDB, alternately, and compares their answers.

    python benchmarks/dbt_project.py FOLDER --orders 1000

Run it in an environment that has `reweave-engine[dbt]` and `dbt-duckdb`. FOLDER must be new.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

import duckdb
import reweave

PROGRAMS = Path(sys.executable).parent
SHOPS = 10
# Each shop has these models, in which @ is its number. A tenth of the orders are one customer's.
MODELS = {
    "raw": """{{ config(materialized='table') }}
        select n as id, case when n % 10 = 0 then 0 else n * 7919 % 2000 end as customer,
            n * 30 // {{ var('orders') }} as day, (n * 104729 + @) % 9000 as cents
        from range({{ var('orders') }}) t (n)""",
    "staged": "select *, cents >= 4500 as is_large from {{ ref('raw_@') }} where cents > 0",
    "orders": """{{ config(materialized='incremental', incremental_strategy='merge', unique_key='id') }}
        select o.*, city from {{ ref('staged_@') }} o join {{ ref('customers') }} using (customer)
        {% if is_incremental() %} where day >= (select max(day) from {{ this }}) {% endif %}""",
    "daily": """{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='day') }}
        select day, city, sum(cents)::bigint as cents, count(distinct customer) as buyers from {{ ref('orders_@') }}
        {% if is_incremental() %} where day >= (select max(day) from {{ this }}) {% endif %} group by 1, 2""",
    "ranked": """{{ config(materialized='table') }}
        select *, rank() over (partition by day order by cents desc) as place from {{ ref('daily_@') }}""",
}


def write_project(folder: Path, orders: int, address: str, threads: int) -> None:
    # Under `taskset`, DuckDB would start a thread for each of the machine's cores.
    cores = {"threads": len(os.sched_getaffinity(0))}
    outputs = {
        "reweave": {"type": "reweave", "coordinator": address, "schema": "shops", "threads": threads},
        "duckdb": {"type": "duckdb", "path": "duck.db", "schema": "shops", "threads": threads, "config_options": cores},
    }
    key = [{"name": "id", "data_tests": ["unique", "not_null"]}]
    files = {
        "dbt_project.yml": json.dumps({"name": "shops", "profile": "shops", "vars": {"orders": orders}}),
        "profiles.yml": json.dumps({"shops": {"target": "reweave", "outputs": outputs}}),
        "seeds/customers.csv": "customer,city\n" + "".join(f"{n},city {n % 50}\n" for n in range(2000)),
        "models/tests.yml": json.dumps({"models": [{"name": f"orders_{n}", "columns": key} for n in range(SHOPS)]}),
    }
    files |= {f"models/{name}_{n}.sql": sql.replace("@", str(n)) for name, sql in MODELS.items() for n in range(SHOPS)}
    for name, text in files.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(text)


def build_s(folder: Path, target: str, flags: list[str]) -> float:
    command = [str(PROGRAMS / "dbt"), "build", "--quiet", f"--target={target}", f"--target-path={target}", *flags]
    began = time.perf_counter()
    subprocess.run(command, cwd=folder, env=os.environ | {"DO_NOT_TRACK": "1"}, check=True)
    return time.perf_counter() - began


def compare(folder: Path, address: str) -> None:
    query = " union all ".join(f"select {n} as shop, * from shops.ranked_{n}" for n in range(SHOPS))
    ours = [tuple(row.values()) for row in reweave.connect(address).sql(query).to_pylist()]
    with duckdb.connect(folder / "duck.db") as duck:
        assert ours and sorted(ours) == sorted(duck.sql(query).fetchall())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--orders", type=int, default=1000, help="of each shop")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--listen", default="127.0.0.1:7420")
    given = parser.parse_args()
    given.folder.mkdir()
    write_project(given.folder, given.orders, given.listen, given.threads)
    up = [str(PROGRAMS / "reweave"), "up", "--warehouse=warehouse", "--state=state", f"--listen={given.listen}"]
    times: dict[str, list[float]] = {}
    with subprocess.Popen(up, cwd=given.folder, stderr=subprocess.DEVNULL) as cluster:
        try:
            for _ in range(4):
                for kind, flags in [("full", ["--full-refresh"]), ("incremental", [])]:
                    for target in ("reweave", "duckdb"):
                        times.setdefault(f"{kind}, {target}", []).append(build_s(given.folder, target, flags))
                    compare(given.folder, given.listen)
        finally:
            cluster.terminate()
    # The first round also parses the project.
    for name, (_, *rest) in times.items():
        print(f"{name}: {statistics.median(rest):.1f} s ({min(rest):.1f} to {max(rest):.1f})")


if __name__ == "__main__":
    main()
