"""Judges the exit codes of the commands in `command_load.py` against what the jobs and nodes really did."""

from types import SimpleNamespace as Event

import feature_judge
from feature_judge import FeatureJudge
from judge import MEMBERS

IDS = [*feature_judge.IDS, "O1", "O2", "O3", "O4"]
KILLED = 137
KILL_S = 8  # for the documents' 5 s, which start once the script's node has heard


class CommandJudge(FeatureJudge):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        judges = {"wait": self.waiting, "kill": self.killing, "runs": self.pruning, "drain": self.draining}
        for order in self.all["order"]:
            if order.verb in judges:
                judges[order.verb](order)
        saved: dict[str, str] = {}
        for e in self.all["errand"]:
            if e.is_saved or e.key in saved:
                holds = saved.setdefault(e.key, e.value) == e.value
                self.check("O3", holds, e.time, f"errand/{e.key} lost its checkpoint while it ran")

    def of(self, type: str, order: Event) -> list[Event]:
        return [e for e in self.all[type] if e.key == order.key]

    def rule(self, id: str, holds: object, order: Event) -> None:
        self.check(id, holds, order.time, f"{order.verb} of /{order.key} gave {order.code} [{order.text}]")

    def waiting(self, order: Event) -> None:
        kills = [e for e in self.of("order", order) if e.verb == "kill"]
        if any(e.code == 0 for e in kills):
            self.rule("O1 O2", order.code == KILLED, order)
        elif order.code == KILLED:  # A kill may have been recorded, though a fault kept it from saying so.
            self.rule("O1 O2", any(self.during(MEMBERS, e.began, e.time) for e in kills), order)
        else:
            endings = {e.status for e in self.of("errand_ends", order) if e.time < order.time}
            self.rule("O1", order.code in endings, order)

    def killing(self, order: Event) -> None:
        if order.code == 0:
            late = [e for e in self.of("errand", order) if e.time > order.time + KILL_S]
            self.rule(
                "O2", all(self.during([e.member], e.time - KILL_S, e.time, ["pause"]) for e in late), order
            )
        else:
            has_ended = any(e.time < order.time for e in self.of("errand_ends", order))
            self.rule("O2", has_ended or self.during(MEMBERS, order.began, order.time), order)

    def pruning(self, order: Event) -> None:
        self.rule("O3", order.code == 0, order)

    def draining(self, order: Event) -> None:
        self.rule("O4", [e.code == 0 for e in self.of("drained", order)] == [order.code == 0], order)
