"""A signal ends a client, which then submits nothing more."""

import os
import signal
import subprocess
import sys
import time

from faults.imitation import Imitation, refusal
from harness import REWEAVE, ROOT
from harness.command_line import SMALL
from harness.processes import environment
from harness.site import Site, ends, query, wait_until, warehouse


def test_ctrl_c_does_not_start_the_job_that_it_is_to_cancel(tmp_path):
    with warehouse(tmp_path) as cluster:
        worker = cluster.processes[1]
        query(cluster, "CREATE TABLE loads AS SELECT 1 AS n")
        (tmp_path / "job.sql").write_text("TRUNCATE loads")
        for has_outage in False, True:
            seen, is_down = [], has_outage
            with Imitation(
                cluster.addresses[0],
                lambda request: seen.append(request) or (refusal(503, "Down") if is_down else time.sleep(0.5)),
            ) as gateway:
                # Without the outage, it is a paused worker that keeps the job from ending before Ctrl-C.
                worker.send_signal(signal.SIGCONT if has_outage else signal.SIGSTOP)
                client = cluster.start("client", REWEAVE, "run", "job.sql", "--coordinator", gateway.address)
                wait_until(lambda: len(seen) > 1, "the client's requests")
                client.send_signal(signal.SIGINT)
                time.sleep(3)
                is_down = False
                client.wait(60)
            worker.send_signal(signal.SIGCONT)
            assert query(cluster, "FROM loads") == ["1"], (tmp_path / "client.log").read_text()


def test_sigterm_ends_a_client_whose_reader_takes_one_more_page(tmp_path):
    with Site(tmp_path) as cluster:
        cluster.coordinator()
        cluster.workers(1, *SMALL)
        assert cluster.submit("rows", "SELECT value FROM range(100000)").wait(60) == 0
        command = [REWEAVE, "run", tmp_path / "rows.sql", "--job-id", "rows", "--format", "csv", *cluster.target]

        def count_stuck(takes_a_page):
            clients = [
                subprocess.Popen(
                    command,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    bufsize=0,
                    cwd=tmp_path,
                    start_new_session=True,
                )
                for _ in range(10)
            ]
            cluster.processes += clients
            for client in clients:
                assert any(line == b"value\n" for line in client.stdout)
            time.sleep(0.5)
            for client in clients:
                client.terminate()
            time.sleep(0.3)
            for client in clients * takes_a_page:
                os.read(client.stdout.fileno(), 4096)
                time.sleep(0.01)
            late = [client for client in clients if not ends(client, 3)]
            for client in late:
                client.terminate()
            return sum(not ends(client, 15) for client in late[:1])

        assert count_stuck(takes_a_page=False) == 0
        for turn in range(20):
            assert count_stuck(takes_a_page=True) == 0, f"a client of round {turn} has outlived two signals by 15 s"


# Fills stderr in the moment before the client writes that it was interrupted, as its own rows might.
FILL_FIRST = r"""
#define _GNU_SOURCE
#include <poll.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void *bytes, size_t count) {
    static char page[4096];
    struct pollfd room = {file, POLLOUT};
    while (file == 2 && memmem(bytes, count, "interrupted", 11) && poll(&room, 1, 0) > 0)
        syscall(SYS_write, file, page, sizeof page);
    return syscall(SYS_write, file, bytes, count);
}
"""


def test_sigterm_ends_a_client_whose_pipe_fills_just_before_its_last_message(tmp_path):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "fill.so"], input=FILL_FIRST, text=True, check=True
    )
    (tmp_path / "rows.sql").write_text("SELECT value FROM range(100000)")
    with warehouse(tmp_path) as cluster:
        command = [REWEAVE, "run", tmp_path / "rows.sql", "--format", "csv", *cluster.target]
        env = environment({"LD_PRELOAD": str(tmp_path / "fill.so")})
        client = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=env, start_new_session=True
        )
        cluster.processes.append(client)
        assert client.stdout.readline() == b"value\n"
        client.terminate()
        assert ends(client, 30) and client.returncode == 1
        assert bytes(4096) in client.stderr.read()


def test_ctrl_c_reaches_a_call_that_hears_nothing_although_polars_is_imported(tmp_path):
    """A stand-in for the program says nothing until it is interrupted, as the real one does early in a job."""
    program = tmp_path / "program"
    waiting = "for _ in $(seq 600); do sleep 0.1; done"
    program.write_text(f"#!/bin/sh\ntrap 'touch cancelled; exit' INT\ntouch started\n{waiting}")
    program.chmod(0o755)
    code = f"""import signal; signal.signal(signal.SIGINT, signal.default_int_handler)
import polars; from harness.package import package
package()._PROGRAM = "{program}"; package().sql("DELETE FROM t")"""
    env = environment({"PYTHONPATH": str(ROOT / "tests")})
    with subprocess.Popen([sys.executable, "-c", code], cwd=tmp_path, env=env, stderr=subprocess.PIPE) as python:
        wait_until((tmp_path / "started").exists, "the program")
        time.sleep(1)
        python.send_signal(signal.SIGINT)
        assert b"KeyboardInterrupt" in python.communicate()[1]
    assert (tmp_path / "cancelled").exists()
