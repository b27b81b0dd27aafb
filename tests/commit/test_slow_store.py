"""A store that is slow, but answers, keeps no outcome from being told."""

from harness.open_bugs import open_bug
from harness.warehouse import with_warehouse


@open_bug("promise", shows="it is slow to answer")
def test_a_cancel_is_confirmed_on_a_slow_store(tmp_path, s3):
    s3.bucket("bucket")
    with with_warehouse(tmp_path, "s3://bucket/wh", workers=1, env=s3.env) as cluster:
        cluster.run("CREATE TABLE t (n BIGINT)")
        cluster.run("INSERT INTO t SELECT 1 // value FROM range(2)", id="load", code=1)
        s3.misbehave(delay_ms=500)
        cancel = cluster.command("cancel", "load", check=False)
        assert cancel.returncode == 0, cancel.stderr
