"""Requests that may go unanswered, and the waits round them."""

import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from http.client import HTTPException
from pathlib import Path
from typing import Any, TypeVar

S3_PORT = 9000
# How long a machine waits for another that it needs, and a store for a part that a worker has claimed.
PATIENCE_S = 60

Value = TypeVar("Value")


def request(
    url: str, method: str = "GET", data: bytes | None = None, headers: Mapping[str, str] = {}, timeout_s: float = 10
) -> bytes | None:
    """The body of the answer, or None if there is none or it is a refusal."""
    question = urllib.request.Request(url, data, {"Content-Type": "application/octet-stream", **headers}, method=method)
    try:
        with urllib.request.urlopen(question, timeout=timeout_s) as answer:
            return answer.read()
    except (OSError, HTTPException):
        return None


def wait_for(condition: Callable[[], Value], period_s: float = 0.2, timeout_s: float = float("inf")) -> Value | None:
    """The first value that is neither None nor False, or None after the timeout."""
    deadline = time.time() + timeout_s
    while (value := condition()) in (None, False):
        if time.time() > deadline:
            return None
        time.sleep(period_s)
    return value


def put(url: str, data: bytes) -> None:
    if wait_for(lambda: request(url, "PUT", data), 1, PATIENCE_S) is None:
        raise OSError(f"cannot write {url}")


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, flush=True)


@contextmanager
def running(command: Sequence[str | Path], **options: Any) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()
