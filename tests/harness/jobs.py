"""One call of `reweave run`, and what came of it."""

import tempfile
import uuid
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import pyarrow as pa

from .events import Events
from .processes import PATIENCE_S, REWEAVE, Process


@dataclass(repr=False)
class Result:
    id: str
    code: int
    stdout: bytes
    stderr: str
    events: Events

    @cached_property
    def rows(self):
        """What a SELECT gave, as an Arrow table."""
        return pa.ipc.open_stream(self.stdout).read_all()

    def __repr__(self):
        return f"<job {self.id} exited with {self.code}: {self.stderr[-300:]}>"


class Job:
    """A client that is still waiting for its job.

    `script` is SQL text, or a list of files. `parameters` fill `${name}`, `options` go to `--option`, and `arguments`
    are added to the command as they are.
    """

    def __init__(self, folder, script, *, parameters=None, options=None, id=None, arguments=(), env=None, cwd=None):
        self.id = id or f"test-{uuid.uuid4().hex[:12]}"
        Path(folder).mkdir(parents=True, exist_ok=True)
        self.folder = Path(tempfile.mkdtemp(prefix=f"{self.id}-", dir=folder))
        if isinstance(script, str):
            (self.folder / "script.sql").write_text(script)
            script = [self.folder / "script.sql"]

        command = [REWEAVE, "run", *script, "--job-id", self.id, "--events", self.folder / "events.jsonl", *arguments]
        if "--format" not in arguments:
            command += ["--format", "arrow"]
        for flag, values in (("--set", parameters), ("--option", options)):
            for name, value in (values or {}).items():
                command += [flag, f"{name}={value}"]
        with open(self.folder / "stdout", "wb") as stdout:
            self.client = Process(command, self.folder / "stderr", env=env, stdout=stdout, cwd=cwd)

    def wait(self, code=0, patience_s=PATIENCE_S):
        """Fails unless the client exits with `code`. `None` allows any."""
        exited = self.client.wait(patience_s)
        events = self.folder / "events.jsonl"
        events = Events.parse(events.read_text() if events.exists() else "")
        result = Result(self.id, exited, (self.folder / "stdout").read_bytes(), self.client.output(), events)
        assert code in (None, exited), f"exit code {exited}, not {code}, in {self.folder}:\n{result.stderr[-4000:]}"
        return result


def run_local(folder, script, *, workers=2, code=0, arguments=(), **how):
    """Runs a script on the cluster that `reweave run` starts for itself."""
    job = Job(folder, script, arguments=["--workers", workers, *arguments], **how)
    with job.client:
        return job.wait(code)
