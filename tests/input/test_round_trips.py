"""A CSV export reads back whole. Where its bytes have two readings, the error names an option that settles them."""

import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

NAMES = ["name", "Tracking number", "a;b", "x|y", "# of items", " note", "amount, EUR", "2027", 'a "b"', "sep=;"]
WORDS = ["Ann", "JD0146", "box|pallet", "a;b", "c\td", "Lee, Ann", " spaced", "two\nlines", "a\rb", "# note", "\ufeffx"]
OTHERS = [None, None, "", " ", "940011", "7", "box|12", "x;5", "y\t6", "9,50", "2027-01-25", "name", '"']
SETTLED = {"has_header": "true", "skip_rows": "0", "repeats_header": "false", "delimiter": ","}


def awkward_table(chance):
    """Each column has a word, so that it is inferred as text."""
    count, columns = chance.randint(1, 6), {}
    for name in chance.sample(NAMES, chance.choice([1, 1, 2, 3])):
        columns[name] = chance.choices(chance.sample(WORDS, 1) + chance.sample(OTHERS, 3), k=count)
        columns[name][chance.randrange(count)] = chance.choice(WORDS)
    return pa.table(columns)


@pytest.mark.parametrize("seed", range(6))
def test_an_export_of_awkward_text_reads_back_whole(cluster, tmp_path, seed):
    chance = random.Random(seed)
    for number in range(15):
        table = awkward_table(chance)
        pq.write_table(table, tmp_path / f"{number}.parquet")
        cluster.run(f"COPY (FROM '{number}.parquet') TO '{number}.csv' STORED AS CSV", cwd=tmp_path)
        create = f"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{number}.csv'"
        done = cluster.run(f"{create}; FROM t", cwd=tmp_path, code=None)
        if done.code != 0:
            assert any(option in done.stderr for option in SETTLED), (table.to_pydict(), done.stderr)
            options = ", ".join(f"'{name}' '{value}'" for name, value in SETTLED.items())
            done = cluster.run(f"{create} OPTIONS ({options}); FROM t", cwd=tmp_path)
        assert done.rows.to_pydict() == {name.strip(): values for name, values in table.to_pydict().items()}


@pytest.mark.parametrize(
    "columns, option",
    [
        ({"sep=;": ["a", "b;c", "d"]}, "skip_rows"),
        ({"SEP=x": ["a", "b", "c"]}, "skip_rows"),
        ({"hub": ["Leeds", "hub", "York"], "n": ["1", "n", "2"]}, "repeats_header"),
        ({"size": ["1", "Size", "2"]}, "repeats_header"),
    ],
)
def test_no_exported_line_passes_for_a_hint_or_a_repeated_header(cluster, tmp_path, columns, option):
    pq.write_table(pa.table(columns), tmp_path / "a.parquet")
    cluster.run("COPY (FROM 'a.parquet') TO 'a.csv' STORED AS CSV", cwd=tmp_path)
    assert option in cluster.run("FROM 'a.csv'", cwd=tmp_path, code=1).stderr
    create = f"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 'a.csv' OPTIONS ('{option}' '{SETTLED[option]}')"
    assert cluster.query(f"{create}; FROM t", cwd=tmp_path).rows.to_pydict() == columns
