"""Scripts that write Delta tables, and commits written by hand for what `deltalake` cannot or will not log."""

import json

import deltalake


def copy(query, table, partition_by=None, **options):
    script = f"COPY ({query}) TO '{table}' STORED AS DELTA"
    if partition_by:
        script += f" PARTITIONED BY ({partition_by})"
    pairs = ["'{}' '{}'".format(name, value.replace("'", "''")) for name, value in options.items()]
    return script + (f" OPTIONS ({', '.join(pairs)})" if pairs else "")


def commit_file(table, version):
    return table / "_delta_log" / f"{version:020}.json"


def actions(table, version, kind):
    lines = map(json.loads, commit_file(table, version).read_text().splitlines())
    return [line[kind] for line in lines if kind in line]


def commit(table, *lines):
    version = deltalake.DeltaTable(table).version() + 1
    commit_file(table, version).write_text("".join(json.dumps(line) + "\n" for line in lines))


def set_property(table, name, value):
    """As Spark does it: the value is stored as the user typed it."""
    (metadata,) = actions(table, 0, "metaData")
    metadata["configuration"][name] = value
    commit(table, {"metaData": metadata})


def plain_values(cluster, folder):
    """What a query gives for a folder of our files without their log. It needs a `_SUCCESS`, which is taken away again."""
    (folder / "_SUCCESS").touch()
    try:
        return sorted(cluster.query(f"SELECT n FROM '{folder}/'").rows["n"].to_pylist())
    finally:
        (folder / "_SUCCESS").unlink()
