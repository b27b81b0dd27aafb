"""Draws a job's stages in place, in a notebook or on a terminal. Anywhere else it draws nothing."""

import shutil
import sys

BAR_WIDTH = 20


class Progress:
    def __init__(self, is_wanted):
        self._is_wanted = is_wanted
        self._display = None
        self._lines_drawn = 0

    def show(self, stages, time_left):
        lines = [f"{_bar(finished, tasks)} {words}" for finished, tasks, words in stages]
        lines += [time_left] if time_left else []
        if self._is_wanted and lines:
            if _is_notebook():
                self._draw_in_notebook(lines)
            elif sys.stderr.isatty():
                self._draw_on_terminal(lines)

    def keep(self):
        """Leaves what is on the terminal, because other text is about to follow it."""
        self._lines_drawn = 0

    def _draw_in_notebook(self, lines):
        from IPython.display import Pretty, display

        text = Pretty("\n".join(lines))
        if self._display:
            self._display.update(text)
        else:
            self._display = display(text, display_id=True)

    def _draw_on_terminal(self, lines):
        # The cursor cannot go back over lines that have wrapped or scrolled away.
        width, height = shutil.get_terminal_size()
        lines = [line[: width - 1] for line in lines[1 - height :]]
        sys.stderr.write("\x1b[F" * self._lines_drawn + "\r\x1b[J" + "".join(f"{line}\n" for line in lines))
        sys.stderr.flush()
        self._lines_drawn = len(lines)


def _bar(finished, tasks):
    return ("━" * (BAR_WIDTH * finished // max(tasks, 1))).ljust(BAR_WIDTH, "─")


def _is_notebook():
    ipython = sys.modules.get("IPython")
    return ipython is not None and hasattr(ipython.get_ipython(), "kernel")
