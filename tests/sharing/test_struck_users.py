"""A request that is open when its user is struck goes no further."""

import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from harness.site import wait_until
from harness.users import Shared


@pytest.mark.parametrize(("struck", "later_batches"), [("bo", 1), ("bo", 0), ("ada", 1)])
def test_a_user_who_is_struck_during_an_ingest_submits_no_job(tmp_path, struck, later_batches):
    def batches():
        yield pa.record_batch({"n": range(2_000_000, 3_500_000)})
        wait_until(lambda: list(tmp_path.glob("warehouse/_reweave_overflow/uploads/*")), "the first part")
        cluster.write_users("users", *{"root", "ada", "bo"} - {struck})
        wait_until(lambda: "no user has this token" in cluster.by(struck, "SELECT 1").stderr, "the strike")
        yield from [pa.record_batch({"n": [666]})] * later_batches

    with Shared(tmp_path) as cluster:
        cluster.up().do("bo", "CREATE TABLE t AS SELECT 1 AS n")
        login = {"username": "bo", "password": "token-of-bo"}
        with dbapi.connect(f"grpc://{cluster.addresses[0]}", login, autocommit=True) as it, it.cursor() as cursor:
            stream = pa.RecordBatchReader.from_batches(pa.schema({"n": pa.int64()}), batches())
            if struck == "bo":
                with pytest.raises(dbapi.Error):
                    cursor.adbc_ingest("t", stream, mode="replace")
            else:
                cursor.adbc_ingest("t", stream, mode="replace")
        assert cluster.do("root", "SELECT min(n) FROM t") == ["1" if struck == "bo" else "666"]
