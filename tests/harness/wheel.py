"""The wheel of the program that the tests run."""

import fcntl
import json
import os
import shutil
import subprocess
import sys

from .processes import REWEAVE, ROOT, environment


def build_wheel(folder):
    """Runs maturin with a `cargo` that compiles nothing, since a build would replace the program under other tests."""
    cargo, program = shutil.which("cargo"), shutil.copy(REWEAVE, folder / "reweave")
    packages = json.loads(subprocess.check_output([cargo, "metadata", "--no-deps", "--format-version=1"], cwd=ROOT))
    [package] = [it for it in packages["packages"] if it["name"] == "reweave"]
    artifact = {
        "reason": "compiler-artifact",
        "package_id": package["id"],
        "manifest_path": package["manifest_path"],
        "target": next(it for it in package["targets"] if it["kind"] == ["bin"]),
        "profile": {
            "opt_level": "3",
            "debuginfo": 0,
            "debug_assertions": False,
            "overflow_checks": False,
            "test": False,
        },
        "features": [],
        "filenames": [str(program)],
        "executable": str(program),
        "fresh": True,
    }
    stand_in = folder / "cargo"
    stand_in.write_text(f'#!/bin/sh\n[ "$1" = rustc ] || exec {cargo} "$@"\necho \'{json.dumps(artifact)}\'\n')
    stand_in.chmod(0o755)
    command = [sys.executable, "-m", "maturin", "build", "--release", "--compression-level=1", "--target-dir", folder]
    path = f"{folder}:{os.environ['PATH']}"
    subprocess.run(command, cwd=ROOT, env=environment({"CARGO": str(stand_in), "PATH": path}), check=True)
    [wheel] = (folder / "wheels").iterdir()
    return wheel


def alone(home):
    """An environment in which the only programs are those of `home`."""
    return {"PATH": str(home / "bin"), "HOME": str(home), "TERM": "xterm", "LANG": "C.UTF-8", "REWEAVE_WORKERS": "2"}


def installed(tmp_path_factory, worker_id, packages, extra=""):
    """A new environment with the wheel, made once for all of pytest's processes.

    It borrows the folder `packages`, so nothing is downloaded.
    """
    ours = tmp_path_factory.getbasetemp()
    home = (ours if worker_id == "master" else ours.parent) / f"wheel{extra}"
    with open(home.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (home / "bin/reweave").exists():
            build = home.with_suffix(".build")
            build.mkdir(exist_ok=True)
            subprocess.run([sys.executable, "-m", "venv", home], check=True)
            next(home.glob("lib/*/site-packages")).joinpath("borrowed.pth").write_text(str(packages))
            wheel = f"{build_wheel(build)}{extra and f'[{extra}]'}"
            subprocess.run([home / "bin/pip", "install", "--no-index", wheel], env=alone(home), check=True)
            shutil.rmtree(build)
    return home
