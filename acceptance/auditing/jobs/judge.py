"""Judges a record against the promises for many jobs and sick machines. journal/audit.md lists them.

Each check names the faults that excuse it. An excuse must concern that job or that node, and that time.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from auditing import judge
from auditing.judge import REJOIN_S, SILENCES, Finding, Outage
from auditing.record import Event

GRACE_S = 15
CROSSING_S = 1  # A backup attempt may begin just as the first returns.
RESCUE_S = {"freeze_task": 15, "stall_task": 30}  # A backup may wait 10 s for a CPU. The stall lasts 60.
TIME_LIMIT_SLACK_S = 1
POISON_NODES, POISON_CALM_S = 4, 120
EXCLUDE_AFTER_FAILURES, EXCLUDE_S = 8, 10  # The documents say five in a row, and "within seconds".
SHARE_FROM_S, SHARE_UNTIL_S, LEAST_OF_FAIR = 2, 6, 0.8  # A tenth may be lost to the allocation.
STANDSTILL_S = 10
STRANDED_S = 30  # More than a verdict, a rebuild and a backup attempt take together.
STATUS_S = 2
KILLS = {"restart", "restart_empty", "drain", "poison"}
OUTAGES = SILENCES | KILLS | {"cut_head_machine"}
SICKNESSES = {"stale_mount", "illegal_instruction"}
HEADS_NODE = "n0"


def findings(events: list[Event]) -> list[Finding]:
    return list(Judge(events).findings())


def summary(events: list[Event]) -> str:
    """Says too how many cases each check judged, so that one which never applied is noticed."""
    it = Judge(events)
    list(it.findings())
    return f"{judge.summary(events)}\njudged: {', '.join(f'{n} {what}' for what, n in it.judged.items())}"


def _error(read: Event) -> str | None:
    return getattr(read, "error", [None])[0]


class Judge(judge.Judge):
    def __init__(self, events: list[Event]):
        self.of, self.outages, self.judged = defaultdict(list), defaultdict(list), Counter()
        for event in events:
            self.of[event.kind].append(event)
        self.origin = events[0].at
        for fault in self.of["fault"]:
            ends = (it.at for it in self.of["healed"] if (it.victim, it.fault) == (fault.victim, fault.fault))
            outage = Outage(fault.fault, fault.at, next((at for at in ends if at > fault.at), math.inf))
            self.outages[fault.victim].append(outage)
        self.attempts, self.returned, self.finished = defaultdict(list), {}, {}
        for it in self.of["began"]:
            self.attempts[it.batch].append(it)
        for it in self.of["returned"]:
            self.returned.setdefault(it.salt, it.at)
        for it in self.of["finished"]:
            for salt in it.salts:
                self.finished.setdefault(salt, it.at)
        self.jobs = [it.job for it in self.of["joined"]]
        self.nodes = {it.node for it in self.of["began"]}

    def findings(self) -> Iterator[Finding]:
        checks = {
            "answers": self.wrong_answers,
            "nothing recomputed": self.needless_runs,
            "verdicts": self.false_verdicts,
            "exclusion": self.wrong_exclusions,
            "poison": self.unchecked_poison,
            "backups": self.unrescued_tasks,
            "time limits": self.missed_time_limits,
            "shares": self.unfair_shares,
            "progress": self.standstills,
            "large inputs": self.stranded_tasks,
            "status": self.late_statuses,
        }
        for promise, check in checks.items():
            for at, detail in check():
                yield Finding(promise, f"at {at - self.origin:.1f} s: {detail}")
        yield from self.judge_ending()

    def struck(self, victim: str, since: float, until: float, faults=OUTAGES) -> list[Outage]:
        outages = (it for it in self.outages[victim] if it.fault in faults)
        return [it for it in outages if it.start < until and since < it.end + REJOIN_S]

    def was_away(self, node: str, since: float, until: float) -> bool:
        """Away from the jobs, that is. The head's node is so while the head's machine is cut off."""
        is_cut = node == HEADS_NODE and self.struck("head", since, until, {"cut_head_machine"})
        return bool(is_cut or self.struck(node, since, until))

    def long_silences(self, job: str, since: float, until: float) -> list[Outage]:
        return [it for it in self.struck(job, since, until) if it.end - it.start > GRACE_S < until - it.start]

    def wrong_answers(self):
        for it in self.of["refused"]:
            yield it.at, f"{it.job}'s {it.work} raised {it.error}: {it.text!r}"
        for read in self.of["read"]:
            if not self.is_right(read):
                got = f"{_error(read)}: {read.text!r}" if _error(read) else "a wrong value"
                yield (
                    read.at,
                    f"{read.job}'s read of {read.salt} took {read.at - read.start:.1f} s and gave {got}",
                )

    def is_right(self, read: Event) -> bool:
        errors = getattr(read, "error", [])
        if must_raise := getattr(read, "must_raise", None):
            if must_raise == "NodeCrashedError" and "GetTimeoutError" in errors:
                return not self.was_calm(read)
            return must_raise in errors
        if "OwnerLostError" in errors and hasattr(read, "lender"):
            return self.lost_its_lender(read)
        return not errors and [read.tag, read.size] == read.want

    def lost_its_lender(self, read: Event) -> bool:
        """A worker that the runtime ended to stop one task is no cause, and nor is a cut at the head."""
        node, pid = read.lender
        since = self.attempts[read.batch][0].at
        crashed = any(it.pid == pid and it.crashed and it.at < read.at for it in self.of["failed"])
        return (
            crashed
            or self.was_away(node, since, read.at)
            or bool(self.long_silences(read.job, since, read.at))
        )

    def needless_runs(self):
        self.judged["finished tasks"] = len(self.returned)
        for run in self.of["began"]:
            if run.at > (returned := self.returned.get(run.salt, math.inf)) + CROSSING_S:
                self.judged["repeated runs"] += 1
                if not self.may_repeat(run):
                    first = next(it for it in self.attempts[run.batch] if it.salt == run.salt)
                    what = f"{run.job}'s {run.salt} ran again on {run.node}"
                    yield run.at, f"{what}, having returned at {returned - self.origin:.1f} s on {first.node}"

    def may_repeat(self, run: Event) -> bool:
        earlier = [it for it in self.attempts[run.batch] if it.at < run.at]
        if any(self.was_away(it.node, it.at, run.at) for it in earlier):
            return True
        if any(self.struck(it.node, it.at, run.at, {"throttle"}) for it in earlier):
            return True  # A value that is far slower to fetch than to make may be made again.
        returned, finished = self.returned[run.salt], self.finished.get(run.salt, math.inf)
        for frozen in (it for it in self.of["frozen"] if it.at < min(run.at, finished)):
            if any(it.pid == frozen.pid and it.at < frozen.at for it in earlier):
                return True
        # Past the grace period, what the driver had not yet seen finish was in flight.
        return any(it.start < finished for it in self.long_silences(run.job, returned, run.at))

    def false_verdicts(self):
        """A restarted node has a new id, and its old one may be listed as alive until the head can tell."""
        lives, latest = {}, {}
        for roster in self.of["roster"]:
            for member in roster.members:
                life = lives.get(member["id"])
                if life and (not member["alive"] or member["incarnation"] != life.incarnation):
                    self.judged["verdicts on drivers" if life.name in self.jobs else "verdicts on nodes"] += 1
                    if not self.may_be_declared_dead(lives.pop(member["id"]), roster.at):
                        yield roster.at, f"{life.name} was declared dead"
                if member["alive"] and member["id"] not in lives:
                    life = lives[member["id"]] = Event(**member, first=roster.start, born_of=None)
                    if before := latest.get(life.name):
                        life.born_of = before.born_of if before.id == life.id else self.kill_of(before, roster.at)
                    latest[life.name] = life
                if member["alive"]:
                    lives[member["id"]].last = roster.start

    def kill_of(self, life: Event, at: float) -> Outage | None:
        """The restart that gave a node its id may not be over when that id is first seen, but cannot end it."""
        kills = self.struck(life.name, life.first, at, KILLS)
        return next((it for it in kills if it.end > life.first and it != life.born_of), None)

    def may_be_declared_dead(self, life: Event, at: float) -> bool:
        if life.name in self.jobs:
            return bool(self.long_silences(life.name, life.last, at))
        return bool(self.kill_of(life, at)) or bool(self.struck(life.name, life.last, at))

    def wrong_exclusions(self):
        shown = defaultdict(list)
        for roster in self.of["roster"]:
            for member in roster.members:
                for job in member["excluded_by"]:
                    shown[member["name"], job].append(roster.at)
        for (node, job), times in shown.items():
            self.judged["exclusions"] += 1
            if not any(it.node == node and it.job == job and it.at < times[0] for it in self.of["failed"]):
                yield times[0], f"{job} excluded {node}, where nothing had failed that succeeds elsewhere"
            if any(it.job == job and not it.lines for it in self.of["warned"]):
                yield times[0], f"{job} excluded {node}, and was not warned"
        for node, job, since in self.due_exclusions():
            self.judged["exclusions due"] += 1
            if not any(since - EXCLUDE_S < at < since + EXCLUDE_S for at in shown[node, job]):
                yield since, f"{job} had not excluded {node} {EXCLUDE_S} s after many tasks had failed there"

    def due_exclusions(self) -> Iterator[tuple[str, str, float]]:
        for node in self.nodes:
            for sickness in (it for it in self.outages[node] if it.fault in SICKNESSES):
                failures = [it for it in self.of["failed"] if it.node == node and sickness.start < it.at]
                for job in self.jobs:
                    # Tasks that tasks submit are counted apart, on their submitter's node.
                    times = [it.at for it in failures if it.job == job and it.salt == it.batch]
                    for since in times[EXCLUDE_AFTER_FAILURES - 1 :][:1]:
                        until = since + EXCLUDE_S
                        is_hindered = any(
                            self.struck(it, sickness.start, until) for it in (node, job, "head")
                        )
                        if until < sickness.end and not is_hindered:
                            yield node, job, since

    def was_calm(self, read: Event) -> bool:
        """Whether nothing but this poison task had struck a node, its driver or the head."""
        faults = (it for it in self.of["fault"] if it.fault in OUTAGES and it.at > read.start - POISON_CALM_S)
        return all(it.fault == "poison" and it.at > read.start for it in faults if it.at < read.at)

    def unchecked_poison(self):
        for read in (it for it in self.of["read"] if getattr(it, "must_raise", "") == "NodeCrashedError"):
            if "NodeCrashedError" in getattr(read, "error", []) and not read.names_poison:
                yield read.at, "the error does not name the task"
            if self.was_calm(read):
                self.judged["poison tasks in a calm"] += 1
                if (lost := sum(it.salt == read.salt for it in self.of["poisoned"])) > POISON_NODES:
                    yield read.at, f"{read.salt} brought down {lost} nodes of a calm cluster"

    def unrescued_tasks(self):
        for hung in self.of["hung"]:
            due = hung.at + RESCUE_S[hung.how]
            if self.struck(hung.job, hung.at, due) or hung.salt in self.timed():
                continue
            self.judged["hung tasks"] += 1
            again = (it.at for it in self.attempts[hung.batch] if it.salt == hung.salt and it.at > hung.at)
            if min(next(again, math.inf), self.returned.get(hung.salt, math.inf)) > due:
                yield hung.at, f"{hung.job}'s {hung.salt} was left in {hung.how} on {hung.node}"

    def timed(self) -> set[int]:
        """A task that has a time limit is left to that."""
        batches = {it.batch for it in self.of["timed"]}
        return {it.salt for it in self.of["hung"] if it.batch in batches and it.how == "freeze_task"}

    def missed_time_limits(self):
        died = {it.pid: it.at for it in self.of["died"]}
        for run in self.of["overran"]:
            due = run.at + run.limit_s
            if self.struck(run.node, run.at, due + TIME_LIMIT_SLACK_S):
                continue
            self.judged["time limits"] += 1
            late_s = died.get(run.pid, math.inf) - due
            is_early = late_s < -0.1 and not self.long_silences(run.job, run.at, due)
            if late_s > TIME_LIMIT_SLACK_S or is_early:
                yield run.at, f"{run.job}'s {run.salt} on {run.node} was ended {late_s:+.2f} s from its limit"

    def unfair_shares(self):
        for arrival in self.of["arrived"]:
            since, until = arrival.at + SHARE_FROM_S, arrival.at + SHARE_UNTIL_S
            busy_s = Counter()
            for it in (it for it in self.of["returned"] if not hasattr(it, "waits")):
                busy_s[it.job] += max(0, min(it.at, until) - max(it.start, since))
            jobs = [*self.jobs, arrival.job]
            shares = {job: busy_s[job] * len(jobs) / (busy_s.total() or 1) for job in jobs}
            self.judged["percent of fair for the newcomer"] = round(100 * shares[arrival.job])
            if shares[arrival.job] < LEAST_OF_FAIR:
                yield since, f"the newcomer had {shares[arrival.job]:.2f} of its fair share"

    def standstills(self):
        for job, calm in ((job, calm) for job in self.jobs for calm in self.of["calm"]):
            times = [it.at for it in self.of["returned"] if it.job == job and it.at < calm.at]
            for since, until in pairwise([*times, calm.at]):
                if until - since > STANDSTILL_S:
                    since = max([since, *(it.end for it in self.struck(job, since, until))])
                    if until - since > STANDSTILL_S:
                        yield since, f"{job} finished no task for {until - since:.0f} s"

    def stranded_tasks(self):
        """A task that waits for the node with its data must not go on waiting when that node fails."""
        for read in (it for it in self.of["read"] if hasattr(it, "submitted")):
            self.judged["tasks with large inputs"] += 1
            since, until = read.submitted, self.returned.get(read.salt, read.at)
            since = max([since, *(it.end for it in self.struck(read.job, since, until))])
            longest = "s at most for one of those"
            self.judged[longest] = max(self.judged[longest], math.ceil(until - since))
            if until - since > STRANDED_S:
                yield since, f"{read.job}'s {read.salt} took {until - since:.0f} s"

    def late_statuses(self):
        for it in self.of["roster"]:
            is_late = it.at - it.start > STATUS_S or not it.answered
            if is_late and not self.struck("head", it.start, it.at, OUTAGES - {"cut_head_machine"}):
                yield it.start, f"`tenure status` took {it.at - it.start:.1f} s, and answered: {it.answered}"
