"""Names for the parts of a campaign's record, which is plain JSON so that it can be saved and judged again."""

from typing import Any

Record = dict[str, Any]
Job = dict[str, Any]
Event = dict[str, Any]
# The promise, where it was broken, and how.
Violation = tuple[str, str, str]
