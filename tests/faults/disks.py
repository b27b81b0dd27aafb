"""What can happen to a worker's disk: it is small, it fills up, its files are damaged, or it comes back old or empty.

Each function takes the folder that the disk is mounted on. The fault tests and the audit share them.
"""

import errno
import os
import subprocess
from pathlib import Path


def _mount(size):
    return f'mkdir -p "$0" && mount -t tmpfs -o size={size} disk "$0"'


def for_one_process(folder, size):
    """What to put before a command to give it a disk in memory, which goes when its process does."""
    return ["unshare", "--mount", "sh", "-c", f'{_mount(size)} && exec "$@"', folder]


def mount(folder, size):
    """A disk in memory that outlasts the processes which use it. The caller needs a mount namespace of its own."""
    subprocess.run(["sh", "-c", _mount(size), folder], check=True)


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


def save(folder, copy):
    """Files may come and go while they are copied, as they would under a snapshot."""
    subprocess.run(["rm", "-rf", copy], check=True)
    subprocess.run(["cp", "-a", folder, copy], stderr=subprocess.DEVNULL, check=False)


def wipe(folder):
    subprocess.run(["find", folder, "-mindepth", "1", "-delete"], check=True)


def restore(folder, copy):
    wipe(folder)
    subprocess.run(["cp", "-a", f"{copy}/.", folder], check=True)


def flip_a_bit(file, random):
    with open(file, "r+b") as opened:
        place = random.randrange(file.stat().st_size // 2)
        byte = os.pread(opened.fileno(), 1, place)[0]
        os.pwrite(opened.fileno(), bytes([byte ^ 1 << random.randrange(8)]), place)


def damage_every_file(folder, random):
    """Deletes, shortens or garbles each file that has data, and returns how many there were."""
    damaged = 0
    for path in [path for path in Path(folder).rglob("*") if path.is_file()]:
        try:
            if size := path.stat().st_size:
                with open(path, "r+b") as file:
                    match random.choice(["delete", "shorten", "garble", "garble"]):
                        case "delete":
                            path.unlink()
                        case "shorten":
                            file.truncate(size // 2)
                        case "garble":
                            for offset in range(random.randrange(size), size, 997):
                                file.seek(offset)
                                file.write(random.randbytes(1))
                damaged += 1
        except FileNotFoundError:
            continue
    return damaged
