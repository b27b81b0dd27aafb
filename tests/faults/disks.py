"""What can happen to a worker's disk: it is small, it fills up, or its files are damaged.

Each function takes the folder that the disk is mounted on.
"""

import errno
import os
import subprocess


def _mount(size):
    return f'mkdir -p "$0" && mount -t tmpfs -o size={size} disk "$0"'


def for_one_process(folder, size):
    """What to put before a command to give it a disk in memory, which goes when its process does."""
    return ["unshare", "--mount", "sh", "-c", f'{_mount(size)} && exec "$@"', folder]


def fill(folder):
    """Takes all the room that is left, and returns whether the disk then said that it was full."""
    with open(folder / "filler", "ab", buffering=0) as filler:
        try:
            while True:
                filler.write(bytes(1 << 20))
        except OSError as error:
            return error.errno == errno.ENOSPC


def free(folder):
    (folder / "filler").unlink()


def swap_two_blocks(file):
    """Each keeps its checksum, so only their places are wrong."""
    data = file.read_bytes()
    middle = 8 + int.from_bytes(data[:4], "little")
    end = middle + 8 + int.from_bytes(data[middle : middle + 4], "little")
    assert end < len(data), "the file has only one block"
    file.write_bytes(data[middle:end] + data[:middle] + data[end:])


def flip_a_bit(file, random):
    with open(file, "r+b") as opened:
        place = random.randrange(file.stat().st_size // 2)
        byte = os.pread(opened.fileno(), 1, place)[0]
        os.pwrite(opened.fileno(), bytes([byte ^ 1 << random.randrange(8)]), place)
