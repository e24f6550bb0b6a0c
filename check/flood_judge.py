"""Judges the promises that `flood_load.py` exercises, on top of those that `call_judge.py` does."""

from types import SimpleNamespace as Event

import call_judge
from call_judge import CallJudge
from faults import NODES, SILENCES
from feature_judge import described, is_value
from judge import STALL_S, driver_of

RULES = {"stretch": "X1", "bundle": "X2", "runs": "X3"}
IDS = [*call_judge.IDS, *RULES.values(), "X4"]


class FloodJudge(CallJudge):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        for kind, id in RULES.items():
            for r in self.requests[kind]:
                self.check(id, r.outcome == r.expected, r.end, f"expected {r.expected} of {described(r)}")
        for e in self.all["repeated"]:
            self.notes["traced calls were counted"] += e.of
            self.notes["traced calls ran again"] += e.count
            if not self.excuses_a_repeat(e.key, self.made[e.key].time, e.time):
                what = f"{e.count} of the {e.of} calls of {e.key} ran again with no loss {e.numbers}"
                self.check("X4", not e.count, e.time, what)

    def excuses_a_repeat(self, key: str, start: float, end: float) -> bool:
        """A drain excuses none, and nor does a driver's stall of up to 15 s."""
        losses = [f for f in self.during(NODES, start - 10, end) if f.kind != "term"]
        silences = self.during([driver_of(key)[0]], start, end, SILENCES)
        was_shot = any(start <= e.time <= end for e in self.all["shot"])
        return bool(losses) or was_shot or any(f.end - f.time > STALL_S for f in silences)

    def finishes(self, driver: str) -> list[float]:
        """These tasks record no runs, so their answers show that the job goes on."""
        answers = (r for r in self.all["request"] if r.kind in RULES and r.member == driver and is_value(r))
        return super().finishes(driver) + [r.end for r in answers]
