"""An append lands exactly once under faults, while the `deltalake` package appends to the same table and compacts it."""

import collections
import threading

import deltalake
import pyarrow as pa
import pytest
from deltalake.exceptions import CommitFailedError
from faults import Trial, catalog
from harness import job_files

# The job's rows are the number of scans of each parcel, all of which are positive. The other writer's are negative.
QUERY = "SELECT parcel_id AS key, count(*) AS n FROM scans GROUP BY parcel_id"


class OtherWriter:
    """Appends one row at a time, as fast as it can, and compacts the table after every fifth."""

    def __init__(self, location):
        self.appended, self.compactions, self.errors = [], 0, []
        self._location, self._stopping = location, threading.Event()
        self._thread = threading.Thread(target=self._write)
        self._thread.start()

    def stop(self):
        self._stopping.set()
        self._thread.join()

    def _write(self):
        while not self._stopping.wait(0.05):
            n = -1 - len(self.appended)
            try:
                deltalake.write_deltalake(self._location, pa.table({"key": [0], "n": [n]}), mode="append")
                self.appended.append(n)
                if n % 5 == 0:
                    self.compactions += deltalake.DeltaTable(self._location).optimize.compact()["numFilesAdded"]
            except CommitFailedError:
                # It lost too many races in a row, and committed nothing.
                continue
            except Exception as error:
                self.errors.append(error)


class AppendTrial(Trial):
    def __init__(self, folder, data, seed=0, **how):
        copy = f"COPY ({QUERY}) TO '${{output}}' STORED AS DELTA OPTIONS ('mode' 'append')"
        previous = pa.table({"key": [0], "n": [0]})
        super().__init__(
            folder, data, seed, script=job_files("nightly")[0].read_text() + copy, previous=previous, **how
        )

    def __enter__(self):
        super().__enter__()
        self.other = OtherWriter(self.output)
        self._stack.callback(self.other.stop)
        return self

    def finish(self):
        self.run_until(lambda: not self.job.client.running and self.other.compactions, "the job and a compaction")
        again = self.cluster.run(self.script, parameters=self.parameters, options=self.options, id=self.job.id)
        self.other.stop()
        result = super().finish()
        assert again.events.of("job_committed") == result.events.of("job_committed")
        return result

    def check_table(self, commits):
        """The reader saw none of the job's rows and then all of them once, and nothing of the other's was lost."""
        assert not self.reader.errors and not self.other.errors, (self.reader.errors[:3], self.other.errors[:3])
        expected = self.data.connect().sql(QUERY).to_arrow_table().sort_by("key")
        (version,) = [it["version"] for it in deltalake.DeltaTable(self.output).history() if "reweaveJob" in it]
        for seen_version, table in self.reader.seen:
            ours = table.filter(pa.compute.field("n") > 0).sort_by("key")
            assert ours.equals(expected) if seen_version >= version else len(ours) == 0
        theirs = self.reader.seen[-1][1].filter(pa.compute.field("n") < 0)["n"].to_pylist()
        assert collections.Counter(theirs) == collections.Counter(self.other.appended)
        assert self.reader.seen[-1][0] >= version


@pytest.mark.parametrize("seed", range(4))
def test_three_faults_from_a_seed(tmp_path, data, seed):
    with AppendTrial(tmp_path, data, seed, workers=6, s3=seed % 2 == 1) as trial:
        catalog.strike_at_random(trial)
        trial.finish()


@pytest.mark.parametrize("step", catalog.COMMIT_STEPS)
def test_a_coordinator_dies_at_each_step_of_the_commit(tmp_path, data, step):
    with AppendTrial(tmp_path, data, coordinator_env={"REWEAVE_CRASH_AT": step}) as trial:
        trial.start()
        trial.run_until(lambda: not trial.cluster.coordinator.running, "the coordinator to die")
        compactions = trial.other.compactions
        trial.run_until(lambda: trial.other.compactions > compactions, "a compaction meanwhile")
        trial.cluster.coordinator.start()
        trial.finish()


@pytest.mark.parametrize("fault", ["fail_after_write", "hang_after_write"])
def test_the_commit_is_made_but_not_confirmed(tmp_path, data, fault):
    with AppendTrial(tmp_path, data, s3=True) as trial:
        trial.start()
        catalog.faulty_store(trial, only="_delta_log", times=2, **{fault: 1})
        trial.finish()
