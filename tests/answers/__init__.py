"""Tables, queries and comparisons for the suites that check the answers of arbitrary SQL."""

from .compare import assert_close_rows
from .tables import Tables, assert_spread, largest_task, splits

__all__ = ["Tables", "assert_close_rows", "assert_spread", "largest_task", "splits"]
