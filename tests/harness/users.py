"""A shared cluster with three users, as docs/deploying.md sets it up."""

import csv
from contextlib import contextmanager

from .command_line import SMALL, made, rows, run
from .site import Site, ends, kill, wait_until

TOKENS = dict(root="token-of-root", ada="token-of-ada", bo="token-of-bo")


class Shared(Site):
    """`root` is an admin. `ada` and `bo` are not. Scripts may read `input/`, and write `output/` and the warehouse."""

    def __init__(self, folder):
        super().__init__(folder)
        for name in ["input", "output"]:
            (self.folder / name).mkdir(parents=True, exist_ok=True)
        self.write_users("users", *TOKENS)
        self.env |= dict(REWEAVE_WORKER_TOKEN="token-of-workers", REWEAVE_TOKEN=TOKENS["root"])
        self.nodes = []

    def write_users(self, file, *users):
        made((self.folder / file).parent)
        lines = [f"{user} {TOKENS[user]}{' admin' * (user == 'root')}\n" for user in users]
        (self.folder / file).write_text("".join(lines))

    def up(self, *flags, warehouse="warehouse", write="output", workers=1, state=None, env=None):
        self.prefixes = ["--allow-read", "input", "--allow-write", f"{write},{warehouse}"]
        address = self.addresses[0] if self.addresses else None
        self.nodes = [
            self.coordinator(
                "--users",
                "users",
                "--warehouse",
                warehouse,
                *self.prefixes,
                *flags,
                address=address,
                state=state,
                env=env,
            )
        ]
        self.add_workers(workers)
        return self

    def add_workers(self, count):
        if count:
            self.nodes += self.workers(count, "--memory", "1GiB", *self.prefixes)

    def stop(self, nodes):
        kill(*nodes)
        self.nodes = [node for node in self.nodes if node not in nodes]

    def stop_workers(self):
        self.stop(self.nodes[1:])

    def down(self):
        self.stop(self.nodes)

    def by(self, user, script, *flags, timeout=100):
        return run(
            self.folder, script, *self.target, *flags, env=self.env | dict(REWEAVE_TOKEN=TOKENS[user]), timeout=timeout
        )

    def do(self, user, *statements):
        """Runs statements that must succeed, and returns the last one's rows."""
        return [rows(self.by(user, statement)) for statement in statements][-1]

    def location(self, table):
        return next(csv.DictReader(self.by("root", f"DESCRIBE DETAIL {table}").stdout.splitlines()))["location"]

    def state_of(self, job):
        return next((status["state"] for status in self.ask("status", job)), None)

    def wait_for(self, job, *states):
        wait_until(lambda: self.state_of(job) in states, f"job {job} to be {' or '.join(states)}")


class SharedFiles(Shared):
    """All may write `files/` and the warehouse."""

    def up(self, *flags, users="users", write="files,warehouse", warehouse=("--warehouse", "warehouse"), workers=1):
        """Returns whether the coordinator has agreed to start."""
        made(self.folder / "files")
        self.prefixes = ["--allow-write", write]
        if ends(self.coordinator("--users", users, *warehouse, *self.prefixes, *flags), 0.5):
            return False
        self.crew = self.workers(workers, *SMALL, *self.prefixes, *flags)
        return True


@contextmanager
def with_users(folder):
    """Its client is the admin `ann`, unless it is run by `as_bob`."""
    (folder / "users").write_text("ann token-of-ann-0123456789 admin\nbob token-of-bob-0123456789\n")
    (folder / "data").mkdir()
    with Site(folder) as cluster:
        cluster.env |= {
            "REWEAVE_TOKEN": "token-of-ann-0123456789",
            "REWEAVE_WORKER_TOKEN": "token-of-workers-0123456789",
        }
        cluster.coordinator(
            "--warehouse", folder / "warehouse", "--users", folder / "users", "--allow-write", folder / "data"
        )
        cluster.workers(1, "--memory", "1GiB")
        yield cluster


def as_bob(cluster, statement):
    return run(cluster.folder, statement, *cluster.target, env={"REWEAVE_TOKEN": "token-of-bob-0123456789"})
