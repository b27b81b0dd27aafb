"""What a tool may ask about the server in Flight SQL, which the drivers in the other tests do not."""

import pyarrow as pa
import pyarrow.flight
import pytest
from harness.clients import flight


def field(number, value):
    """Protocol Buffers, for a value of under 16 KiB."""
    return bytes([number << 3 | 2, len(value) & 127 | 128, len(value) >> 7]) + value


def ask(cluster, command, fields=b""):
    packed = field(1, f"type.googleapis.com/arrow.flight.protocol.sql.{command}".encode()) + field(2, fields)
    with pa.flight.connect(f"grpc://{cluster.coordinator.address}") as client:
        info = client.get_flight_info(pa.flight.FlightDescriptor.for_command(packed))
        rows = client.do_get(info.endpoints[0].ticket).read_all()
    assert rows.schema == info.schema
    return rows.to_pylist()


def test_each_listed_type_can_be_used_as_it_is_described(cluster):
    texts = {"DATE": "2027-01-02", "TIME": "03:04:05", "TIMESTAMP": "2027-01-02 03:04:05", "BOOLEAN": "true"}
    casts = [
        'CAST({}{}{} AS {name}) AS "{name}"'.format(
            it["literal_prefix"] or "",
            texts.get(it["type_name"], "41"),
            it["literal_suffix"] or "",
            name=it["type_name"],
        )
        for it in ask(cluster, "CommandGetXdbcTypeInfo")
    ]
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT {', '.join(casts)}")
        [row] = cursor.fetch_arrow_table().to_pylist()
    assert (row["BIGINT"], row["VARCHAR"], row["BYTEA"], str(row["DATE"])) == (41, "41", b"A", "2027-01-02")


def test_a_type_is_found_by_its_number_in_odbc(cluster):
    assert [it["type_name"] for it in ask(cluster, "CommandGetXdbcTypeInfo", bytes([1 << 3, 12]))] == ["VARCHAR"]


@pytest.mark.parametrize(
    ("command", "fields"),
    [("CommandGetTables", field(3, b"%_" * 5000)), ("CommandGetSqlInfo", field(1, b"\1" * 5000))],
    ids=["pattern", "list"],
)
def test_an_overlong_filter_is_refused(cluster, command, fields):
    with pytest.raises(pa.ArrowInvalid, match="4096 bytes"):
        ask(cluster, command, fields)


def test_what_is_not_supported_is_named(cluster):
    with pytest.raises(pa.ArrowNotImplementedError, match="does not support CommandStatementSubstraitPlan"):
        ask(cluster, "CommandStatementSubstraitPlan")
