"""Judges the promises that `feature_load.py` exercises, on top of those that `judge.py` does."""

import json
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby, pairwise
from math import inf
from operator import attrgetter
from types import SimpleNamespace as Event

import judge
from faults import DEATHS, DRIVERS, NODES
from judge import MEMBERS, Judge, driver_of, move_of

IDS = [
    *judge.IDS,
    "T1",
    "T2",
    "S1",
    "S2",
    "K1",
    "W1",
    "W2",
    "W3",
    "A1",
    "A2",
    "A3",
    "A4",
    "A5",
    "A6",
    "A7",
    "A8",
]
IDS += ["R1", "R2", "R3", "J1", "H1", "P1", "P2", "P3", "G1"]
EXACT = {"batch": "T1", "failing batch": "T2", "stream": "S1", "export": "W2", "old answers": "A4"}
EXACT |= {"crowd": "P2", "gpus": "G1"}
LEASE_S = 25
SAVED_S = (
    10  # The documents say that results are saved every 4 s, and that the last few seconds may be repeated.
)


def grouped(events: Iterable[Event], *fields: str) -> dict:
    groups = defaultdict(list)
    for event in events:
        groups[attrgetter(*fields)(event)].append(event)
    return groups


def take_turns(names: Iterable[object]) -> bool:
    """Whether no name comes back once another has followed it."""
    turns = [name for name, _ in groupby(names)]
    return len(turns) == len(set(turns))


def is_value(request: Event) -> bool:
    return (request.outcome or "").startswith("=")


def described(request: Event) -> str:
    outcome, text = request.outcome or "no answer", " ".join(request.text.split())
    return f"{request.kind} {request.key}: {outcome} after {request.end - request.time:.1f} s [{text}]"


class FeatureJudge(Judge):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        # A request needs no answer if its client died. Any other that has none is a hang, and fails its rule.
        self.requests = grouped(
            (r for r in self.all["request"] if r.outcome or r.pid not in self.died), "kind"
        )
        for part in (
            self.exact_answers,
            self.random_streams,
            self.kept_results,
            self.exports,
            self.actor_runs,
        ):
            part()
        for part in (
            self.actor_answers,
            self.checkpoints,
            self.commands,
            self.history,
            self.priorities,
            self.gpus,
        ):
            part()

    def was_disturbed(self, members: list[str], start: float, end: float) -> bool:
        return bool(self.during(members, start, end)) or any(
            start <= e.time <= end + 0.5 for e in self.all["shot"]
        )

    def exact_answers(self) -> None:
        for kind, id in EXACT.items():
            for r in self.requests[kind]:
                self.check(id, r.outcome == r.expected, r.end, f"expected {r.expected} of {described(r)}")

    def random_streams(self) -> None:
        for r in self.requests["random stream"]:
            is_refused = r.outcome == "NondeterministicTaskError" and self.was_disturbed(
                MEMBERS, r.time - 1, r.end
            )
            self.check("S2", r.outcome == f"={r.count}" or is_refused, r.end, described(r))
        for e in self.all["streamed"]:
            self.check(
                "S2", len(e.attempts) <= 1, e.time, f"{e.key} mixed the items of attempts {e.attempts}"
            )

    def kept_results(self) -> None:
        for key, reads in grouped(self.requests["kept"], "key").items():
            values = {r.outcome for r in reads if is_value(r)}
            self.check("K1", len(values) <= 1, reads[-1].end, f"{key} had the values {sorted(values)}")
            for r in (r for r in reads if not is_value(r)):
                self.check("K1", False, r.end, described(r))

    def exports(self) -> None:
        for e in self.all["inspected"]:
            what = f"{e.moment}, the file of {e.key} was {e.state}, and its writers were {e.writers}"
            if e.moment == "while drafted":
                self.check("W3", e.state != "partial", e.time, what)
            else:
                self.check("W2", e.state == "whole", e.time, what)
                self.check("W1" * bool(e.writers), take_turns(e.writers), e.time, what)
                self.notes["files were written by several attempts"] += (
                    e.moment == "at get" and len(e.writers) > 1
                )

    def actor_runs(self) -> None:
        """Judges what the actors did, whatever their callers were told."""
        calls, lives = self.all["called"], self.all["constructed"]
        for (pid, caller), runs in grouped(calls, "pid", "caller").items():
            firsts = list(dict.fromkeys(run.number for run in runs))
            self.check(
                "A1", firsts == sorted(firsts), runs[0].time, f"{pid} ran the calls of {caller} as {firsts}"
            )
        events = sorted(calls + lives, key=attrgetter("time"))
        for key, own in grouped(events, "key").items():
            self.check(
                "A3", take_turns(e.pid for e in own), own[-1].time, f"{key} ran in two processes at once"
            )
            self.notes["actors restarted"] += len({e.pid for e in own}) > 1
        named = [e for e in events if e.name]
        replaced = set()
        for before, after in (pair for pair in pairwise(named) if pair[0].pid != pair[1].pid):
            replaced.add(before.pid)
            self.check(
                "A8", after.pid not in replaced, after.time, f"{before.key} and {after.key} shared a name"
            )
        for life in (life for life in lives if not life.name):
            driver, pid = driver_of(life.key)
            end = self.died.get(life.pid, self.end.time)
            dropped = self.done.get(move_of(life.key), self.died.get(pid, inf))
            dropped = max([dropped, *(f.end for f in self.during([life.member], dropped, end))])
            dropped = max([dropped, *(f.end for f in self.during([driver], dropped, end, judge.SILENCES))])
            self.check(
                "A6", end < dropped + 30, end, f"{life.key} outlived its handles by {end - dropped:.0f} s"
            )

    def actor_answers(self) -> None:
        runs, lives = grouped(self.all["called"], "caller", "number"), grouped(self.all["constructed"], "key")
        restarts = {e.key: e.restarts for e in self.all["actor"]}
        for r in self.requests["call"]:
            own = runs[r.key, r.number]
            if r.retries >= 0:
                self.check("A2", len(own) <= 1 + r.retries, r.end, f"it ran {len(own)} times: {described(r)}")
            if is_value(r):
                is_true = r.outcome in [f"={run.pid}:{run.count}" for run in own]
                self.check("A4", is_true, r.end, f"no run gave this answer: {described(r)}")
            else:
                errors = ["ActorUnavailableError"] + ["ActorDiedError"] * (not restarts.get(r.key))
                members = [*NODES, *(DRIVERS if r.is_shared else [r.member])]
                has_cause = self.was_disturbed(members, self.made[r.key].time - 5, r.end)
                self.check("A7", r.outcome in errors and has_cause, r.end, described(r))
            if not r.retries and (begun := [life for life in lives[r.key] if life.time < r.end]):
                start = max(r.time, self.died.get(begun[-1].pid, inf))
                paused = sum(f.end - f.time for f in self.during([r.member], start, r.end, ["pause"]))
                self.check("A5" * (start < r.end), r.end - start - paused <= 10, r.end, described(r))
        for r in self.requests["name"]:
            is_in_doubt = r.outcome == "ActorUnavailableError" and self.during(MEMBERS, r.time, r.end)
            self.check("A8", is_value(r) or is_in_doubt, r.end, described(r))

    def checkpoints(self) -> None:
        computed = {(e.pid, e.step) for e in self.all["computes"]}
        # A function that writes is called in every launch. It has computed if its task then ran.
        draws = grouped(self.all["stepped"], "run", "step")
        called = {(e.pid, e.step): e.time for e in self.all["calls_again"]}
        for e in (e for e in self.all["checkpoint"] if (e.pid, e.step) in called):
            if any(called[e.pid, e.step] < draw.time < e.time for draw in draws[e.run, e.step]):
                computed.add((e.pid, e.step))
        for reads in grouped(self.all["checkpoint"], "pid").values():
            for a, b in (pair for pair in pairwise(reads) if pair[1].step):
                self.check("R1", b.before == a.value, b.time, f"{b.run} mixed two versions of step {a.step}")
        for e in self.all["saved_batch"]:
            is_right = e.items == [f"{e.source}:{index}" for index in range(e.count)]
            self.check("R1", is_right, e.time, f"{e.run}'s batch {e.step} was not made from its input")
        for (run, step), reads in grouped(self.all["checkpoint"], "run", "step").items():
            for e in (e for e in reads if (e.pid, step) not in computed):
                self.check(
                    "R2",
                    any(draw.value == e.value for draw in draws[run, step]),
                    e.time,
                    f"{run} loaded a step {step} that no task made",
                )
            for a, b in pairwise(reads):
                is_calm = not self.was_disturbed([a.member, *NODES], a.time - LEASE_S, a.time + SAVED_S)
                if (a.pid, step) not in computed or (
                    is_calm and self.died.get(a.pid, inf) > a.time + SAVED_S
                ):
                    is_kept = (b.pid, step) not in computed and a.value == b.value
                    self.check("R3", is_kept, b.time, f"{run} had saved step {step}, and did not get it back")

    def commands(self) -> None:
        for e in self.all["command"]:
            self.check(
                "H1" if e.verb == "jobs" else "J1", not e.code, e.time, f"{e.verb} gave {e.code} [{e.text}]"
            )
            if e.verb == "wait":
                has_ended = any(end.time < e.time for end in self.all["finished"])
                self.check("J1", has_ended, e.time, "the submitted script had not reached its end")

    def history(self) -> None:
        """Each launch is among the current jobs or the past ones, in the state that it really has."""
        lists = [e for e in self.all["command"] if e.verb == "jobs" and not e.code]
        if not lists:
            return
        asked, states = (
            lists[-1],
            {job["pid"]: job["state"] for e in lists for job in json.loads(e.output)["jobs"]},
        )
        ends = {e.pid: e.time for e in self.all["finished"]}
        for launch in self.all["launched"]:
            if launch.pid in ends:
                allowed = ["succeeded"]
            elif self.died.get(launch.pid, inf) > asked.time:
                allowed = ["running"]
            else:  # A launch that has lost its run to another ends with an error.
                allowed = ["lost", "silent"] + ["failed"] * (launch.run == "submitted")
                allowed += [None] * bool(
                    self.during(["head"], launch.time, launch.time + 5, [*DEATHS, "term"])
                )
            state = states.get(launch.pid)
            self.check(
                "H1", state in allowed, asked.time, f"the history has {launch.run} ({launch.pid}) as {state}"
            )

    def priorities(self) -> None:
        ranks = {driver: self.accounts[driver].get("priority", 0) for driver in DRIVERS}
        crowds, spans = self.requests["crowd"], defaultdict(list)
        for key, made in self.made.items():
            is_plain = (
                made.act == "step" and not made.needs and "licence" not in made.options and self.runs[key]
            )
            is_urgent = is_plain and ranks.get(made.member) == max(ranks.values()) > 0
            if is_urgent and any(crowd.time < made.time < crowd.end for crowd in crowds):
                begun = self.runs[key][0].time
                if not self.was_disturbed(MEMBERS, made.time - 10, begun):
                    self.check(
                        "P1",
                        begun - made.time < 3,
                        begun,
                        f"the urgent {key} waited {begun - made.time:.1f} s",
                    )
        for run in (run for run in self.all["run"] if run.outcome and self.made[run.key].act == "step"):
            spans[driver_of(run.key)[0]] += [(run.time, 1), (run.end, -1)] * (not self.looked_dead(run))
        for driver, edges in spans.items():
            total, cap = 0, self.accounts[driver].get("max_cpus")
            for time, change in sorted(edges) if cap else []:
                total += change
                self.check(
                    "P3" * (change > 0),
                    total <= cap,
                    time,
                    f"{driver} ran {total} tasks under a cap of {cap}",
                )

    def looked_dead(self, run: Event) -> bool:
        """A node's part of a cap comes free with its verdict, though its tasks may still be running."""
        return self.silent(run.member, run.time - 1, run.end, judge.LOOKS_DEAD_S)

    def gpus(self) -> None:
        for uses in grouped(self.all["gpu"], "member", "visible").values():
            for e in uses:
                is_right = e.ids in ([0], [1]) and e.visible == str(e.ids[0])
                self.check("G1", is_right, e.time, f"{e.key} had the GPUs {e.ids}, and saw {e.visible}")
            for a, b in pairwise(uses):
                self.check("G1", a.time <= b.began, b.time, f"{a.key} and {b.key} shared a GPU of {a.member}")
