"""A store's answer is checked before it is believed."""

import threading
from contextlib import contextmanager, suppress

import pytest
from faults.imitation import WRITTEN, Imitation
from harness.command_line import SMALL, folder_of, right_or_refused, rows, run
from harness.servers import send
from harness.site import Site


@contextmanager
def bucket_behind_a_gateway(where):
    """Serves `where/s3/input` through a gateway, and yields a function that runs a script. Meanwhile `edit(path,
    body)` changes each page of a listing, and `on_download(headers)` may change a download's request, and return
    after how many bytes its answer breaks off.
    """
    edits, on_downloads = [], []

    def rule(request):
        headers, is_listing = (
            {name.lower(): value for name, value in request.headers.items()},
            request.names("list-type="),
        )
        cut = None if is_listing or request.command == "HEAD" else on_downloads[-1](headers)
        status, headers, body = send(cluster.store.address, request.command, request.path, headers=headers)
        if cut is None:
            return status, headers, edits[-1](request.path, body) if is_listing else body
        request.send_response_only(status)
        for name, value in headers.items():
            request.send_header(name, value)
        request.end_headers()
        request.wfile.write(body[:cut])
        request.close_connection = True
        return WRITTEN

    def run_with(script, edit=lambda path, body: body, on_download=lambda headers: None):
        edits.append(edit)
        on_downloads.append(on_download)
        return run(where, script, *SMALL, env=cluster.env | {"AWS_ENDPOINT_URL": gateway.url}, task_bytes="2MiB")

    with Site(where) as cluster:
        cluster.s3("input")
        with Imitation(cluster.store.address, rule) as gateway:
            yield run_with


def one_later_page_is(replacement):
    """An edit that replaces one page of one listing, other than a first page."""
    left = [replacement]
    return lambda path, body: left.pop() if left and "continuation-token=" in path else body


FALSE_PAGES = {
    "error": b"<Error><Code>InternalError</Code><Message>Try again.</Message></Error>",
    "web page": b"<html><body>Back soon</body></html>",
    "no token": b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
}


@pytest.mark.parametrize("page", FALSE_PAGES.values(), ids=FALSE_PAGES)
def test_a_page_that_is_no_listing_does_not_end_the_listing(tmp_path, page):
    folder_of(tmp_path, "s3/input/scans", {f"part-{number:04}.json": '{"n":1}\n' for number in range(1200)})
    query = "CREATE EXTERNAL TABLE t (n INT) STORED AS JSON LOCATION 's3://input/scans/'; SELECT count(*) FROM t"
    with bucket_behind_a_gateway(tmp_path) as run_with:
        assert rows(run_with(query)) == ["1200"]

        done = run_with(query, one_later_page_is(page))
    right_or_refused(done, ["1200"], "s3://input/scans")


def range_in(headers):
    return [int(end) for end in headers.get("range", "bytes=0-0").removeprefix("bytes=").split("-")]


def is_long_and_late(headers):
    first, last = range_in(headers)
    return first > 1_000_000 and last - first > 500_000


def one_cut_and_then_a_whole_answer(step):
    """Breaks one download off at a multiple of `step` bytes. The request that resumes it gets the whole object,
    with status 200.
    """
    cuts, lock = [], threading.Lock()

    def on_download(headers):
        first, _ = range_in(headers)
        with lock:
            if not cuts and is_long_and_late(headers):
                cuts.append((first + 200_000) // step * step)
                return cuts[0] - first
            if cuts == [first]:
                cuts.append(headers.pop("range"))

    return on_download


def test_a_resumed_download_does_not_take_the_files_start_for_its_middle(tmp_path):
    folder_of(tmp_path, "s3/input", {"a.json": "".join(f'{{"id":{100_000 + number}}}\n' for number in range(400_000))})
    query = (
        "CREATE EXTERNAL TABLE t (id INT) STORED AS JSON LOCATION 's3://input/a.json'; "
        "SELECT count(*), count(DISTINCT id) FROM t"
    )
    with bucket_behind_a_gateway(tmp_path) as run_with:
        only_cut = one_cut_and_then_a_whole_answer(step=14)
        assert rows(run_with(query, on_download=lambda headers: only_cut(dict(headers)))) == ["400000,400000"]

        done = run_with(query, on_download=one_cut_and_then_a_whole_answer(step=14))
    right_or_refused(done, ["400000,400000"], "a.json")


def replaced_while_read(old, new, passes_if_match):
    """Puts the file `new` in the place of `old` once a task asks for a later part of it."""

    def on_download(headers):
        if is_long_and_late(headers):
            with suppress(FileNotFoundError):
                new.replace(old)
        if not passes_if_match:
            headers.pop("if-match", None)

    return on_download


def test_a_replaced_object_is_noticed_by_its_etag(tmp_path):
    def total(passes_if_match):
        where = folder_of(
            tmp_path,
            str(passes_if_match),
            {"s3/input/a.json": '{"n":1}\n' * 800_000, "new.json": '{"n":2}\n' * 800_000},
        )
        with bucket_behind_a_gateway(where) as run_with:
            return run_with(
                "CREATE EXTERNAL TABLE t (n INT) STORED AS JSON LOCATION 's3://input/a.json'; SELECT sum(n) FROM t",
                on_download=replaced_while_read(where / "s3/input/a.json", where / "new.json", passes_if_match),
            )

    right_or_refused(total(True), ["800000"], "has changed")

    right_or_refused(total(False), ["800000"], "has changed")
