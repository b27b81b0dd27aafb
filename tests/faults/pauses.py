"""Short pauses of workers' processes, as some of hundreds of shared machines always have.

None is worth a reaction, so whatever is redone for them is the scheduler's own doing.
"""

import itertools
import random
from collections.abc import Iterator, Sequence
from typing import NamedTuple

SHORTEST_S, LONGEST_S = 1, 5
BURST_S = 8
# For how long a worker runs between two pauses of a burst.
BREATH_S = 0.2


class Pause(NamedTuple):
    start_s: float
    end_s: float
    worker: str


def scattered(draw: random.Random, workers: Sequence[str], share: float, duration_s: float) -> Iterator[Pause]:
    """At any time about this share of the workers is paused."""
    gap_s = (SHORTEST_S + LONGEST_S) / 2 / (share * len(workers))
    for start_s in itertools.takewhile(lambda start_s: start_s < duration_s, itertools.count(0, gap_s)):
        yield Pause(start_s, start_s + draw.uniform(SHORTEST_S, LONGEST_S), draw.choice(workers))


def burst(draw: random.Random, workers: Sequence[str], first_s: float) -> Iterator[Pause]:
    """For some seconds these workers all run only in spells, as the guests of one overloaded host do."""
    for worker in workers:
        start_s = first_s
        while start_s < first_s + BURST_S:
            end_s = start_s + draw.uniform(1.5, 2.5)
            yield Pause(start_s, end_s, worker)
            start_s = end_s + BREATH_S
