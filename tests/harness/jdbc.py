"""The Arrow Flight SQL JDBC driver, and what Java needs to run it."""

import shutil
import subprocess

import pytest

DRIVER = "org.apache.arrow:flight-sql-jdbc-driver:18.3.0"
JAVA = ["java", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8"]

needs_java = pytest.mark.skipif(
    not (shutil.which("javac") and shutil.which("mvn")), reason="the JDBC driver needs a JDK (17 or later) and Maven"
)


def fetch_driver(tmp_path_factory):
    folder = tmp_path_factory.mktemp("jdbc")
    fetch = ["mvn", "--batch-mode", "--quiet", "dependency:copy", f"-Dartifact={DRIVER}", "-DoutputDirectory=."]
    subprocess.run(fetch, cwd=folder, check=True)
    return next(folder.glob("*.jar"))
