"""What the benchmarks share: inputs, clocks, taking turns, and tables."""

import contextlib
import importlib.metadata
import os
import re
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from datetime import date
from pathlib import Path

import psutil
from harness import ROOT, Dataset, Job, assert_same_rows, job_files, read_delta

# The real parcel table is too large to broadcast, so no run that counts may.
NO_BROADCAST = {"broadcast_limit": 0}
VARIANTS = {"skewed": [], "uniform": ["--uniform"], "moved": ["--hot-hub", 217]}


class Bench:
    def __init__(self, arguments):
        vars(self).update(vars(arguments))
        self.data = self.data.resolve()
        self.data.mkdir(parents=True, exist_ok=True)
        self._all_cores = sorted(os.sched_getaffinity(0))
        self._datasets = {}

    def describe_machine(self):
        processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
        git = subprocess.run(["git", "describe", "--always", "--dirty"], cwd=ROOT, capture_output=True, text=True)
        peers = ", ".join(f"{name} {importlib.metadata.version(name)}" for name in ("duckdb", "datafusion"))
        print(
            f"{date.today()}, commit {git.stdout.strip()}, {peers}. {self.cores} of {len(self._all_cores)} cores of "
            f"{processor[1] if processor else 'this machine'}, {psutil.virtual_memory().total / 2**30:.0f} GiB, "
            f"load {os.getloadavg()[0]:.1f} at the start. {self.scans:,} scans.\n"
        )

    def pin(self, everywhere=False):
        """Keeps every thread of this process, and all that it starts, to the chosen cores."""
        for thread in psutil.Process().threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, self._all_cores if everywhere else self._all_cores[: self.cores])

    def chosen(self, names):
        return [name for name in names if re.search(self.only or "", name)]

    def kept(self, name, make):
        """A folder that `make` fills on first use."""
        folder, partial = self.data / name, self.data / f"{name}.partial"
        if not folder.exists():
            print(f"making {folder}", file=sys.stderr)
            shutil.rmtree(partial, ignore_errors=True)
            partial.mkdir()
            make(partial)
            partial.rename(folder)
        return folder

    def dataset(self, variant="skewed", scans=None):
        scans = scans or self.scans
        folder = self.kept(f"{variant}-{scans}", lambda folder: Dataset.generate(folder, scans, *VARIANTS[variant]))
        return self._datasets.setdefault(folder, Dataset(folder))

    def answer(self, data, job):
        """Asking for it before the first run also brings the input into the page cache."""
        return data.answer(job, self.cores)

    @contextlib.contextmanager
    def scratch(self):
        with tempfile.TemporaryDirectory(prefix="scratch-", dir=self.data) as folder:
            yield Path(folder)

    def run_local(self, scratch, script, workers=None, **how):
        """Times `reweave run` with a cluster of its own, the start of its processes included."""
        with stopwatch(resource.RUSAGE_CHILDREN) as figures:
            job = Job(scratch, script, arguments=["--workers", workers or self.cores, "--dir", scratch], **how)
            job.client.wait(patience_s=None)
        return figures, job.wait()

    def run_job(self, data, job, workers=None):
        expected = self.answer(data, job)
        with self.scratch() as scratch:
            parameters = {"input": data.folder, "output": scratch / "out"}
            figures, result = self.run_local(
                scratch, job_files(job), workers, parameters=parameters, options=NO_BROADCAST
            )
            assert_same_rows(expected, read_delta(scratch / "out"))
        return figures, result

    def take_turns(self, contenders):
        """Calls each function in turn, again and again. Returns each one's `Runs`."""
        runs = {name: Runs() for name in contenders}
        for _ in range(self.repeats):
            for name, run in contenders.items():
                runs[name].append(run())
                print(name, runs[name][-1], file=sys.stderr)
        return runs


@contextlib.contextmanager
def stopwatch(whose=resource.RUSAGE_SELF):
    """Gives a dictionary that has the wall and CPU seconds once the block ends."""
    figures, cpu_s, start = {}, sum(resource.getrusage(whose)[:2]), time.monotonic()
    yield figures
    figures.update(wall=time.monotonic() - start, cpu=sum(resource.getrusage(whose)[:2]) - cpu_s)


def peak_mib(process):
    """The kernel's own high-water marks of the resident memory of a program and its live children, added up. They need not
    have peaked together, so this errs on the high side. The pages of the program's file count once."""

    def kib(each):
        status = dict(re.findall(r"(\w+):\s*(\d+) kB", Path(f"/proc/{each.pid}/status").read_text()))
        return int(status.get("VmHWM", 0)), int(status.get("RssFile", 0))

    peaks, shared = zip(*process.of_each_process(kib))
    return (sum(peaks) - sum(shared) + max(shared)) / 1024


class Runs(list):
    """The figures of each run of one thing."""

    def median(self, figure):
        return statistics.median(run[figure] for run in self)

    def worst(self, figure):
        return max(run[figure] for run in self)

    def every(self, figure, digits=2):
        return ", ".join(f"{run[figure]:.{digits}f}" for run in self)


def print_table(rows):
    """Each row is a dictionary from heading to cell."""
    if rows:
        lines = [rows[0], ["---"] * len(rows[0]), *(row.values() for row in rows)]
        for cells in lines:
            print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")
        print(flush=True)


def print_peaks(heading, runs, limit_mib):
    """For runs with the figures `wall` and `peak`."""
    print_table(
        [
            {
                heading: name,
                "Wall s, each run": own.every("wall", 1),
                "Peak MiB, each run": own.every("peak", 0),
                **({"Processes killed": own.every("overruns", 0)} if "overruns" in own[0] else {}),
                "Within the limit": "yes" if own.worst("peak") <= limit_mib else "**no**",
            }
            for name, own in runs.items()
        ]
    )
