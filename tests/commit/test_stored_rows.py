"""A query's rows take room in `--state` only while they are wanted."""

import time

from faults.mounts import start_with_disk
from harness import free_address
from harness.command_line import SMALL, both, rows
from harness.site import Site, wait_until


def hashes(count):
    columns = ", ".join(f"sha512((value * 20 + {number})::TEXT) AS c{number}" for number in range(20))
    return f"SELECT {columns} FROM generate_series(1, {count})"


def test_the_stored_rows_of_a_query_expire(tmp_path):
    for folder, is_large in both(tmp_path):
        with Site(folder) as site:
            site.coordinator("--retention", "3s")
            site.workers(1, *SMALL)
            assert rows(site.run(hashes(5000 if is_large else 1), "--job-id", "q"))
            wait_until(lambda: not site.ask("status", "q"), "the job to expire")
            time.sleep(6)
            assert [it.name for it in folder.glob("state/rows/*")] == []


def test_a_query_that_is_too_large_gives_its_room_back(tmp_path):
    for folder, asks_too_much in both(tmp_path):
        with Site(folder) as site:
            site.addresses.append(address := free_address())
            start_with_disk(site, "state", "200m", "coordinator", "--listen", address, "--state")
            site.workers(1, *SMALL)
            for _ in range(3 * asks_too_much):
                assert site.run(hashes(200_000)).returncode == 1
                time.sleep(2)
            assert len(rows(site.run(hashes(20_000)))) == 20_000
