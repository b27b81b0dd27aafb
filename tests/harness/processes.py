"""Programs, ports and waiting. Nothing here sleeps for a fixed time, so a loaded machine only makes a test slower."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import psutil

ROOT = Path(__file__).resolve().parents[2]
PROGRAMS = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release"
REWEAVE = Path(os.environ.get("REWEAVE", PROGRAMS / "reweave"))
PATIENCE_S = 300

_reserved_ports = []


def free_address(host="127.0.0.1"):
    """An address that stays free, also while its server is being restarted.

    The port is below the range that the kernel hands out. Holding the UDP port of the same number tells the tests in
    other processes that it is taken.
    """
    for port in random.SystemRandom().sample(range(15_000, 32_000), 1000):
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        try:
            reservation.bind(("127.0.0.1", port))
            with socket.socket() as trial:
                trial.bind(("127.0.0.1", port))
        except OSError:
            reservation.close()
        else:
            _reserved_ports.append(reservation)
            del _reserved_ports[:-256]
            return f"{host}:{port}"
    raise RuntimeError("no free port")


def wait_for(condition, what, patience_s=PATIENCE_S):
    """Returns the first true value of `condition()`."""
    deadline, pause_s = time.monotonic() + patience_s, 0.005
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {patience_s} s for {what}")
        time.sleep(pause_s)
        pause_s = min(pause_s * 1.5, 0.1)
    return value


def accepts_connections(address):
    host, port = address.rsplit(":", 1)
    try:
        socket.create_connection((host, int(port)), timeout=1).close()
    except OSError:
        return False
    return True


def environment(extra=None):
    """Ours, without the settings that would point a test at somebody's real cluster or buckets."""
    foreign = ("AWS_", "REWEAVE_", "HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY")
    return {name: value for name, value in os.environ.items() if not name.upper().startswith(foreign)} | (extra or {})


def reweave(*arguments, env=None, check=True, **how):
    """Runs one command to its end, and returns its `subprocess.CompletedProcess`, with text."""
    command = [str(part) for part in (REWEAVE, *arguments)]
    how.setdefault("timeout", PATIENCE_S)
    done = subprocess.run(command, env=environment(env), capture_output=True, text=True, **how)
    assert not check or done.returncode == 0, f"{' '.join(command)} exited with {done.returncode}:\n{done.stderr}"
    return done


class Process:
    """A program in the background, whose output goes to a file. It leads a process group, which its children join."""

    def __init__(self, command, log, env=None, stdout=None, cwd=None):
        self.log = Path(log)
        self.log.parent.mkdir(parents=True, exist_ok=True)
        with open(self.log, "ab") as output:
            self._child = subprocess.Popen(
                [str(part) for part in command],
                env=environment(env),
                cwd=cwd,
                stdin=subprocess.DEVNULL,
                stdout=stdout or output,
                stderr=output,
                process_group=0,
            )
        self.pid = self._child.pid
        self.paused = False

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()

    @property
    def running(self):
        return self._child.poll() is None

    def output(self):
        return self.log.read_text(errors="replace")

    def wait(self, patience_s=PATIENCE_S):
        """Returns the exit code."""
        try:
            return self._child.wait(patience_s)
        except subprocess.TimeoutExpired:
            self.kill()
            raise TimeoutError(
                f"still running after {patience_s} s; {self.log} ends:\n{self.output()[-3000:]}"
            ) from None

    def wait_until(self, condition, what):
        """Like `wait_for`, but fails at once if the program exits."""

        def check():
            was_running = self.running
            value = condition()
            assert value or was_running, f"exited while waiting for {what}; {self.log} ends:\n{self.output()[-3000:]}"
            return value

        return wait_for(check, what)

    def signal(self, number):
        """A machine freezes all of its processes at once, so stopping and going on reach the children too."""
        if number in (signal.SIGSTOP, signal.SIGCONT) and self.running:
            os.killpg(self.pid, number)
        else:
            self._child.send_signal(number)

    def of_each_process(self, measure):
        """What `measure` gives for the `psutil.Process` of the program and of each of its children."""
        values = []
        for pid in psutil.pids():
            with contextlib.suppress(OSError, psutil.Error):
                if os.getpgid(pid) == self.pid:
                    values.append(measure(psutil.Process(pid)))
        return values

    def cpu_s(self):
        """It includes the children, also those that have ended."""
        return sum(self.of_each_process(lambda process: sum(process.cpu_times()[:4])))

    def resident_bytes(self):
        """It includes the children. The pages of the program's file, which they all share, count once."""
        sizes = self.of_each_process(psutil.Process.memory_info)
        return sum(size.rss - size.shared for size in sizes) + max((size.shared for size in sizes), default=0)

    def confine(self, mib, with_children=False):
        """Kills the program once it is larger than this, as its container would."""

        def watch(process):
            size = self.resident_bytes if with_children else lambda: process.memory_info().rss
            with contextlib.suppress(psutil.Error):
                while process.is_running() and size() <= mib << 20:
                    time.sleep(0.1 if with_children else 0.02)
                process.kill()

        threading.Thread(target=watch, args=[psutil.Process(self.pid)], daemon=True).start()
        return self

    def pause(self):
        self.signal(signal.SIGSTOP)
        self.paused = True

    def resume(self):
        self.signal(signal.SIGCONT)
        self.paused = False

    def kill(self):
        self._child.kill()
        self._child.wait()
