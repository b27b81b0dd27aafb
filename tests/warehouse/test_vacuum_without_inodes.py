"""A VACUUM frees a disk on which no file can be made."""

from faults.mounts import mounted
from harness import Cluster, wait_for
from harness.command_line import both, in_warehouse, rows, shell
from harness.commits import crash_at, overwrite, who_is_in
from harness.open_bugs import open_bug

SMALL_DISK = ["-t", "tmpfs", "-o", "size=8m,nr_inodes=200", "tmpfs"]


def test_a_vacuum_frees_a_disk_that_has_no_inode_left(tmp_path):
    for folder, lacks_inodes in both(tmp_path):
        with mounted(folder / "warehouse", *SMALL_DISK):
            create, insert = "CREATE TABLE t AS", "INSERT INTO t"
            for start in [create] + [insert] * 19:
                rows(in_warehouse(folder, f"{start} SELECT uuid() AS id FROM range(2000)"))
            rows(in_warehouse(folder, "TRUNCATE t"))
            fill = "touch $(seq -f warehouse/f%g 200)" if lacks_inodes else "cat /dev/zero > warehouse/filler"
            shell(folder, f"! {fill} 2> /dev/null")
            rows(in_warehouse(folder, "VACUUM t RETAIN 0 HOURS FORCE"))
            assert not list(folder.glob("warehouse/tables/*/*.parquet"))


def fill_after_an_overwrite(cluster, disk, fill):
    for who in range(12):
        cluster.run(overwrite(disk / "t", who))
    shell(disk, f"! {fill} 2> /dev/null")


def test_a_cluster_frees_inodes_too(tmp_path):
    with mounted(disk := tmp_path / "disk", *SMALL_DISK), Cluster(tmp_path, workers=1) as cluster:
        fill_after_an_overwrite(cluster, disk, "touch $(seq 200)")
        cluster.run(f"VACUUM '{disk}/t' RETAIN 0 HOURS FORCE")
        assert who_is_in(disk / "t") == ["11"] and len(list(disk.glob("t/*.parquet"))) == 1


@open_bug("promise", shows="it has deleted without a commit")
def test_a_vacuum_of_a_full_disk_deletes_nothing_before_its_commit(tmp_path):
    """Until that it can be cancelled."""
    with mounted(disk := tmp_path / "disk", *SMALL_DISK):
        with Cluster(tmp_path, workers=1) as cluster:
            fill_after_an_overwrite(cluster, disk, "cat /dev/zero > filler")
        with Cluster(tmp_path / "other", workers=1, coordinator_env=crash_at("before_intent")) as cluster:
            cluster.submit(f"VACUUM '{disk}/t' RETAIN 0 HOURS FORCE")
            wait_for(lambda: not cluster.coordinator.process.running, "the moment before the commit")
        assert len(list(disk.glob("t/_delta_log/*.json"))) == 12
        assert len(list(disk.glob("t/*.parquet"))) == 12, "it has deleted without a commit"
