"""A trial is one job on one build, with its options and faults. It is written as `BUILD[,NAME=VALUE]...`.

| Name | Value |
|---|---|
| `job` | `nightly` (the default), `late-scans` or `plain` |
| `lose`, `freeze`, `stall` | How many workers are silently lost, frozen with their machine, or stopped as a process |
| `every` | Seconds between silent losses, from a random phase |
| `during` | `FROM-UNTIL`, in seconds. The default is the duration of the latest calm trial of the same build and job |
| `late` | The stages late in which a worker is silently lost, by the first words of their titles, such as `scan+join+window` |
| `wave` | The stage early in which a fifth of the workers are silently lost at once, by the first word of its title |
| `each` | Workers on each machine, which share its core and memory, and fail together. The default is 1 |
| `seed` | Of the victims and the times |
| In capitals | A variable in the environment of the coordinator and the workers |
| Any other | An option of the job |

Every machine draws the same faults from a trial and carries out its own, so a fault needs no message and comes on time.
Only the victims of `late` and `wave` wait for a word from the head.
"""

import random
import re
from dataclasses import dataclass

FAULT_KINDS = ("lose", "freeze", "stall")
# A trial with `every` and no `during` goes on losing workers for this long.
LONGEST_JOB_S = 3600
# The share of a stage's tasks after which it is late in that stage.
LATE_SHARE = 0.9
# A wave comes after this share of its stage's tasks, and takes one worker in this many.
WAVE_SHARE = 0.3
WAVE_ONE_IN = 5


@dataclass(order=True)
class Fault:
    after_s: float
    kind: str
    worker: int


class Trial:
    def __init__(self, text):
        self.text = text
        self.build, *pairs = text.split(",")
        settings = dict(pair.split("=", 1) for pair in pairs)
        self.job = settings.pop("job", "nightly")
        self.seed = int(settings.pop("seed", 1))
        self.each = int(settings.pop("each", 1))
        self.victims = {kind: int(settings.pop(kind, 0)) for kind in FAULT_KINDS}
        # For each stage that loses workers, the share of its tasks after which it does.
        self.late = dict.fromkeys(settings.pop("late").split("+") if "late" in settings else [], LATE_SHARE)
        self.wave = settings.pop("wave", None)
        self.late |= {self.wave: WAVE_SHARE} if self.wave else {}
        self.every_s = float(settings.pop("every", 0))
        self.during_s = tuple(map(float, settings.pop("during").split("-"))) if "during" in settings else None
        self.environment = {name: value for name, value in settings.items() if name.isupper()}
        self.options = {"broadcast_limit": "0"} | {n: value for n, value in settings.items() if not n.isupper()}

    def is_calm(self):
        return not self.every_s and not self.late and not any(self.victims.values())

    def is_baseline_of(self, other):
        """Whether this is the other trial without its faults."""
        same = ("build", "job", "each", "environment", "options")
        return self.is_calm() and all(getattr(self, name) == getattr(other, name) for name in same)

    def needs_baseline(self):
        return any(self.victims.values()) and not self.during_s

    def stages_that_lose(self, workers, worker):
        """Those of `late` whose victim this worker is."""
        victims = random.Random(f"late {self.seed}").sample(range(workers), workers)
        stages = [stage for stage in self.late for _ in range(workers // WAVE_ONE_IN if stage == self.wave else 1)]
        return [stage for stage, victim in zip(stages, victims, strict=False) if victim == worker]

    def stages_near_their_end(self, stages):
        """Those of `late` that have come so far. A stage that only samples its input does not count."""
        for word, share in self.late.items():
            named = (s for s in stages if re.split(r"\W", s["title"])[0] == word and "sample" not in s["title"])
            if (stage := next(named, None)) and share * stage["tasks"] <= stage["finished"] < stage["tasks"]:
                yield word

    def draw_faults(self, workers, calm_s):
        """The faults in order of time. No machine has two, unless there are more faults than machines."""
        draw = random.Random(self.seed)
        first, last = self.during_s or (0, calm_s)
        times = [(draw.uniform(first, last), kind) for kind, count in self.victims.items() for _ in range(count)]
        if self.every_s:
            after_s = first + draw.uniform(0, self.every_s)
            while after_s < (last if self.during_s else LONGEST_JOB_S):
                times.append((after_s, "lose"))
                after_s += self.every_s
        victims = draw.sample(range(workers), workers)
        return [Fault(*fault, victims[index % workers]) for index, fault in enumerate(sorted(times))]
