"""Clients of PostgreSQL's protocol, and a real PostgreSQL to hold our replies against."""

import os
import shutil
import socket
import struct
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest

from .clients import TOKENS, guarded_cluster
from .cluster import Cluster
from .processes import accepts_connections, free_address, wait_for

SERVER_PROGRAMS = max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=None)
needs_postgresql = pytest.mark.skipif(not SERVER_PROGRAMS, reason="it needs PostgreSQL's server and psql")


@contextmanager
def served(folder, *, guarded=False, flags=(), **how):
    """A cluster with a warehouse, whose `postgres` is the address of that protocol."""
    address = free_address()
    arguments = ["--postgres-listen", address, "--warehouse", folder / "output" / "warehouse", *flags]
    how = {"workers": 1, "coordinator_arguments": arguments} | how
    with (guarded_cluster if guarded else Cluster)(folder, **how) as cluster:
        wait_for(lambda: accepts_connections(address), "the port for PostgreSQL's protocol")
        cluster.postgres = address
        yield cluster


class Reference:
    """A real PostgreSQL with a database `reweave`. Use it in a `with` statement."""

    def __enter__(self):
        self.postgres, self.env = free_address(), {}
        # It refuses to run as root, and nobody else can reach a test's own folder.
        self.data, user = tempfile.mkdtemp(dir="/tmp"), "nobody" if os.getuid() == 0 else None
        if user:
            shutil.chown(self.data, user)
        how = {"user": user, "cwd": self.data, "stdout": subprocess.DEVNULL}
        subprocess.run(
            [SERVER_PROGRAMS, "-A", "trust", "-U", "alice", "-E", "UTF8", "--no-locale", "-N", "."], check=True, **how
        )
        host, port = self.postgres.split(":")
        server = [SERVER_PROGRAMS.with_name("postgres"), "-D", ".", "-h", host, "-p", port, "-k", "", "-F"]
        self.process = subprocess.Popen([*server, "-c", "timezone=UTC"], **how)
        make = ["psql", f"postgresql://alice@{self.postgres}/postgres", "-c", "CREATE DATABASE reweave"]
        wait_for(lambda: subprocess.run(make, capture_output=True).returncode == 0, "PostgreSQL")
        return self

    def __exit__(self, *_):
        self.process.send_signal(3)
        self.process.wait()
        shutil.rmtree(self.data)


def url(server, user="alice"):
    authority = server.env.get("REWEAVE_TLS_CA")
    tls = f"sslmode=verify-full&sslrootcert={authority}" if authority else "sslmode=prefer"
    return f"postgresql://{server.postgres}/reweave?user={user}&password={TOKENS[user]}&{tls}"


def connect(server, user="alice", **settings):
    return psycopg.connect(url(server, user), **({"autocommit": True} | settings))


def run(server, *statements):
    """Returns the rows of the last, if it has any."""
    with connect(server) as connection:
        cursor = [connection.execute(statement) for statement in statements][-1]
        return cursor.fetchall() if cursor.description else None


def psql(server, *arguments, **how):
    command = ["psql", "--no-psqlrc", "--no-align", "--tuples-only", url(server), *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, **how)


def message(letter, *parts):
    """Text gets its zero byte."""
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return letter.encode() + struct.pack("!I", len(body) + 4) + body


def extended(statement, most_rows=0):
    """The messages that parse, bind and execute a statement without parameters."""
    execute = message("E", "", struct.pack("!I", most_rows))
    return message("P", "", statement, bytes(2)) + message("B", "", "", bytes(6)) + execute


class Raw:
    """A connection to a cluster without users, for what no driver would send."""

    def __init__(self, server):
        host, port = server.postgres.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=120)
        self.replies = self.socket.makefile("rb")
        self.ask(message("", struct.pack("!I", 3 << 16), "user", "alice", "database", "reweave", ""))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.replies.close()
        self.socket.close()

    def ask(self, messages, until="Z"):
        """Returns the replies' letters and bodies, up to that letter or the connection's end."""
        if messages:
            self.socket.sendall(messages)
        replies = []
        while (not replies or replies[-1][0] != until) and (header := self.replies.read(5)):
            replies.append((chr(header[0]), self.replies.read(struct.unpack("!I", header[1:])[0] - 4)))
        return replies
