"""An id that a cluster has on record as committed is confirmed only for the same work, and only by its table."""

import shutil

from harness import Cluster
from harness.commits import RETRY, append, append_as_another_program, who_is_in


def test_a_commit_that_a_restore_took_away_is_refused_and_a_new_id_makes_it_anew(tmp_path):
    table = tmp_path / "table"
    append_as_another_program(table)
    shutil.copytree(table, tmp_path / "backup")
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(append(table), id="load")
        shutil.rmtree(table)
        for flags in ([], RETRY):
            assert "deleted or not mounted" in cluster.run(append(table), id="load", arguments=flags, code=75).stderr
        (tmp_path / "backup").rename(table)
        for flags in ([], RETRY):
            assert "use a new --job-id" in cluster.run(append(table), id="load", arguments=flags, code=2).stderr
        cluster.run(append(table), id="load-again")
    assert who_is_in(table) == ["job", "other"]


def test_a_relative_input_must_lead_to_the_same_file_from_another_folder(tmp_path):
    for depot in ("east", "west"):
        (tmp_path / depot).mkdir()
        (tmp_path / depot / "in.csv").write_text(f"depot\n{depot}\n")
    (tmp_path / "link").symlink_to("east")
    declared = "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 'in.csv'; FROM t"
    cases = {"path": ("FROM 'in.csv'", 2), "declared": (declared, 2), "shared": ("FROM '../east/in.csv'", 0)}
    with Cluster(tmp_path, workers=1) as cluster:
        for id, (script, code) in cases.items():
            cluster.run(script, id=id, cwd=tmp_path / "east")
            cluster.run(script, id=id, cwd=tmp_path / "link")
            cluster.run(script, id=id, cwd=tmp_path / "west", code=code)
