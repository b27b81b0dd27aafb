"""Has real Spark answer the calls in hints.toml and the table in docs/if-you-know-spark.md, and saves what it says.

    pip install pyspark==4.3.0    # It needs Java.
    TZ=UTC python tests/spark/answer_hints.py

The tests use only the result, `hints.json`, so they need no Spark.
"""

import datetime
import decimal
import json
import re
from pathlib import Path

import tomllib

HERE = Path(__file__).parent
ANSWERS = HERE / "hints.json"


def cases(kind):
    """Each call of this kind, with a table to try it on."""
    for group in tomllib.loads((HERE / "hints.toml").read_text())["group"]:
        rows = ", ".join(f"({row})" for row in group["rows"])
        yield from ((call, f"(VALUES {rows}) t ({group['columns']})") for call in group.get(kind, []))


def differences():
    """The rows of the guide's table: an expression, its value in Spark and here, and how to get Spark's."""
    lines = re.findall(r"^\| `.*", (HERE / "../../docs/if-you-know-spark.md").read_text(), re.MULTILINE)
    cells = [re.split(r"(?<!\\)\|", line)[1:-1] for line in lines]
    return [[cell.split("`")[1].replace("\\|", "|") if cell.startswith(" `") else "" for cell in row] for row in cells]


def plain(value):
    """As JSON holds it. Spark's times are instants, which Python shows in UTC without saying so."""
    if isinstance(value, (list, tuple)):
        return [plain(item) for item in value]
    if isinstance(value, datetime.date):
        return value.isoformat()
    return float(value) if isinstance(value, decimal.Decimal) else value


def main():
    from pyspark.sql import SparkSession

    settings = {"driver.bindAddress": "127.0.0.1", "driver.host": "127.0.0.1", "ui.enabled": "false"}
    settings = {f"spark.{name}": value for name, value in (settings | {"sql.session.timeZone": "UTC"}).items()}
    spark = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
    queries = [f"SELECT {call} FROM {rows}" for kind in ("calls", "same") for call, rows in cases(kind)]
    queries += [f"SELECT CAST({value} AS STRING)" for value, *_ in differences()]
    lines = [f"{json.dumps(query)}:\n    {json.dumps(plain(spark.sql(query).collect()))}" for query in queries]
    ANSWERS.write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    main()
