"""Takes a backup of a coordinator's `--state`, and restarts it on that."""

import shutil

from .processes import wait_for


def copy_state(cluster):
    """Keeps what a snapshot of the coordinator's disk would hold now."""
    cluster.coordinator.process.pause()
    saved = cluster.folder / "saved-state"

    def copy():
        # A call that was under way when the process stopped may still remove a file.
        shutil.rmtree(saved, ignore_errors=True)
        try:
            return shutil.copytree(cluster.state, saved)
        except shutil.Error:
            return None

    wait_for(copy, "a copy of the state")
    cluster.coordinator.process.resume()


def restart_on_the_copy(cluster):
    """Without a copy, the state comes back empty."""
    cluster.coordinator.process.kill()
    shutil.rmtree(cluster.state)
    if (cluster.folder / "saved-state").exists():
        (cluster.folder / "saved-state").rename(cluster.state)
    cluster.coordinator.start()
