"""ADBC and JDBC, connected to a `Site`."""

import subprocess

from .jdbc import DRIVER

CLIENT = """
import java.sql.*;

public class Client {
    public static void main(String[] words) throws Exception {
        try {
            Connection connection = DriverManager.getConnection("jdbc:arrow-flight-sql://"
                + words[0] + "/?useEncryption=false");
            %s
            System.out.println("returned");
        } catch (Exception error) {
            System.out.println("threw " + error.toString().replace('\\n', ' '));
        }
        System.exit(0);
    }
}
"""


def adbc(cluster):
    from adbc_driver_flightsql import dbapi

    return dbapi.connect(f"grpc://{cluster.addresses[0]}", autocommit=True)


def jdbc(cluster, code):
    """Runs Java code that has a `connection`. Returns its lines, of which the last is `returned` or `threw ...`."""
    folder = cluster.folder / "jdbc"
    if not folder.exists():
        folder.mkdir()
        fetch = ["mvn", "--batch-mode", "--quiet", "dependency:copy", f"-Dartifact={DRIVER}", "-DoutputDirectory=."]
        subprocess.run(fetch, cwd=folder, check=True, timeout=300)
    (folder / "Client.java").write_text(CLIENT % code)
    java = [
        "java",
        "--add-opens=java.base/java.nio=ALL-UNNAMED",
        "-Duser.timezone=UTC",
        "-cp",
        next(folder.glob("*.jar")),
    ]
    done = subprocess.run(
        [*java, "Client.java", cluster.addresses[0]], cwd=folder, capture_output=True, text=True, timeout=120
    )
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()
