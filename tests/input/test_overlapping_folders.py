"""A statement sees the same files in a folder, by whatever ways it reaches that."""

import itertools
import re
import threading
from urllib.parse import unquote

import pytest
from faults.gateway import Bucket
from harness.command_line import alone, answer, folder_of, is_refused

ROW = '{"n": 1}\n'


@pytest.mark.parametrize("other", ["latest/", "in/*/*.json", "all/"], ids=["link", "parent", "inner link"])
def test_a_growing_folder_has_the_same_files_by_two_ways(tmp_path, other):
    folder_of(tmp_path, ".", {"in/moves/first.json": ROW})
    (tmp_path / "latest").symlink_to("in/moves")
    (folder_of(tmp_path, "all") / "moves").symlink_to("../in/moves")
    has_ended = threading.Event()

    def arrive():
        for number in itertools.takewhile(lambda _: not has_ended.wait(0.0001), range(5000)):
            (tmp_path / "draft").write_text(ROW)
            (tmp_path / "draft").rename(tmp_path / f"in/moves/{number}.json")

    (writer := threading.Thread(target=arrive)).start()
    try:
        for _ in range(5):
            counts = [f"(SELECT count(*) FROM '{it}')" for it in ["in/moves/", other]]
            assert answer(tmp_path, f"SELECT {' - '.join(counts)}") == ["0"]
    finally:
        has_ended.set()
        writer.join()


def test_a_folder_within_another_keeps_its_own_files_and_names(tmp_path):
    names = ["a/1", "a/b/2", "a b/3", "a-1/4", "a0/5", "a", "_late/6", "100%/7"]
    folder_of(tmp_path, "in", {f"{name}.json": ROW for name in names})
    (tmp_path / "latest").symlink_to("in/a/b")
    counts = {"in/": 7, "in/a/": 2, "in/a b/": 1, "in/a.json": 1, "in/_late/": 1, "in/100%/": 1}
    values = ", ".join(f"(SELECT count(*) FROM '{it}') AS c{at}" for at, it in enumerate(counts))
    expected = ",".join(map(str, [*counts.values(), tmp_path / "latest/2.json"]))
    assert answer(tmp_path, f"SELECT {values}, input_file_name() FROM 'latest/'") == [expected]


def test_a_prefix_within_another_is_not_listed_again_even_if_it_was_empty(tmp_path):
    """Its first file could arrive between the two listings."""
    with Bucket(tmp_path) as site:
        folder_of(site.lake, "in", {"a/1.json": ROW, "a.json": ROW, "ab/2.json": ROW})
        table = "CREATE EXTERNAL TABLE {} (n INT) STORED AS JSON LOCATION 's3://lake/{}';"
        query = table.format("whole", "in/") + table.format("part", "in/{}") + "SELECT count(*) FROM whole, part"
        assert answer(tmp_path, query.format("{a/,a.json}"), env=site.env) == ["6"]
        site.refuse(lambda it: it.command == "GET" and re.search("prefix=in/new/(&|$)", unquote(it.path)))
        assert is_refused(alone(tmp_path, query.format("new/"), env=site.env), "no such file")
