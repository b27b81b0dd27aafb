"""No script reaches a server's own files, and its tokens are good for just as long as the users file has them."""

import pytest
from harness import Cluster, reweave, wait_for
from harness.clients import TOKENS, as_user, guarded_cluster
from harness.command_line import both, shell
from harness.open_bugs import open_bug
from harness.users import Shared, SharedFiles

OWN = "a server's own secrets"


def lines_of(file):
    return f"CREATE EXTERNAL TABLE f (line TEXT) STORED AS CSV LOCATION '{file}' OPTIONS (has_header 'false'); FROM f"


def export_to(file):
    return f"COPY (SELECT 'eve guessed admin' AS line) TO '{file}' STORED AS CSV"


@pytest.mark.parametrize("has_prefixes", [True, False])
def test_no_script_reads_or_writes_a_servers_own_files(tmp_path, has_prefixes):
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
        cluster.write_users("files/users1.csv", "root", "bo")
        shell(tmp_path, f"{make} files/users1.csv live && echo plain > files/plain.csv")
        assert cluster.up(users="live")
        shell(tmp_path, "cp live files/users2.csv && ln -sfn files/users2.csv live")
        for script in (lines_of("files/users2.csv"), export_to("files/users2.csv")):
            assert OWN in cluster.by("bo", script).stderr, "it was not refused"
        assert cluster.do("bo", lines_of("files/*.csv")) == ["plain"]


def point_users_at(cluster, name):
    (cluster.folder / "next").symlink_to(name)
    (cluster.folder / "next").replace(cluster.folder / "users")


def test_no_export_fills_the_place_of_a_linked_users_file_that_is_missing(tmp_path):
    for folder, is_repointed in both(tmp_path):
        with Shared(folder) as cluster:
            cluster.write_users("output/users.txt", "root", "ada", "bo")
            point_users_at(cluster, "output/users.txt")
            cluster.up()
            name = "output/users-2.txt" if is_repointed else "output/users.txt"
            point_users_at(cluster, name)
            (folder / "output/users.txt").unlink()
            cluster.by("bo", export_to(name) + " OPTIONS ('has_header' 'false')")
            assert not (folder / "users").exists(), "bo has made an admin"


@open_bug("security", shows="token-of-root")
def test_a_former_users_file_stays_secret_after_a_restart(tmp_path):
    with Shared(tmp_path) as cluster:
        for number in range(2):
            cluster.write_users(f"input/users{number}.csv", "root", "ada", "bo")
            point_users_at(cluster, f"input/users{number}.csv")
            assert "token-of-root" not in cluster.up().by("bo", "FROM 'input/users0.csv'").stdout
            cluster.down()


def test_a_users_file_stays_secret_after_its_link_has_moved_on_twice(tmp_path):
    with Shared(tmp_path) as cluster:
        for number in range(3):
            cluster.write_users(f"input/users{number}.csv", "root", "ada", "bo")
            point_users_at(cluster, f"input/users{number}.csv")
            if number == 0:
                cluster.up()
            for earlier in range(number + 1):
                assert "token-of-root" not in cluster.by("bo", f"FROM 'input/users{earlier}.csv'").stdout
