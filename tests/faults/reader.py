"""An analyst who reads the output table again and again while the job runs."""

import threading

import deltalake


class Reader:
    def __init__(self, location):
        # Each different table that it saw, with its version.
        self.seen = []
        self.errors = []
        self._location = str(location)
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._poll)

    def __enter__(self):
        self._read()
        self._thread.start()
        return self

    def __exit__(self, *_):
        self.stop()

    def stop(self):
        """Reads one last time."""
        self._stopping.set()
        self._thread.join()

    def _poll(self):
        while not self._stopping.wait(0.1):
            self._read()
        self._read()

    def _read(self):
        try:
            table = deltalake.DeltaTable(self._location)
            sight = table.version(), table.to_pyarrow_table()
        except Exception as error:
            self.errors.append(error)
        else:
            if not self.seen or sight != self.seen[-1]:
                self.seen.append(sight)
