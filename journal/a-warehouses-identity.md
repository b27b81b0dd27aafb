# A warehouse's identity

**The problem.** The first statement makes a warehouse. So an empty folder is a new one, and so was [a bare mount point](bugs/a-second-catalog-on-a-bare-mount-point.md).
The catalog is a Delta table, and already has an id. The question was who remembers it.

Only the last was built. The others fell on paper.

| Option | Against |
|---|---|
| A command that makes a warehouse | One more step for everybody, and every program that follows the guide breaks |
| Each process remembers what it has read | Planners come and go, and a mount is most often missing just after a restart |
| A record in the job log | A new format, and going back to an older release deletes the log |
| **An empty file in `--state`, named by the location and the id** | A `run` without a cluster has no memory, and still begins a warehouse in any empty folder |

The id is in the file's name, so no damage to its bytes can close a warehouse. Only a fresh reading of the catalog looks at it. A reading that is kept
already checks that its version's file is the same.

A missing catalog leaves a job with an id in doubt, and does not fail it, since that catalog may have its commit.

A copy has the same id as its original. That is how [a resumed job](bugs/a-queued-job-wrote-to-the-old-warehouse.md) knows that its warehouse has moved,
and how [a copy](bugs/a-copy-changed-the-originals-table.md) knows the original's tables.

## Tables by path, and exports

These had the same fault: while its volume was away, an append made a second table on the mount point, and gave 0. But a table that was deleted on purpose must be made anew, and most exports go to a new path.

| Option | Against |
|---|---|
| Note each table's id, as for the catalog | It refuses every table that was deleted on purpose, and knows nothing of tonight's new export |
| A hidden file on the volume | It would have to be written above the output, where a job may have no rights |
| Note the device | Its number differs between machines and boots, and a bind mount has its parent's |
| **Note each folder on the way: its inode, and whether it is a mount point** | `rm -r out; mkdir out` can look the same, and is then refused until the folder has a file |

A folder counts as bare if it has another inode and holds no file, or if it was a mount point and now lacks what was written there. So a restored volume passes, and so does a standby that mounts the same files otherwise.
