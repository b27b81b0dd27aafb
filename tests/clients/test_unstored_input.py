"""What cannot be stored as it was meant is refused, and stalls nobody."""

import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import polars
import pytest
from adbc_driver_manager import Error as DriverError
from harness.command_line import both
from harness.drivers import adbc
from harness.package import package
from harness.site import role, sql, warehouse


@pytest.mark.parametrize("last", ["CREATE TABLE t (n INT)", "CREATE SCHEMA s"])
def test_a_drivers_view_before_another_definition_is_stored_or_refused(tmp_path, last):
    for folder, is_followed in both(tmp_path):
        with warehouse(folder) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
            script = "CREATE VIEW v AS SELECT 1 AS n; " + last * is_followed
            with suppress(*[DriverError] * is_followed):
                cursor.executescript(script)
                assert sql(cluster, "FROM v") == ["1"]


def test_a_drivers_dump_of_many_inserts_does_not_stall_the_coordinator(tmp_path):
    """Both calls are refused. `execute` is so as it is prepared, before the coordinator splits the script."""

    def send(call, script):
        with suppress(DriverError), adbc(cluster) as connection, connection.cursor() as cursor:
            getattr(cursor, call)(script)

    dump = "".join(f"INSERT INTO t VALUES ({n});\n" for n in range(35_000))
    for folder, is_split in both(tmp_path):
        with ThreadPoolExecutor() as pool, warehouse(folder) as cluster:
            sent = pool.submit(send, "executescript" if is_split else "execute", dump)
            while wait([sent], 1).not_done:
                assert any(role(cluster.addresses[0]) for _ in range(4)), "no answer to /health for 8 s"


@pytest.mark.parametrize("convert", [lambda it: it.lazy().collect_batches(), polars.DataFrame.to_arrow])
def test_the_package_does_not_store_the_addresses_of_polars_objects(tmp_path, convert):
    for folder, is_object in both(tmp_path):
        with warehouse(folder) as cluster, suppress(*[package().Error] * is_object):
            tenant = uuid.UUID(int=1)
            frame = convert(polars.DataFrame({"tenant": [tenant if is_object else str(tenant)]}))
            package().connect(cluster.addresses[0]).sql("CREATE TABLE t AS FROM f", frames={"f": frame})
            assert sql(cluster, "FROM t") == [str(tenant)]


def test_a_bound_number_of_months_is_not_added_as_days(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT 1")
        with pytest.raises(DriverError, match="write an interval"):
            cursor.execute("SELECT DATE '2027-01-04' + ? month", (1,))
