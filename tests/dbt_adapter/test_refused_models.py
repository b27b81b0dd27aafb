"""A model that cannot be stored as it is declared fails, and leaves its table."""

import json

import pytest
from harness.command_line import both
from harness.dbt import Project
from harness.site import sql, warehouse


@pytest.mark.parametrize("by", ["sql", "dbt"])
def test_a_view_does_not_replace_the_table_that_it_reads(tmp_path, by):
    for folder, reads_it in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", *(f"create table shop.{it} as select 1 as n" for it in ("m", "other")))
            sql(cluster, f"create view shop.clean as from shop.{'m' if reads_it else 'other'} where n > 0")
            if by == "sql":
                cluster.run("alter view shop.clean rename to m replace table")
            else:
                (project := Project(cluster)).model("m", "select * from shop.clean", materialized="view")
                project.dbt("run")
            assert sql(cluster, "from shop.m") == ["1"]


@pytest.mark.parametrize("node", ["model", "seed"])
def test_a_varchar_takes_no_longer_text(tmp_path, node):
    with warehouse(tmp_path) as cluster:
        project = Project(cluster)
        for code, status in [("äbc", 0), ("abcd", 1)]:
            if node == "seed":
                entry = {"config": {"column_types": {"code": "VARCHAR(3)"}}}
                project.write("seeds/m.csv", f"code\n{code}\n")
            else:
                entry = {"columns": [{"name": "code", "data_type": "varchar(3)"}]}
                project.model("m", f"select '{code}' as code", materialized="table", contract={"enforced": True})
            project.write(f"{node}s/all.yml", json.dumps({f"{node}s": [{"name": "m", **entry}]}))
            done = project.dbt("build")
            assert done.returncode == status, done.stdout
        assert "is too long" in done.stdout
        assert sql(cluster, "from shop.m") == ["äbc"]
