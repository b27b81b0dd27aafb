"""`LIKE` with several pieces of text, whose matches must come in order and must not overlap."""

from itertools import product

import pyarrow as pa
import pytest
from answers import Tables

TEXTS = ["".join(letters) for length in range(6) for letters in product("aé\n%", repeat=length)]
PATTERNS = ["%".join(pieces) for count in (2, 3, 4) for pieces in product(["", "a", "aé"], repeat=count)]


@pytest.fixture(scope="module", params=["plain", "dictionary"])
def tables(request, tmp_path_factory):
    texts = [None, "x" * 200 + "aé" + "x" * 200 + "a", "AÉA", *TEXTS]
    texts = texts if request.param == "plain" else texts[:90] * 30
    rows = pa.table({"id": range(len(texts)), "s": texts})
    return Tables(tmp_path_factory.mktemp("like")).add("t", rows, rows_per_file=len(texts))


@pytest.mark.parametrize("like", ["LIKE", "NOT LIKE", "ILIKE"])
def test_every_short_pattern_on_every_short_text(cluster, tables, like):
    tests = [f"s {like} '{pattern}'" for pattern in [*PATTERNS, "%a_%é%"]] + [rf"s {like} '%a\%%é%' ESCAPE '\'"]
    tables.check(cluster, f"SELECT id, {', '.join(f'{test} AS c{n}' for n, test in enumerate(tests))} FROM t")


@pytest.mark.parametrize(
    "condition",
    [
        "s NOT LIKE '%a%é%'",
        "id % 2 = 2 AND s LIKE 'a%a'",
        "lower(s) LIKE 'a%é%a' OR s IS NULL",
        "CASE WHEN id % 3 = 0 THEN s LIKE '%é%a' ELSE s LIKE 'a%a%' END",
        "(DATE '2027-01-01' + (id % 40)::INT)::TEXT LIKE '%-02%1'",
    ],
)
def test_a_pattern_within_a_filter(cluster, tables, condition):
    tables.check(cluster, f"SELECT id FROM t WHERE {condition}")
