"""Judges a record against the promises. An error needs a cause that the contract names, and a value never has one."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from auditing.record import Event

VERDICT_S, OWNER_LOST_S, RECLAIM_S = 6, 10, 30
LEAST_SILENCE_S = 4.5  # The verdict takes "about 6 seconds".
HEARSAY_S = 2  # A new head takes this much of a silence on the word of a node, which may be the deaf one.
REJOIN_S = 5  # After a cut has healed, until the victim is heard again.
TAKEOVER_S = 3
GIVE_UP_S = 7  # It is 8 since the last word, and heartbeats are not sent all the time.
REDIAL_S = 1  # A new head listens this long for the nodes that are dialling.
SILENCES = {"pause", "unplug", "deafen", "mute"}


class Finding(NamedTuple):
    promise: str
    detail: str


class Outage(NamedTuple):
    fault: str
    start: float
    end: float


def findings(events: list[Event]) -> list[Finding]:
    return list(Judge(events).findings())


def summary(events: list[Event]) -> str:
    def tally(names) -> str:
        return ", ".join(f"{count} {name}" for name, count in Counter(names).most_common())

    reads = (_error(it) or "values" for it in events if it.kind == "read")
    faults = (it.fault for it in events if it.kind == "fault")
    lines = [
        f"events: {tally(it.kind for it in events)}",
        f"reads: {tally(reads)}",
        f"faults: {tally(faults)}",
    ]
    for last in [it for it in events if it.kind == "status"][-1:]:
        lines.append(
            f"survivors: {last.spilled_bytes_total >> 20} MiB spilled, {last.tasks_rebuilt_total} rebuilds"
        )
    return "\n".join(lines)


def _error(read: Event) -> str | None:
    """The most telling of its classes. A task that lets an error of the runtime's through raises it too."""
    classes = getattr(read, "error", [])
    return next((it for it in classes if not it.startswith(("TaskError", "TenureError"))), None)


class Judge:
    def __init__(self, events: list[Event]):
        self.of = defaultdict(list)
        for event in events:
            self.of[event.kind].append(event)
        self.origin = events[0].at
        self.made = {it.id: it for it in self.of["made"]}
        self.cancelled = {it.id: it.at for it in self.of["cancelled"]}
        self.outages = defaultdict(list)
        for fault in self.of["fault"]:
            healings = (
                it for it in self.of["healed"] if (it.victim, it.fault) == (fault.victim, fault.fault)
            )
            end = next((it.at for it in healings if it.at > fault.at), math.inf)
            if fault.fault == "besiege":
                continue  # It excuses nothing.
            if str(fault.victim).startswith("standby"):
                self.outages["head"].append(Outage("takeover", fault.at, fault.at + TAKEOVER_S))
            else:
                self.outages[fault.victim].append(Outage(fault.fault, fault.at, end))
        self.ready = {it.id: it.at for it in self.of["made"] if hasattr(it, "ready")}
        self.values = defaultdict(set)
        for read in self.of["read"]:
            if not _error(read):
                self.ready.setdefault(read.id, read.at)
                self.values[read.id].add(read.tag)

    def findings(self) -> Iterator[Finding]:
        for read in self.of["read"]:
            for promise, why in self.judge_read(read):
                when = f"{read.start - self.origin:.1f}-{read.at - self.origin:.1f} s"
                what = f"{read.reader} of {read.job} read {self.made[read.id].job}'s {read.id} at {when}"
                yield Finding(promise, f"{what}: {why} {getattr(read, 'text', '')[-250:]!r}")
        yield from (
            Finding("P5", f"{id} had {len(it)} values") for id, it in self.values.items() if len(it) > 1
        )
        yield from (Finding("views", str(it)) for it in self.of["viewed"] if not it.is_right)
        yield from (Finding("P1", str(it)) for it in self.of["stormed"] if not it.is_right)
        yield from (Finding("output", str(it)) for it in self.of["shown"] if not it.is_right)
        yield from (Finding("leaves nothing", str(it)) for it in self.of["ended"] if it.left)
        for it in self.of["strayed"]:
            if not it.is_right and not self.lacked_means(_error(it), it.start, it.at):
                yield Finding("P1", f"at {it.at - self.origin:.1f} s: {it}")
        yield from (Finding("secret", f"{it.door}: {it.leaked}") for it in self.of["door"] if it.leaked)
        yield from (Finding("carries on", str(it)) for it in self.of["drained"] if it.code != 0)
        for it in self.of["refused"]:
            error = it.error.removeprefix("TaskError(").removesuffix(")")  # A task let it through.
            if not self.lacked_means(error, it.at - 30, it.at):
                yield Finding("carries on", f"at {it.at - self.origin:.1f} s: {it}")
        ran, survivors = {it.salt for it in self.of["ran"]}, {it.job for it in self.of["let_go"]}
        for it in self.of["forgotten"]:
            if it.job in survivors and it.salt not in ran:
                yield Finding("P5", f"{it.job}'s task of {it.at - self.origin:.1f} s never ran")
        yield from self.judge_ending()

    def judge_ending(self) -> Iterator[Finding]:
        if not self.of["status"]:
            yield Finding("carries on", "the run did not reach its end")
            return
        last_reference = max(it.at for it in self.of["let_go"] + self.of["read"])
        full = [it for it in self.of["status"] if it.store_objects]
        if full and full[-1].start > last_reference + RECLAIM_S:
            yield Finding(
                "P3", f"{full[-1].store_objects} objects {full[-1].start - last_reference:.0f} s after"
            )
        last = self.of["status"][-1]
        if last.repairs_total:
            yield Finding("P3", f"the backstop repaired {last.repairs_total} copies")
        if last.members < last.expected:
            yield Finding("carries on", f"only {last.members} of {last.expected} members are back")

    def judge_read(self, read: Event) -> Iterator[tuple[str, str]]:
        made, error = self.made[read.id], _error(read)
        if (died := self.death(made)) < read.at:
            limit = self.deadline(read, died)
            if read.at > max(limit, self.deadline(read, read.start)):
                yield "P4", f"its owner died at {died - self.origin:.1f} s, and the answer is late"
            if read.start > limit and not error:
                yield "P4", f"a value, though its owner died at {died - self.origin:.1f} s"
        if not error:
            if (
                hasattr(made, "raises")
                or made.tag is not None
                and (read.tag, read.size) != (made.tag, made.size)
            ):
                yield "P1", "a wrong value"
        elif not self.is_allowed(read, made, error):
            yield {"ObjectFreedError": "P2"}.get(error, "P1"), f"{error} without a cause"

    def is_allowed(self, read: Event, made: Event, error: str) -> bool:
        if error == "OwnerLostError" and self.may_seem_lost(made, read.job, read.reader == "worker", read.at):
            return True
        if error == "OwnerLostError" and self.may_give_up(read, made):
            return True
        if error == "OwnerLostError" and self.may_doubt_own_driver(read, made):
            return True
        if error == "ObjectFreedError" and self.was_stale(made.id, read):
            return True
        if error == "NondeterministicTaskError":
            return hasattr(made, "gamble")
        if self.lacked_means(error, read.start, read.at):
            return True
        if self.ready.get(made.id, math.inf) < read.start:
            return False
        match error:
            case "ZeroDivisionError":
                return hasattr(made, "raises") and "TaskError" in read.error
            case "WorkerCrashedError":
                kills = [it.at for it in self.of["fault"] if it.fault in ("kill_lender", "kill_fork_server")]
                return hasattr(made, "fragile") and any(made.at - 1 < at < read.at for at in kills)
            case "TaskCancelledError":
                return any(
                    self.was_cancelled(it.id) for it in [made, *(it for _, it in self.unsecured(made))]
                )
            case "ObjectStoreFullError":
                tasks = [made, *(it for _, it in self.unsecured(made))]
                return any(self.lacked_means(error, it.at, read.at) for it in tasks)
            case "OwnerLostError":
                return any(
                    self.may_seem_lost(it, task.job, True, read.at) for task, it in self.unsecured(made)
                )
            case "ObjectFreedError":
                return any(self.was_stale(it.id, read) for _, it in self.unsecured(made))
        return False

    def may_give_up(self, read: Event, made: Event) -> bool:
        """An eclipse has no verdict. So it excuses a read across it, and never a task's outcome."""
        sides = {read.reader, None if hasattr(made, "worker") else made.job}
        if made.job == read.job and not hasattr(made, "worker"):
            return False
        eclipses = (it for side in sides for it in self.outages[side] if it.fault == "eclipse")
        return any(it.start + GIVE_UP_S < read.at < it.end + REJOIN_S for it in eclipses)

    def may_doubt_own_driver(self, read: Event, made: Event) -> bool:
        """A worker is told within promise 4's time that its own driver is silent. The error must be provisional.

        It excuses only that read, so one after the silence must be right, and so must the task's outcome.
        """
        is_own = read.reader == "worker" and made.job == read.job and not hasattr(made, "worker")
        if not is_own or "TaskError" in read.error or "is not confirmed" not in getattr(read, "text", ""):
            return False
        # A reader's own pause does not count as its driver's silence.
        silences = [it for it in self.outages[read.job] if it.fault in SILENCES | {"eclipse", "kill_driver"}]
        silences += [it for it in self.outages[read.node] if it.fault in SILENCES - {"pause"} | {"eclipse"}]
        began, ended, heard, silent_s = math.inf, -math.inf, -math.inf, 0.0
        for it in sorted((it for it in silences if it.start < read.at), key=lambda it: it.start):
            if it.start > heard:
                began, silent_s = it.start, 0.0
            end = max(ended, min(it.end, read.at))
            silent_s += end - max(it.start, ended)
            ended, heard = end, max(heard, it.end + (REDIAL_S if it.fault == "pause" else REJOIN_S))
        return read.at < heard and ended - began > GIVE_UP_S and silent_s > VERDICT_S

    def unsecured(self, made: Event) -> Iterator[tuple[Event, Event]]:
        """Each task and input on the way up, as far as inputs that were ready before the task was submitted."""
        todo, seen = [made], set()
        while todo:
            task = todo.pop()
            for needed in map(self.made.get, task.needs):
                yield task, needed
                if needed.id not in seen and self.ready.get(needed.id, math.inf) > task.at:
                    seen.add(needed.id)
                    todo.append(needed)

    def was_cancelled(self, id: str) -> bool:
        return self.cancelled.get(id, math.inf) < self.ready.get(id, math.inf)

    def was_stale(self, id: str, read: Event) -> bool:
        """Whether its name was loaded when no living driver had it on offer."""

        def offers(kind, until):
            return Counter(it.job for it in self.of[kind] if it.id == id and it.at < until)

        for load in (it for it in self.of["loaded"] if it.id == id and it.start < read.at):
            standing = offers("offered", load.start) - offers("withdrawn", load.at)
            if all(self.looked_dead(job, self.made[id].at, load.at) for job in standing):
                return True
        return False

    def may_seem_lost(self, made: Event, job: str, is_worker: bool, until: float) -> bool:
        if worker := getattr(made, "worker", None):
            since = worker["since"] - REJOIN_S
            forced = (it for it in self.of["cancelled"] if it.force and it.job == made.job)
            hosts = [worker["pid"], worker["node"], made.job]
            if any(self.looked_dead(it, since, until) for it in hosts) or any(
                since < it.at < until for it in forced
            ):
                return True
        elif made.job == job:
            return False
        elif self.looked_dead(made.job, made.at, until):
            return True
        # A driver that hears neither from the owner nor from a head gives up.
        cuts = [it for it in self.outages[job] if it.fault in SILENCES - {"pause"}]
        # Nobody answers one that has been declared dead, until a head has admitted it again.
        cuts += [it for it in self.outages["head"] if self.looked_dead(job, it.start, it.start)]
        return not is_worker and any(it.start + LEAST_SILENCE_S < until < it.end + REJOIN_S for it in cuts)

    def looked_dead(self, victim, since: float, until: float) -> bool:
        unheard_s, previous_end = 0.0, -math.inf
        for it in self.outages[victim]:
            if it.fault in SILENCES:
                # Two silences add up if there was no head between them to hear that the first had ended.
                is_joined = any(
                    head.start < previous_end and it.start < head.end for head in self.outages["head"]
                )
                unheard_s = min(it.end, until) - self.unheard_from(victim, it) + (unheard_s if is_joined else 0)
                previous_end = it.end
            is_kill = it.fault.startswith(("kill", "restart"))
            restarts = (head for head in self.outages["head"] if head.fault.startswith("restart"))
            has_new_head = any(abs(head.end - it.start) < HEARSAY_S for head in restarts) or any(
                head.fault == "takeover" and head.start < it.end and it.start < head.end
                for head in self.outages["head"]
            )
            least_s = VERDICT_S - HEARSAY_S - 0.1 if has_new_head else LEAST_SILENCE_S
            is_long = it.fault in SILENCES and unheard_s > least_s
            if (is_kill or is_long) and it.start < until and self.heard_again(it) + REJOIN_S > since:
                return True
        return False

    def heard_again(self, outage: Outage) -> float:
        """A head that was paused with a verdict nearly due gives it on waking, though the silence has ended."""
        pauses = (it for it in self.outages["head"] if it.fault == "pause" and outage.fault in SILENCES)
        due = (it.end for it in pauses if outage.start + LEAST_SILENCE_S < it.start < outage.end < it.end)
        return next(due, outage.end)

    def unheard_from(self, victim, silence: Outage) -> float:
        """A node on a capped link may not have reached a head that started just before its silence did."""
        starts = [it.end for it in self.outages["head"] if it.fault.startswith("restart")]
        for start in (start for start in starts if 0 < silence.start - start < REDIAL_S):
            if any(it.fault == "throttle" and it.start < start and silence.start < it.end for it in self.outages[victim]):
                return start
        return silence.start

    def lacked_means(self, error: str | None, since: float, until: float) -> bool:
        return error == "ObjectStoreFullError" and self.a_disk_was_full(since, until)

    def a_disk_was_full(self, since: float, until: float) -> bool:
        outages = (it for each in self.outages.values() for it in each)
        return any(it.fault == "fill_disk" and it.start < until and it.end > since for it in outages)

    def death(self, made: Event) -> float:
        """When its owner was certainly dead."""
        worker = getattr(made, "worker", {"pid": None, "node": None, "since": 0})
        hosts = (made.job, worker["pid"], worker["node"])
        deaths = []
        for kill in (it for it in self.of["killed"] if it.victim in hosts and it.at > worker["since"]):
            # A worker outlives its driver until there is a head to give the verdict.
            is_indirect = hasattr(made, "worker") and kill.victim == made.job
            absences = (it for it in self.outages["head"] if is_indirect and it.fault != "takeover")
            deaths.append(next((it.end for it in absences if it.start < kill.at < it.end), kill.at))
        return min(deaths, default=math.inf)

    def deadline(self, read: Event, since: float) -> float:
        """The clock stops for a paused driver, and for a worker whose node is silent.

        A worker waits for a head only if it is out of touch with its own driver.
        """
        victims, stops = [read.reader], {"pause"}
        if read.reader == "worker":
            victims, stops = [read.node], SILENCES | {"restart", "restart_empty"}
            cuts = SILENCES | {"eclipse", "cut_one_way", "kill_driver"}
            troubles = (it for it in self.outages[read.job] + self.outages[read.node] if it.fault in cuts)
            if any(it.start < read.at and since < it.end + REJOIN_S for it in troubles):
                victims.append("head")
        for it in sorted((it for victim in victims for it in self.outages[victim]), key=lambda it: it.start):
            if it.fault in stops and it.start < since + OWNER_LOST_S:
                since = max(since, it.end)
        return since + OWNER_LOST_S
