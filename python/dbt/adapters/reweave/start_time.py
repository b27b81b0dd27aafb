"""A retry's `run_started_at`. It is this try's, but notes how the first try would have spelled each text made of it."""

from collections.abc import Callable
from datetime import date, datetime, timedelta
from typing import Any, ClassVar

# A shorter text, such as an hour alone, would be found where it means something else.
SHORTEST_SPELLING = 8


class StartTime(datetime):
    """Arithmetic and `astimezone` keep the class, and nothing else. So what it notes belongs to the class."""

    _since_first: ClassVar[timedelta]
    in_first_try: ClassVar[dict[str, str]] = {}

    @classmethod
    def of_retry(cls, time: datetime, first: datetime) -> "StartTime":
        cls._since_first = time - first
        return cls.combine(time, time.timetz())

    def _note(self, spell: Callable[[datetime], object]) -> None:
        time = datetime.combine(self, self.timetz())
        if len(text := str(spell(time))) >= SHORTEST_SPELLING:
            self.in_first_try[text] = str(spell(time - self._since_first))

    def strftime(self, format: str) -> str:
        self._note(lambda it: it.strftime(format))
        return super().strftime(format)

    def isoformat(self, *how: Any, **named: Any) -> str:
        self._note(lambda it: it.isoformat(*how, **named))
        return super().isoformat(*how, **named)

    def timestamp(self) -> float:
        self._note(lambda it: int(it.timestamp()))
        return super().timestamp()

    def replace(self, *parts: Any, **named: Any) -> Any:
        """A time that is cut, as to midnight, no longer lies as far from the first try's."""
        time = super().replace(*parts, **named)
        return datetime.combine(time, time.timetz()) if parts or named.keys() - {"tzinfo", "microsecond"} else time

    def date(self) -> date:
        self._note(datetime.date)
        return super().date()


def with_first_times(sql: str) -> str:
    for text, first in sorted(StartTime.in_first_try.copy().items(), key=lambda it: -len(it[0])):
        sql = sql.replace(text, first)
    return sql
