"""A long listing is whole, wherever a server starts one that is asked to start in the middle."""

import os
import urllib.parse

import pytest
from harness import run_local

LAYOUTS = {
    "numbered": {"1/": 1100, "2/": 10, "3/": 10},
    "padded": {"01/": 1100, "02/": 1100, "03/": 10, "10/": 10},
    "partitions": {"hub=1/day=1/": 1050, "hub=10/day=1/": 10, "hub=2/day=1/": 1050, "hub=2/day=2/": 10},
    "names that begin alike": {"a/": 1050, "a-b/": 1050, "a.": 10, "a~/": 10, "a~.": 10, "b/": 10, "b.": 10},
}


def files_of(root, layout):
    keys = [f"{root}/{start}part-{number:04}.csv" for start, files in layout.items() for number in range(files)]
    return {key: b"n\n%d\n" % number for number, key in enumerate(keys)}


def assert_all_are_read(folder, root, files, env):
    query = f"SELECT count(*) AS rows, count(DISTINCT n) AS files FROM 's3://data/{root}/'"
    assert run_local(folder, query, env=env).rows.to_pylist() == [{"rows": len(files), "files": len(files)}]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_no_folder_is_left_out_on_seaweedfs(tmp_path, weed, layout):
    weed.put(files := files_of(layout, LAYOUTS[layout]))
    assert_all_are_read(tmp_path, layout, files, weed.env)


def after_all_of_the_folder(bucket, after):
    return after + "/~" if (bucket / after).is_dir() else after


@pytest.mark.parametrize(
    ("layout", "start"),
    [
        ("numbered", after_all_of_the_folder),
        ("names that begin alike", after_all_of_the_folder),
        pytest.param("padded", lambda bucket, after: "in/03/part-0004.csv", id="too late"),
        pytest.param("padded", lambda bucket, after: "z", id="at the end"),
        pytest.param("padded", lambda bucket, after: "a", id="at the beginning"),
    ],
)
def test_no_folder_is_left_out_by_a_server_that_starts_elsewhere(tmp_path, s3, imitation, layout, start):
    bucket, files, moved = s3.bucket("data"), files_of("in", LAYOUTS[layout]), []
    for key, body in files.items():
        (bucket / key).parent.mkdir(parents=True, exist_ok=True)
        (bucket / key).write_bytes(body)

    def start_elsewhere(request):
        if after := request.query.get("start-after"):
            moved.append(after)
            query = request.query | {"start-after": start(bucket, after)}
            request.path = f"{request.key}?{urllib.parse.urlencode(query)}"

    imitation.rule = start_elsewhere
    assert_all_are_read(tmp_path, "in", files, imitation.env)
    assert moved


def test_our_server_lists_a_file_although_its_folders_time_is_put_back(tmp_path, s3):
    (folder := s3.bucket("data") / "in").mkdir()
    for count in (1, 2):
        (folder / f"{count}.csv").write_text("n\n1\n")
        os.utime(folder, (1, 1))
        assert run_local(tmp_path, "SELECT n FROM 's3://data/in/'", env=s3.env).rows.num_rows == count
