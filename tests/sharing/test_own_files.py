"""No script reaches a server's own files, and its tokens are good for just as long as the users file has them."""

import pytest
from harness import Cluster, reweave, wait_for
from harness.clients import TOKENS, as_user, guarded_cluster, make_certificate
from harness.command_line import both, shell
from harness.site import output_of, wait_until
from harness.users import Shared, SharedFiles

OWN = "a server's own secrets"


def lines_of(file):
    return f"CREATE EXTERNAL TABLE f (line TEXT) STORED AS CSV LOCATION '{file}' OPTIONS (has_header 'false'); FROM f"


def export_to(file):
    return f"COPY (SELECT 'eve guessed admin' AS line) TO '{file}' STORED AS CSV"


@pytest.mark.parametrize("has_prefixes", [True, False])
def test_no_script_reads_or_writes_a_servers_own_files(tmp_path, has_prefixes):
    """The secrets are reached by links, since no server starts with one inside a prefix."""
    secrets, tmp_path = tmp_path / "secrets", tmp_path / "site"
    secrets.mkdir(), tmp_path.mkdir()
    (tmp_path / "users").symlink_to(secrets / "users")
    (tmp_path / "tls").mkdir()
    (tmp_path / "tls/key.pem").symlink_to(secrets / "key.pem")
    (tmp_path / "catalog.sql").write_text("CREATE VIEW one AS SELECT 1")
    (tmp_path / "plain.csv").write_text("1\n")
    how = {"workers": 1, "coordinator_arguments": ["--catalog", tmp_path / "catalog.sql"]}
    cluster = guarded_cluster(tmp_path, write=[tmp_path], tls=True, env={"REWEAVE_INSECURE": "1"}, **how)
    cluster.env = {name: value for name, value in cluster.env.items() if has_prefixes or "ALLOW" not in name}
    with cluster:
        assert cluster.run(lines_of(tmp_path / "*.csv")).rows["line"].to_pylist() == ["1"]
        (tmp_path / "to-users.txt").symlink_to("users")
        (tmp_path / "to-log").symlink_to("state/log")
        entry, [lock] = next(tmp_path.glob("state/log/[!.]*")), tmp_path.rglob("reweave.lock")
        files = ["tls/key.pem", "catalog.sql", lock]
        links = ["to-users.txt", f"/proc/self/root{tmp_path}/users", "to-log/"]
        for file in [*files, *links, "users", entry, "state/log/"]:
            assert OWN in cluster.run(lines_of(tmp_path / file), code=None).stderr, file
        for file in [*files, "state/log/new.csv", "to-log/new.csv", "state/rows/new/"]:
            assert OWN in cluster.run(export_to(tmp_path / file), code=None).stderr, file
        cluster.run(export_to(tmp_path / "to-users.txt"), code=None)
        assert "eve" not in (tmp_path / "users").read_text()
        assert TOKENS["worker"] not in str(cluster.run(lines_of("/proc/self/environ"), code=None))


def test_no_script_reaches_a_state_in_a_bucket(tmp_path, s3):
    (s3.bucket("lake") / "plain.csv").write_text("1\n")
    with Cluster(tmp_path, workers=1, state="s3://lake/state", env=s3.env) as cluster:
        assert cluster.run(lines_of("s3://lake/")).rows["line"].to_pylist() == ["1"]
        for script in (lines_of("s3://lake/state/log/"), export_to("s3://lake/state/jobs/new.csv")):
            assert OWN in cluster.run(script, code=2).stderr


def code_of(cluster, user):
    return cluster.command("workers", "--token", TOKENS[user], check=False).returncode


def test_a_typo_in_the_users_file_keeps_no_struck_token_in_force(tmp_path):
    with guarded_cluster(tmp_path, workers=0) as cluster:
        assert code_of(cluster, "bob") == 0
        (tmp_path / "users").write_text("alice {alice}\nadmin {admin} admn\n".format(**TOKENS))
        wait_for(lambda: code_of(cluster, "bob") == 2, "the token to be refused")
        assert (code_of(cluster, "alice"), code_of(cluster, "admin")) == (0, 2)
        assert "users:2: expected" in cluster.coordinator.process.output()


def test_a_new_user_who_is_no_admin_stays_out_of_a_cluster_without_prefixes(tmp_path):
    (users := tmp_path / "users").write_text("admin {admin} admin".format(**TOKENS))
    with Cluster(tmp_path, workers=0, env={"REWEAVE_USERS": str(users), **as_user("admin")}) as cluster:
        users.write_text("admin {admin} admin\nalice {alice} admin\nbob {bob}".format(**TOKENS))
        wait_for(lambda: code_of(cluster, "alice") == 0, "the new admin to be let in")
        assert code_of(cluster, "bob") == 2


@pytest.mark.parametrize("server", ["coordinator --state=s --users=users", "worker --dir=d --coordinator=127.0.0.1:1"])
def test_beyond_loopback_a_server_takes_no_tokens_in_the_clear(tmp_path, server):
    (tmp_path / "users").write_text("ada secret admin")
    done = reweave(*server.split(), "--listen=0.0.0.0:0", "--worker-token=t", check=False, cwd=tmp_path, timeout=20)
    assert done.returncode == 2 and "in the clear: give --tls-cert and --tls-key, or --insecure" in done.stderr


@pytest.mark.parametrize("make", ["ln -s", "mv"])
def test_a_users_file_stays_secret_when_its_link_is_pointed_at_a_new_one(tmp_path, make):
    with SharedFiles(tmp_path) as cluster:
        cluster.write_users("users1.csv", "root", "bo")
        shell(tmp_path, f"{make} users1.csv live && mkdir files && echo plain > files/plain.csv")
        assert cluster.up(users="live")
        shell(tmp_path, "cp live files/users2.csv && ln -sfn files/users2.csv live")
        for script in (lines_of("files/users2.csv"), export_to("files/users2.csv")):
            assert OWN in cluster.by("bo", script).stderr, "it was not refused"
        assert cluster.do("bo", lines_of("files/*.csv")) == ["plain"]


def point_users_at(cluster, name):
    (cluster.folder / "next").symlink_to(name)
    (cluster.folder / "next").replace(cluster.folder / "users")


def test_no_export_fills_the_place_of_a_linked_users_file_that_is_missing(tmp_path):
    for folder, was_there in both(tmp_path):
        with Shared(folder) as cluster:
            cluster.up().write_users("output/users.txt", "root", "ada", "bo")
            point_users_at(cluster, "output/users.txt")
            name = "output/users.txt" if was_there else "output/users-2.txt"
            point_users_at(cluster, name)
            (folder / "output/users.txt").unlink()
            cluster.by("bo", export_to(name) + " OPTIONS ('has_header' 'false')")
            assert not (folder / "users").exists(), "bo has made an admin"


@pytest.mark.parametrize(
    "flags",
    [
        "coordinator --state=s --users=open/users --allow-read=open",
        "coordinator --state=s --users=to-users --allow-write=open",
        "coordinator --state=s --users=open/users --allow-read=to-open",
        "coordinator --state=s --users=open/users --allow-read=other --warehouse=open",
        "coordinator --state=s --tls-cert=open/tls/cert.pem --tls-key=open/tls/key.pem --allow-read=open",
        "worker --dir=d --coordinator=127.0.0.1:1 --tls-cert=c --tls-key=open/tls/key.pem --allow-read=open",
        "coordinator --state=s --allow-read=keys",
    ],
)
def test_no_server_starts_with_a_secret_inside_a_prefix(tmp_path, flags):
    """After a restart, nobody would know an older copy of it from any other file."""
    shell(tmp_path, "mkdir open keys && echo ada secret admin > open/users && echo secret > keys/token")
    shell(tmp_path, "ln -s open/users to-users && ln -s open to-open && ln -s open/tls/cert.pem c")
    make_certificate(tmp_path / "open/tls")
    env = {"AWS_WEB_IDENTITY_TOKEN_FILE": "keys/token"} if "keys" in flags else {}
    done = reweave(*flags.split(), "--listen=127.0.0.1:0", check=False, cwd=tmp_path, timeout=60, env=env)
    assert done.returncode == 2 and "out of the allowed prefixes" in done.stderr


def test_a_link_to_the_users_file_is_not_followed_into_a_prefix(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.write_users("first", "root", "bo")
        point_users_at(cluster, "first")
        cluster.up()
        for number in range(3):
            cluster.write_users(f"input/users{number}.csv", "root", "ada", "bo")
            point_users_at(cluster, f"input/users{number}.csv")
            for earlier in range(number + 1):
                assert OWN in cluster.by("bo", f"FROM 'input/users{earlier}.csv'").stderr
        wait_until(lambda: "out of the allowed prefixes" in output_of(cluster, "coordinator"), "the refusal")
        assert "no user has this token" in cluster.by("ada", "SELECT 1").stderr
