"""Scripts run as a user types them: from their own folder, with no job id unless one is given, and with CSV back."""

import subprocess
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from .processes import reweave

SMALL = ["--memory", "1GiB"]


def command(*arguments, timeout=120, **how):
    """Any exit code will do."""
    return reweave(*arguments, check=False, timeout=timeout, **how)


def run(folder, script, *flags, env=None, timeout=120, **options):
    """Runs a script on two local workers, or on the cluster that `flags` name."""
    path = Path(folder) / f"script-{time.monotonic_ns()}.sql"
    path.write_text(script)
    local = [] if {"--coordinator", "--workers"} & set(flags) else ["--workers", 2]
    options = [f"--option={name}={value}" for name, value in options.items()]
    return command("run", path, "--format", "csv", *local, *flags, *options, env=env, timeout=timeout, cwd=folder)


def rows(done):
    """The lines after the header. The command must have succeeded."""
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()[1:]


def alone(folder, script, *flags, **how):
    """Runs a script on one small local worker."""
    return run(folder, script, "--workers", 1, *SMALL, *flags, **how)


def in_warehouse(folder, script, *flags, warehouse="warehouse", **how):
    return alone(folder, script, "--warehouse", warehouse, *flags, **how)


def answer(folder, script, *flags, **how):
    return rows(alone(folder, script, *flags, **how))


def sorted_answer(folder, script, *flags, **how):
    return sorted(answer(folder, script, *flags, **how))


def is_refused(done, *words):
    return done.returncode != 0 and any(word in done.stderr for word in words)


def right_or_refused(done, expected, hint):
    """The job gives these rows, or fails with an error that has the hint in it."""
    if done.returncode == 0:
        assert rows(done) == expected, f"{rows(done)} in place of {expected}"
    else:
        assert done.returncode in (1, 2) and hint in done.stderr, done.stderr


def shell(folder, line):
    subprocess.run(line, shell=True, check=True, cwd=folder, timeout=60)


def made(folder):
    folder.mkdir(parents=True, exist_ok=True)
    return folder


def folder_of(parent, name, files=()):
    """Makes a folder of these files. A table is written as Parquet."""
    folder = made(Path(parent) / name)
    for path, content in dict(files).items():
        made((folder / path).parent)
        if isinstance(content, pa.Table):
            pq.write_table(content, folder / path)
        else:
            (folder / path).write_bytes(content.encode())
    return folder


def both(tmp_path):
    """Gives a folder for a case without its trigger, and then one for the case with it."""
    for name, is_triggered in [("control", False), ("triggered", True)]:
        print(f"== {name}")
        yield made(tmp_path / name), is_triggered
