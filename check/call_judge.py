"""Judges the promises that `call_load.py` exercises, on top of those that `command_judge.py` does."""

import json
from itertools import groupby, pairwise
from math import inf
from operator import itemgetter
from types import SimpleNamespace as Event

import command_judge
from command_judge import CommandJudge
from faults import NODES
from feature_judge import described, grouped, is_value, take_turns
from judge import DRAIN_S, GONE, LOOKS_DEAD_S, MEMBERS, driver_of, move_of

IDS = [*command_judge.IDS, "A9", "A10", "A11", "A12", "A13", "A14", "A15", "V1"]
FAILED, WITHDRAWN = "fallback", "withdrawn"
LOSES_TASKS_S = 24  # A driver that is silent for this long loses its running tasks and its actors.


class CallJudge(CommandJudge):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        is_gentle = all(f.kind == "term" for f in self.faults) and not any(e.code for e in self.all["exit"])
        self.has_only_drains = bool(self.faults) and is_gentle and not self.all["shot"]
        self.starts = grouped(self.all["tallied"], "caller", "number")
        for part in (self.tallies, self.fences, self.drivers_calls, self.tasks_calls, self.queues):
            part()
        for r in self.requests["plan"]:
            self.check("V1", r.outcome == r.expected, r.end, f"expected {r.expected} of {described(r)}")
            makers = [e.pid for e in self.all["planning"] if e.key == r.key]
            has_outlived = bool(makers) and self.died.get(makers[-1], inf) < r.time
            self.notes["plans were read after their worker's death"] += has_outlived
        for e in self.all["shown"]:
            text = " ".join(e.text.split())
            is_final = "still pending" not in text and "not confirmed" not in text
            self.check("A11", is_final, e.time, f"{e.key} was shown a provisional {e.error} [{text}]")
        self.notes["provisional errors of calls were read again"] += len(self.all["provisional"])

    def was_idle(self, node: str, runs: list, start: float, end: float) -> bool:
        """These tasks record no runs, but say when they keep a CPU, and for how long."""
        spans = [Event(time=e.time, end=e.time + e.seconds) for e in self.all["working"] if e.member == node]
        return super().was_idle(node, sorted(runs + spans, key=lambda e: e.time), start, end)

    def could_not_drain(self, exit: Event) -> bool:
        """A drain waits for an actor with no restart. One must have been there throughout, and been held."""
        [began] = [f.time for f in self.faults if f.id == exit.fault]
        movable = {e.key for e in self.all["actor"] if e.restarts}
        ends = [
            min(self.died.get(life.pid, inf), self.held_until(life), exit.time)
            for life in self.all["constructed"]
            if life.member == exit.of and life.time < began + 0.5 and life.key not in movable
        ]
        return super().could_not_drain(exit) or any(end >= began + DRAIN_S for end in ends)

    def held_until(self, life: Event) -> float:
        """When the last move ended that had created or called this actor."""
        keys = {life.key, *(e.caller for e in self.all["called"] if e.pid == life.pid)}
        return max(self.done.get(move_of(key), self.died.get(driver_of(key)[1], inf)) for key in keys)

    def tallies(self) -> None:
        retries = {e.key: e.retries for e in self.all["tally_made"]}
        for (pid, caller), runs in grouped(self.all["tallied"], "pid", "caller").items():
            numbers = [run.number for run in runs]
            what = f"{pid} ran the calls of {caller} as {numbers}"
            self.check("A1", numbers == sorted(set(numbers)), runs[0].time, what)
        for (caller, number), runs in self.starts.items():
            if (limit := retries[runs[0].key]) >= 0:
                what = f"call {number} of {caller} ran {len(runs)} times with {limit} retries"
                self.check("A2", len(runs) <= 1 + limit, runs[-1].time, what)
        events = sorted(self.all["tally"] + self.all["tallied"], key=lambda e: e.time)
        for key, own in grouped(events, "key").items():
            pids = [e.pid for e in own]
            self.check("A3", take_turns(pids), own[-1].time, f"{key} ran in two processes at once")
            self.notes["tallies restarted"] += len(set(pids)) > 1

    def fences(self) -> None:
        firsts = sorted((runs[0] for runs in self.starts.values()), key=lambda e: e.time)
        for family, runs in grouped(firsts, "family").items():
            for a, b in (pair for pair in pairwise(runs) if pair[0].attempt != pair[1].attempt):
                what = f"call {b.number} of {b.caller}, for {family}, started after one of a later attempt"
                self.check("A12", a.attempt < b.attempt, b.time, what)
        for e in self.all["parted"]:
            if not self.was_disturbed(MEMBERS, e.time - 5, e.time + 5):
                ran = [n for n in range(e.calls) if (f"parting/{e.attempt}", n) in self.starts]
                self.check("A13", len(ran) == e.calls, e.time, f"{e.key} raised, and only {ran} ran")

    def answers(self, actor: str, caller: str, outcomes: list[tuple[int, str]], time: float) -> None:
        """One caller's outcomes, in order. An answer is `=pid:count:what the actor read`."""
        is_lasting = any(e.key == actor and e.retries < 0 for e in self.all["tally_made"])
        lives = [e for e in self.all["tally"] if e.key == actor]
        for number, outcome in outcomes:
            runs, what = self.starts.get((caller, number), []), f"call {number} of {caller} gave {outcome}"
            if self.has_only_drains:
                is_untouched = outcome.startswith("=") and len(runs) == 1
                self.check("A15", is_untouched, time, f"{what} after {len(runs)} runs, with only drains")
            if outcome == WITHDRAWN:
                self.check("A10", not runs and not is_lasting, time, f"{what}, and ran or had retries")
            elif outcome == FAILED:
                has_ended = any(self.has_ended(life, time) for life in lives)
                self.check("A9", has_ended and not is_lasting, time, f"{what} with no cause")
            else:
                process, _, content = outcome.rpartition(":")
                is_true = process in [f"={run.pid}:{run.count}" for run in runs]
                self.check("A4", is_true, time, f"{what}, which no run gave")
                since = max((e.time for e in lives if process.startswith(f"={e.pid}:")), default=0)
                lives = [e for e in lives if e.time >= since]  # Earlier ends explain no later failure.
                self.check("A11", content == ("boxed" if number % 2 else "none"), time, what)
        processes = [outcome.partition(":")[0] for _, outcome in outcomes if outcome != WITHDRAWN]
        turns = [name for name, _ in groupby(processes) if name != FAILED]
        what = f"a call of {caller} failed or went elsewhere, and its process answered a later one"
        self.check("A9", len(turns) == len(set(turns)), time, what)

    def has_ended(self, life: Event, time: float) -> bool:
        """Whether this process had died, or its node had been away for long enough to be declared dead."""
        return self.died.get(life.pid, inf) < time + 1 or self.silent(life.member, life.time, time, 4)

    def drivers_calls(self) -> None:
        for key, requests in grouped(self.requests["tally"], "key").items():
            outcomes = []
            for r in requests:
                is_expected = is_value(r) or r.outcome == "ActorUnavailableError"
                has_cause = is_value(r) or self.was_disturbed(MEMBERS, self.made[key].time - 5, r.end)
                self.check("A7", is_expected and has_cause, r.end, described(r))
                failure = WITHDRAWN if "has not run" in r.text else FAILED
                outcomes += [(r.number, r.outcome if is_value(r) else failure)] * is_expected
            self.answers(key, key, outcomes, requests[-1].end)

    def tasks_calls(self) -> None:
        for r in self.requests["counted"]:
            self.check("A7", is_value(r), r.end, described(r))
            for caller, rows in groupby(json.loads(r.outcome[1:]) if is_value(r) else [], itemgetter(0)):
                self.answers(r.actor, caller, [(number, answer) for _, number, answer in rows], r.end)

    def may_end_an_actor(self, driver: str, start: float, end: float) -> bool:
        has_looked_dead = any(self.silent(node, start, end, LOOKS_DEAD_S) for node in NODES)
        has_gone = bool(self.during(NODES, start, end, GONE))
        return has_looked_dead or has_gone or self.silent(driver, start, end, LOSES_TASKS_S)

    def queues(self) -> None:
        for r in self.requests["queue"]:
            has_died = r.outcome == "ActorDiedError" and self.may_end_an_actor(r.member, r.time - 5, r.end)
            self.check("A14", is_value(r) or has_died, r.end, described(r))
        for e in self.all["dequeued"]:
            attempts = [attempt for attempt, _ in e.items]
            self.check("A12", attempts == sorted(attempts), e.time, f"{e.key} mixed two attempts' items")
            for attempt in set(attempts):
                numbers = [number for other, number in e.items if other == attempt]
                holds = numbers == [*range(e.count), None][: len(numbers)]
                self.check("A14", holds, e.time, f"the queue {e.key} gave [{numbers}]")
