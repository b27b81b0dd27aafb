"""A job's events, as dictionaries."""

import json


class Events(list):
    @classmethod
    def parse(cls, text):
        return cls(json.loads(line) for line in text.splitlines())

    def of(self, *kinds, **fields):
        """Such as `events.of("task_started", stage=2, reason="first")`."""
        return Events(
            event
            for event in self
            if event["event"] in kinds and all(event.get(name) == value for name, value in fields.items())
        )

    def stages(self):
        """The `stage_planned` event of each stage, by number."""
        return {event["stage"]: event for event in self.of("stage_planned")}

    def reruns(self):
        """Each start of a task that had been started before."""
        seen, reruns = set(), Events()
        for event in self.of("task_started"):
            if (event["stage"], event["task"]) in seen:
                reruns.append(event)
            seen.add((event["stage"], event["task"]))
        return reruns
