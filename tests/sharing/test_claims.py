"""Only an admin registers files where scripts may write. They then have their table's owner, and keep it."""

import pytest
from harness.command_line import both, folder_of, is_refused
from harness.users import Shared

ADMINS_ONLY = "only an admin may register"


def export(n, place, stored_as="CSV"):
    return f"COPY (SELECT {n} AS n) TO '{place}' STORED AS {stored_as}"


def register(name, pattern):
    return f"CREATE OR REPLACE TABLE {name} (n INT) USING CSV LOCATION '{pattern}'"


def for_ada(name, statement):
    return statement, f"ALTER TABLE {name} OWNER TO ada"


def test_a_user_registers_nothing_that_scripts_may_write(tmp_path):
    folder_of(tmp_path / "input", "east", {"a.csv": "n\n1\n"})
    (tmp_path / "input/link").symlink_to("../output")
    places = ["east/", "east/a.csv", "*/a.csv", "east.v*", "*.v2", "**/a.csv", "{east,west}/", "nightly/", ""]
    others = ["input/link/east/", "*/east/", "{input,output}/east/", "input/../output/east/", "warehouse/own/", "."]
    with Shared(tmp_path) as cluster:
        cluster.up().do("bo", export(1, "output/east/a.csv"))
        for place in [f"output/{it}" for it in places] + others:
            assert is_refused(cluster.by("bo", register("his", place)), ADMINS_ONLY), place
        cluster.do("ada", export(2, "output/east/a.csv"), export(2, "output/nightly/report.csv"))
        assert cluster.do("bo", register("his", "input/east/"), "FROM his") == ["1"]
        assert is_refused(cluster.by("bo", register("his", "output/east/")), ADMINS_ONLY)
        assert cluster.do("bo", f"CREATE VIEW east AS FROM '{tmp_path}/output/east/'", "FROM east") == ["2"]


def test_an_owner_may_give_her_files_other_columns_but_not_take_more(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("root", export(1, "output/east/a.csv"), *for_ada("hers", register("hers", "output/east/")))
        assert is_refused(cluster.by("bo", register("hers", "output/east/")), "belongs to ada")
        cluster.do("ada", register("hers", "output/east/").replace("INT", "TEXT"))
        assert is_refused(cluster.by("bo", export(2, "output/east/b.csv")), "belongs to ada")
        for name, place in ("hers", "output/*/"), ("second", "output/east/"):
            assert is_refused(cluster.by("ada", register(name, place)), ADMINS_ONLY)


def test_what_a_reader_registered_on_a_cluster_that_only_reads_stops_nobodys_export(tmp_path):
    """Two clusters share a warehouse. Only the nightly one may write `input/`."""
    for folder, is_elsewhere in both(tmp_path):
        with Shared(folder) as nightly, Shared(folder) as analysts:
            nightly.up(write="input").do("ada", export(1, "input/report.csv"))
            analysts.up(state=folder / "other-state", workers=0).worker("other", "--memory", "1GiB")
            cluster = analysts if is_elsewhere else nightly
            cluster.by("bo", "CREATE TABLE reports USING CSV LOCATION 'input/*.csv'")
            nightly.do("ada", export(2, "input/report.csv"))


def test_files_that_are_registered_again_on_a_cluster_that_only_reads_keep_their_owner(tmp_path):
    with Shared(tmp_path) as nightly, Shared(tmp_path) as analysts:
        hers = register("reports", "input/a/")
        nightly.up(write="input").do("root", export(1, "input/a/x.csv"), *for_ada("reports", hers))
        analysts.up(state=tmp_path / "other-state", workers=0).worker("other", "--memory", "1GiB")
        analysts.do("ada", hers)
        assert is_refused(nightly.by("bo", export(2, "input/a/y.csv")), "belongs to ada")


def load(table, year):
    to = f"TO 'output/feeds/{table}' STORED AS DELTA PARTITIONED BY (year) OPTIONS ('mode' 'append')"
    return f"COPY (SELECT 2 AS n, {year} AS year) {to}"


def register_years(years):
    return f"CREATE OR REPLACE TABLE feeds USING PARQUET LOCATION 'output/feeds/*/year={years}/*.parquet'"


@pytest.mark.parametrize("first", ["2027", "2028"], ids=["as registered", "widened"])
def test_no_delta_table_of_any_age_grows_into_anothers_pattern_without_a_grant(tmp_path, first):
    with Shared(tmp_path) as cluster:
        cluster.up().do("bo", load("older", 2026))
        exports = [export(1, f"output/feeds/a/year={year}/x.parquet", "PARQUET") for year in (2027, 2028)]
        cluster.do("root", *exports, *for_ada("feeds", register_years(first)))
        cluster.do("bo", load("newer", 2026))
        cluster.do("root", register_years("{2027,2028}"))
        for table in "older", "newer", "new":
            assert "belongs to ada" in cluster.by("bo", load(table, 2027)).stderr, table
            cluster.do("bo", load(table, 2025))
        assert "belongs to ada" in cluster.by("bo", export(2, "output/feeds/b/year=2027", "DELTA")).stderr
        assert cluster.do("ada", "SELECT n FROM feeds") == ["1", "1"]
        cluster.do("ada", "GRANT INSERT ON feeds TO bo")
        cluster.do("bo", load("older", 2027))
