"""Keeps one worker on this machine, and prints what the operating system counts for it, once a second.

When the worker dies, a replacement starts 10 s later under a new name and port, with an empty folder. Each life has
its own range of outgoing ports too, so that `victim.py` can leave all of a victim's addresses dark for good.
Needs root, and a machine that may be thrown away.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

REPLACEMENT_DELAY_S = 10
OUTGOING_PORTS = [(first, first + 2999) for first in range(33000, 60000, 3000)]
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def cpu_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_S


def take_peak_rss_mib(pid):
    """The peak since the last call."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return sum(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def machine_s():
    """How long this machine's cores have been busy, and idle for its disk."""
    user, nice, system, _idle, iowait, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / TICKS_PER_S, iowait / TICKS_PER_S


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--name", required=True)
    parser.add_argument("--host", required=True, help="where others reach this machine")
    parser.add_argument("--port", type=int, default=7500, help="of the first life")
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("command", nargs="+", help="after --, such as: reweave worker --coordinator ADDR")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    data = options.dir / "data"
    earlier_cpu_s = 0.0

    def record(cpu, rss):
        disk = (shutil.disk_usage(options.dir).used - disk_at_start) >> 20
        print(f"{time.time():.2f} {cpu:.2f} {rss} {disk}", *machine_s(), flush=True)

    for life in itertools.count():
        shutil.rmtree(data, ignore_errors=True)
        data.mkdir(parents=True)
        disk_at_start = shutil.disk_usage(options.dir).used
        port, outgoing = options.port + life, OUTGOING_PORTS[life]
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("{} {}".format(*outgoing))
        place = ["--name", f"{options.name}.{life}", "--dir", data]
        place += ["--listen", f"0.0.0.0:{port}", "--advertise", f"{options.host}:{port}"]
        worker = subprocess.Popen(options.command + place, stdout=sys.stderr)
        ports = [str(port), "{}-{}".format(*outgoing)]
        (options.dir / "worker.json").write_text(json.dumps({"pid": worker.pid, "ports": ports}))
        try:
            while not (ended := os.wait4(worker.pid, os.WNOHANG))[0]:
                record(earlier_cpu_s + cpu_s(worker.pid), take_peak_rss_mib(worker.pid))
                time.sleep(1)
        finally:
            worker.kill()
        earlier_cpu_s += ended[2].ru_utime + ended[2].ru_stime
        record(earlier_cpu_s, 0)
        # The death was noticed half a second late, on average.
        time.sleep(REPLACEMENT_DELAY_S - 0.5)


if __name__ == "__main__":
    main()
