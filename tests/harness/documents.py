"""The commands in a document, run as a reader would run them: in order, in one shell."""

import contextlib
import os
import re
import signal
import subprocess

from .processes import PATIENCE_S, REWEAVE, ROOT, environment, free_address


def blocks(document, kind):
    """The text of each code block of that kind."""
    return re.findall(rf"^```{kind}\n(.*?)^```$", (ROOT / document).read_text(), re.MULTILINE | re.DOTALL)


def with_free_ports(text, ports):
    """Replaces the documents' ports, which somebody may be using. `ports` remembers the replacements."""
    return re.sub(r"\b742\d\b", lambda port: ports.setdefault(port[0], free_address().split(":")[1]), text)


def run_shell(script, folder, env=None):
    """Stops at the first command that fails, and ends what was left in the background. Returns what was printed."""
    env = environment({"PATH": f"{REWEAVE.parent}:{os.environ['PATH']}", "TMPDIR": str(folder)} | (env or {}))
    with open(folder / "stdout", "w+") as stdout, open(folder / "stderr", "w+") as stderr:
        how = {"cwd": folder, "env": env, "stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr}
        shell = subprocess.Popen(["bash", "-euxo", "pipefail", "-c", script], start_new_session=True, **how)
        try:
            code = shell.wait(PATIENCE_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    stdout, stderr = (folder / "stdout").read_text(), (folder / "stderr").read_text()
    assert code == 0, stderr[-4000:]
    return stdout, stderr
