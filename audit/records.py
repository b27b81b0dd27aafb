"""Names for the parts of a campaign's record, which is plain JSON so that it can be saved and judged again."""

from typing import Any

Record = dict[str, Any]
Job = dict[str, Any]
Event = dict[str, Any]
# The promise, where it was broken, and how.
Violation = tuple[str, str, str]
# One commit to a table of the warehouse, or to its catalog.
Version = dict[str, Any]
# Its day, the job that wrote it, its id and its value.
Row = tuple[int, str, int, int]
