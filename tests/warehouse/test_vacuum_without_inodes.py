"""A VACUUM frees a disk on which no file can be made."""

from faults.mounts import mounted
from harness.command_line import both, in_warehouse, rows, shell
from harness.open_bugs import open_bug


@open_bug("promise", shows="No space left")
def test_a_vacuum_frees_a_disk_that_has_no_inode_left(tmp_path):
    for folder, lacks_inodes in both(tmp_path):
        with mounted(folder / "warehouse", "-t", "tmpfs", "-o", "size=8m,nr_inodes=200", "tmpfs"):
            create, insert = "CREATE TABLE t AS", "INSERT INTO t"
            for start in [create] + [insert] * 19:
                rows(in_warehouse(folder, f"{start} SELECT uuid() AS id FROM range(2000)"))
            rows(in_warehouse(folder, "TRUNCATE t"))
            fill = "touch $(seq -f warehouse/f%g 200)" if lacks_inodes else "cat /dev/zero > warehouse/filler"
            shell(folder, f"! {fill} 2> /dev/null")
            rows(in_warehouse(folder, "VACUUM t RETAIN 0 HOURS FORCE"))
