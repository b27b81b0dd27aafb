"""Runs a few lines of Java with a JDBC connection. tests/jdbc/Client.java has the helpers that they may call."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from .postgres import url
from .processes import ROOT

POSTGRESQL = "org.postgresql:postgresql:42.7.8"
ARROW = "org.apache.arrow:flight-sql-jdbc-driver:18.3.0"

needs_java = pytest.mark.skipif(
    not (shutil.which("javac") and shutil.which("mvn")), reason="the JDBC driver needs a JDK (17 or later) and Maven"
)


def driver(artifact):
    """Its file, which is fetched once."""
    jar = ROOT / "target" / "jdbc" / f"{artifact.replace(':', '-')}.jar"
    if not jar.exists():
        jar.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=jar.parent) as folder:
            fetch = [
                "mvn",
                "--batch-mode",
                "--quiet",
                "dependency:copy",
                f"-Dartifact={artifact}",
                "-DoutputDirectory=.",
            ]
            subprocess.run(fetch, cwd=folder, check=True, timeout=300)
            next(Path(folder).glob("*.jar")).rename(jar)
    return jar


def java(address, code, *, zone="UTC", artifact=POSTGRESQL):
    """Returns the lines that the code prints. An uncaught error is the last, as `refused CODE: MESSAGE`."""
    source = (ROOT / "tests/jdbc/Client.java").read_text().replace("// The test's code goes here.", code)
    flags = [
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "--add-opens=java.base/java.nio=ALL-UNNAMED",
        "-Dfile.encoding=UTF-8",
        "-Dstdout.encoding=UTF-8",
    ]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "Client.java").write_text(source)
        command = ["java", *flags, f"-Duser.timezone={zone}", "-cp", driver(artifact), "Client.java", address]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=280)
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()


def jdbc(server, code, *, settings="", zone="UTC"):
    return java(f"jdbc:{url(server)}&{settings}", code, zone=zone)
