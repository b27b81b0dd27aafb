"""Another program that names its commits without a condition."""

import json

from harness.command_line import alone, both, rows
from harness.commits import append, append_as_another_program, who_is_in
from harness.delta import commit_file
from harness.open_bugs import open_bug


@open_bug("loss", shows="a confirmed append is gone")
def test_sparks_commit_in_a_folder_does_not_erase_a_confirmed_append(tmp_path):
    """In a folder, delta-spark 4.4.1 checks that a version is free, and then renames over it. These are its calls.

    To refuse a table whose log shows such a writer would pass.
    """

    def spark_commits(meanwhile=lambda: None):
        version = commit_file(table, len(list(table.glob("_delta_log/*.json"))))
        draft = version.with_name(f".{version.name}.tmp")
        info = {"operation": "WRITE", "isBlindAppend": True, "engineInfo": "Apache-Spark/4.2.0 Delta-Lake/4.4.1"}
        draft.write_text(json.dumps({"commitInfo": info}) + "\n")
        assert not version.exists()
        done = meanwhile()
        draft.rename(version)
        return done

    for folder, overlaps in both(tmp_path):
        append_as_another_program(table := folder / "t")
        rows(alone(folder, append(table, "first")))
        spark_commits()
        done = spark_commits(lambda: alone(folder, append(table))) if overlaps else alone(folder, append(table))
        assert ("job" in who_is_in(table)) == (done.returncode == 0), "a confirmed append is gone"
