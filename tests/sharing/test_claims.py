"""A registration of plain files takes only a place that was nobody's, and then keeps it."""

import re

import pytest
from harness.command_line import both, is_refused, made
from harness.open_bugs import open_bug
from harness.users import Shared


def export(n, place, stored_as="CSV"):
    return f"COPY (SELECT {n} AS n) TO '{place}' STORED AS {stored_as}"


def test_what_a_reader_registered_on_a_cluster_that_only_reads_stops_nobodys_export(tmp_path):
    """Two clusters share a warehouse. Only the nightly one may write `input/`."""
    for folder, is_elsewhere in both(tmp_path):
        with Shared(folder) as nightly, Shared(folder) as analysts:
            nightly.up(write="input").do("ada", export(1, "input/report.csv"))
            analysts.up(state=folder / "other-state", workers=0).worker("other", "--memory", "1GiB")
            cluster = analysts if is_elsewhere else nightly
            cluster.by("bo", "CREATE TABLE reports USING CSV LOCATION 'input/*.csv'")
            nightly.do("ada", export(2, "input/report.csv"))


def test_a_registered_part_of_anothers_export_does_not_take_it_from_her(tmp_path):
    for folder, is_one_part in both(tmp_path):
        with Shared(folder) as cluster:
            cluster.up().do("ada", export(1, "output/report/"))
            name = "part-000000.csv" if is_one_part else "*.csv"
            cluster.by("bo", f"CREATE TABLE his USING CSV LOCATION 'output/report/{name}'")
            cluster.do("ada", "CREATE TABLE hers USING CSV LOCATION 'output/report/'")


def test_a_user_without_a_grant_does_not_break_registered_files_by_a_partitioned_table(tmp_path):
    for folder, is_partitioned in both(tmp_path):
        with Shared(folder) as cluster:
            register = "CREATE TABLE feeds USING PARQUET LOCATION 'output/feeds/*/day=*/*.parquet'"
            cluster.up().do("ada", export(1, "output/feeds/a/day=1/x.parquet", "PARQUET"), register)
            end = "' STORED AS DELTA PARTITIONED BY (day)" if is_partitioned else "/day=2' STORED AS DELTA"
            cluster.by("bo", f"COPY (SELECT 666 AS n, 2 AS day) TO 'output/feeds/b{end}")
            assert cluster.do("ada", "SELECT n FROM feeds") == ["1"]


def test_a_queued_registration_does_not_take_what_another_has_registered_meanwhile(tmp_path):
    for folder, is_queued in both(tmp_path):
        with Shared(folder) as cluster:
            (folder / "output/rates.csv").write_text("n\n1\n")
            cluster.up(workers=0 if is_queued else 1)
            clients = []
            for user in "ada", "bo":
                script = f"CREATE TABLE of_{user} USING CSV LOCATION 'output/rates.csv'"
                clients.append(cluster.submit(user, script, "--token", f"token-of-{user}"))
                cluster.wait_for(user, "succeeded", "failed", *["queued", "running"] * is_queued)
            cluster.add_workers(int(is_queued))
            assert [it.wait(60) for it in clients].count(0) == 1


def test_a_crossing_pattern_does_not_take_anothers_registered_file(tmp_path):
    for folder, crosses in both(tmp_path):
        with Shared(folder) as cluster:
            (folder / "output/east-2027.csv").write_text("n\n1\n")
            cluster.up().do("ada", "CREATE TABLE east USING CSV LOCATION 'output/east-*.csv'")
            cluster.by("bo", f"CREATE TABLE his USING CSV LOCATION 'output/{'*' if crosses else 'east'}-2027.csv'")
            cluster.do("ada", export(2, "output/east-2027.csv"))


def test_a_user_without_a_grant_does_not_break_registered_files_in_two_steps(tmp_path):
    """His table's first partition is one that her pattern does not match."""
    export = "COPY (SELECT 1 AS n) TO 'output/feeds/a/year=2027/x.parquet' STORED AS PARQUET"
    register = "CREATE TABLE feeds USING PARQUET LOCATION 'output/feeds/*/year=2027/*.parquet'"
    to = "TO 'output/feeds/b' STORED AS DELTA PARTITIONED BY (year) OPTIONS ('mode' 'append')"
    for folder, has_two_steps in both(tmp_path):
        with Shared(folder) as cluster:
            cluster.up().do("ada", export, register)
            for year in [2026] * has_two_steps + [2027]:
                cluster.by("bo", f"COPY (SELECT 666 AS n, {year} AS year) {to}")
            assert cluster.by("ada", "SELECT n FROM feeds").stdout.split()[1:] == ["1"], "her table is broken"


def register(name, pattern):
    return f"CREATE OR REPLACE TABLE {name} (n INT) USING CSV LOCATION 'output/{pattern}'"


def test_only_a_pattern_that_reaches_into_anothers_is_refused(tmp_path):
    hers_his_and_whether_they_cross = [
        ("*-2027.csv", "east-*.csv", True),
        ("{east,eas}*.csv", "*{2027,27}.csv", True),
        ("east/", "*/2027.csv", True),
        ("east/*/a*.csv", "**/*z.csv", True),
        # Both would read `orders/returns/`.
        ("**/orders/", "**/returns/", True),
        ("east-*.csv", "west-*.csv", False),
        ("*-2026.csv", "*-2027.csv", False),
        ("east-*.csv", "*/2027.csv", False),
        ("*/orders/", "*/returns/", False),
        ("**/orders.csv", "**/returns.csv", False),
        ("**/orders.csv", "bo/", False),
    ]
    with Shared(tmp_path) as cluster:
        cluster.up()
        for case, (hers, his, cross) in enumerate(hers_his_and_whether_they_cross):
            for pattern in hers, his:
                name = re.sub(r"\{(\w+).*?\}", r"\1", pattern).replace("*", "x") + "x.csv" * pattern.endswith("/")
                file = tmp_path / f"output/all/{case}/{name}"
                file.parent.mkdir(parents=True, exist_ok=True)
                file.write_text("n\n1\n")
            cluster.do("ada", first := register(f"hers{case}", f"all/{case}/{hers}"))
            second = cluster.by("bo", register(f"his{case}", f"all/{case}/{his}"))
            assert is_refused(second, "ada's table") if cross else second.returncode == 0, (hers, his, second.stderr)
            cluster.do("ada", first)


@pytest.mark.parametrize("hers", ["east.v2/", "east.v2", "east.v*/", "{east.v2,west.v2}"])
def test_a_pattern_does_not_reach_into_anothers_folder_that_has_a_dot(tmp_path, hers):
    for name in "east.v2/2027.csv", "west.v2/2026.csv", "rates.v2":
        made((tmp_path / "output" / name).parent)
        (tmp_path / "output" / name).write_text("n\n1\n")
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", register("file", "rates.v2"), register("folder", hers))
        assert is_refused(cluster.by("bo", register("his", "*/2027.csv")), "ada's table folder")
        cluster.do("ada", export(2, "output/east.v2/2027.csv"), "DROP TABLE folder")
        cluster.do("bo", register("his", "*/2026.csv"))


@open_bug("security", shows="belongs to bo")
@pytest.mark.parametrize("hers", ["east.v*", "*.v2"])
def test_a_pattern_does_not_reach_into_anothers_dotted_folders_that_a_star_names(tmp_path, hers):
    (made(tmp_path / "output/east.v2") / "2027.csv").write_text("n\n1\n")
    with Shared(tmp_path) as cluster:
        assert cluster.up().do("ada", register("hers", hers), "FROM hers") == ["1"]
        cluster.by("bo", register("his", "*/2027.csv"))
        cluster.do("ada", export(2, "output/east.v2/2027.csv"))


def test_an_owner_may_register_her_braces_again_after_another_has_taken_a_deeper_folder(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", export(1, "output/east/a.csv"), export(1, "output/east/b.csv"))
        cluster.do("ada", hers := register("hers", "*/{a,b}.csv"))
        cluster.do("bo", export(2, "output/west/c.csv"), register("his", "west/"))
        cluster.do("ada", hers)


@open_bug("security", shows="belongs to bo")
def test_a_registered_folder_does_not_take_a_file_of_anothers_wider_pattern(tmp_path):
    with Shared(tmp_path) as cluster:
        (tmp_path / "output/east").mkdir()
        (tmp_path / "output/east/orders.csv").write_text("n\n1\n")
        cluster.up().do("ada", register("hers", "*/orders.csv"))
        cluster.by("bo", register("his", "east/"))
        cluster.do("ada", export(2, "output/east/orders.csv"))


def load(table, year):
    to = f"TO 'output/feeds/{table}' STORED AS DELTA PARTITIONED BY (year) OPTIONS ('mode' 'append')"
    return f"COPY (SELECT 2 AS n, {year} AS year) {to}"


def register_years(name, years):
    return f"CREATE OR REPLACE TABLE {name} USING PARQUET LOCATION 'output/feeds/*/year={years}/*.parquet'"


def export_years(*years):
    return [export(1, f"output/feeds/a/year={year}/x.parquet", "PARQUET") for year in years]


@pytest.mark.parametrize(
    ("user", "statements"),
    [
        ("ada", [register_years("feeds", "{2027,2028}")]),
        ("ada", [register_years("feeds", "2027")]),
        ("root", [register_years("feeds", "{2028,2027}")]),
        ("ada", [register_years("next", "2027"), "DROP TABLE feeds", "ALTER TABLE next RENAME TO feeds"]),
    ],
    ids=["same", "narrower", "by an admin", "under another name"],
)
def test_files_that_are_registered_again_stay_closed_to_a_table_that_was_made_meanwhile(tmp_path, user, statements):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", *export_years(2027, 2028), register_years("feeds", "{2027,2028}"))
        cluster.do("bo", load("his", 2026))
        cluster.do(user, *statements)
        assert "belongs to ada" in cluster.by("bo", load("his", 2027)).stderr
        assert set(cluster.do("ada", "SELECT n FROM feeds")) == {"1"}


def test_files_that_are_registered_again_on_a_cluster_that_only_reads_keep_their_owner(tmp_path):
    with Shared(tmp_path) as nightly, Shared(tmp_path) as analysts:
        hers = "CREATE OR REPLACE TABLE reports USING CSV LOCATION 'input/a/'"
        nightly.up(write="input").do("ada", export(1, "input/a/x.csv"), hers)
        analysts.up(state=tmp_path / "other-state", workers=0).worker("other", "--memory", "1GiB")
        analysts.do("ada", hers)
        assert is_refused(nightly.by("bo", export(2, "input/a/y.csv")), "belongs to ada")


@pytest.mark.parametrize(("old", "new"), [("*/year=2027/", "*/year={2027,2028}/"), ("a/", "a/../*/year=2028/")])
def test_an_old_pattern_that_is_changed_closes_no_further_partition_of_an_older_table(tmp_path, old, new):
    feeds = "CREATE OR REPLACE TABLE feeds USING PARQUET LOCATION 'output/feeds/{}'"
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", *export_years(2027, 2028), feeds.format(old))
        cluster.do("bo", load("his", 2026))
        cluster.do("ada", feeds.format(new))
        cluster.do("bo", load("his", 2028))


def test_a_pattern_closes_no_partition_of_an_older_table_nor_to_a_user_with_a_grant(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("bo", load("older", 2026))
        feeds = "CREATE TABLE feeds USING PARQUET LOCATION 'output/feeds/*/year=2027/*.parquet'"
        cluster.do("ada", export(1, "output/feeds/a/year=2027/x.parquet", "PARQUET"), feeds)
        cluster.do("bo", load("older", 2027), load("newer", 2025), load("newer", 2026))
        assert "belongs to ada" in cluster.by("bo", load("newer", 2027)).stderr
        cluster.do("ada", "GRANT INSERT ON feeds TO bo")
        cluster.do("bo", load("newer", 2027))


@open_bug("security", shows="belongs to bo")
def test_a_registration_does_not_take_the_place_of_anothers_first_export(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("bo", export(1, "output/nightly/his.csv"), register("his", "nightly/"))
        cluster.do("ada", export(2, "output/nightly/report.csv"))
