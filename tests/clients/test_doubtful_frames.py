"""Frames that could not be stored as they were given are refused before anything is sent."""

import datetime as dt
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from harness.package import package
from harness.warehouse import with_warehouse

reweave = package()
NOON = dt.datetime(2027, 1, 4, 12)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with with_warehouse(tmp_path_factory.mktemp("doubtful"), workers=1) as cluster:
        yield reweave.connect(cluster.address)


def back(client, frame):
    return client.sql("FROM f", frames={"f": frame})[0].to_pylist()


def objects(values):
    return pd.DataFrame({"x": pd.Series(values, dtype=object)})


@pytest.mark.parametrize(
    "values",
    [
        [NOON, 45000],
        [NOON, NOON.replace(tzinfo=dt.timezone(dt.timedelta(hours=9)))],
        [dt.timedelta(1), 5],
        [1.5, True],
        [[NOON.date()], [NOON]],
        [{"at": NOON.date()}, {"at": NOON}],
        [pd.Timestamp("2027-01-04 12:00:00.000000001")],
        [dt.time(12, tzinfo=dt.timezone(dt.timedelta(hours=9)))],
    ],
    ids=str,
)
def test_objects_that_arrow_would_change_are_refused(client, values):
    with pytest.raises(reweave.Error, match="convert it first"):
        back(client, objects(values))


@pytest.mark.parametrize(
    "values",
    [
        [1, 2.5, None, np.int32(3)],
        [Decimal("1.5"), 2],
        [True, np.True_, None],
        [NOON, pd.Timestamp(NOON), None],
        [[1, None], [], None],
        [{"a": 1, "b": "x"}, {"a": None, "b": "y"}],
        [b"x", None],
    ],
    ids=str,
)
def test_objects_of_one_kind_are_kept(client, values):
    assert back(client, objects(values)) == values


def test_a_stream_that_broke_off_is_not_taken_up_in_its_middle(client):
    def batch(n):
        if n == 2:
            raise OSError("the source is away")
        return pa.record_batch({"n": [n]})

    stream = pa.RecordBatchReader.from_batches(batch(1).schema, map(batch, [1, 2, 3]))
    for why in "the source is away", "open it anew":
        with pytest.raises(reweave.Error, match=why):
            back(client, stream)


def test_a_stream_that_was_read_elsewhere_is_not_taken_for_an_empty_table(client):
    stream = pa.table({"n": [1]}).to_reader()
    stream.read_all()
    with pytest.raises(reweave.Error, match="give an empty table"):
        back(client, stream)
    assert back(client, stream.schema.empty_table()) == []


def test_an_upload_does_not_cut_the_nanoseconds_of_times_with_mixed_offsets(client):
    for second, why in ("+01:00", "would change"), ("+02:00", "nanoseconds"):
        times = [pd.Timestamp(f"2027-01-04 10:00:00.123456789{offset}") for offset in ("+01:00", second)]
        with pytest.raises(reweave.Error, match=why):
            client.upload("scans", pd.DataFrame({"seen": times}))
