"""Tables and answers that are small enough to be written out in a test."""


def answer(cluster, script, **how):
    """The rows as tuples, sorted."""
    rows = cluster.query(script, **how).rows
    return sorted(zip(*(column.to_pylist() for column in rows.columns), strict=True), key=repr)


def csv_table(folder, name, lines, columns=""):
    """Writes a CSV file, and returns the statement that declares it."""
    (folder / f"{name}.csv").write_text("\n".join(lines) + "\n")
    return f"CREATE EXTERNAL TABLE {name} {columns} STORED AS CSV LOCATION '{folder}/{name}.csv';"


def rows_scanned(result):
    """The most rows that any one stage got from files."""
    scans = [number for number, stage in result.events.stages().items() if stage["title"].startswith("scan")]
    ends = result.events.of("task_finished")
    return max(sum(end["rows_in"] for end in ends if end["stage"] == stage) for stage in scans)
