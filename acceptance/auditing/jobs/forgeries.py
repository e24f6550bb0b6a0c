"""Shows that the judge can fail: a sound record passes, and each of these additions to it must not."""

from auditing.forgeries import _outage, _status
from auditing.jobs import judge
from auditing.record import Event


def _by_task(kind, at, salt, node="n1", job="j0", pid=1, **fields):
    return Event(kind=kind, at=at, job=job, batch=salt, salt=salt, node=node, pid=pid, **fields)


def _run(at, salt, seconds=0.1, **where):
    return [_by_task("began", at, salt, **where), _by_task("returned", at + seconds, salt, start=at, **where)]


def _read(at, salt, error=None, tag=7, seconds=1, **traits):
    outcome = {"error": [error], "text": ""} if error else {"tag": tag, "size": 8}
    fields = {"names_poison": True} | outcome | traits
    return Event(
        kind="read", at=at, start=at - seconds, job="j0", batch=salt, salt=salt, want=[7, 8], **fields
    )


def _roster(at, name="n1", alive=True, incarnation=1, excluded_by=(), seconds=0.1, answered=True, id=None):
    member = {
        "name": name,
        "id": id or name,
        "incarnation": incarnation,
        "alive": alive,
        "excluded_by": excluded_by,
    }
    return Event(kind="roster", at=at, start=at - seconds, answered=answered, members=[member])


def _sickness(node, at):
    failures = [_by_task("failed", at + 1, 50 + index, node, crashed=False) for index in range(8)]
    return [*_outage("stale_mount", node, at, at + 15), *_run(1, at, node=node), *failures]


def _overrun(at, pid, ended_s):
    return [_by_task("overran", at, 60, pid=pid, limit_s=1), Event(kind="died", at=at + ended_s, pid=pid)]


POISON, TIMED = {"must_raise": "NodeCrashedError"}, {"must_raise": "TaskTimeoutError"}
SOUND = [
    Event(kind="joined", at=0, job="j0"), *(it for at in range(0, 200, 5) for it in _run(at, 1000 + at)),
    *_run(1, 1), *_run(1, 2, node="n0"), *_run(1, 3, node="n2"), *_run(1, 4, node="n5", pid=5), _read(2, 1),
    Event(kind="finished", at=2, salts=[1, 2, 3]),
    *(_roster(1, name) for name in ("n0", "n1", "n2", "j0")),
    Event(kind="arrived", at=0, job="newcomer"), *_run(3, 5, job="newcomer"),
    *(_by_task("poisoned", 10 + index, 6) for index in range(4)), *_outage("poison", "n7", 10, 14),
    _read(19, 6, "NodeCrashedError", seconds=10, **POISON),
    *_sickness("n3", 20), _roster(23, "n3", excluded_by=["j0"]), Event(kind="warned", at=200, job="j0", lines=["n3"]),
    _by_task("hung", 20, 7, how="stall_task"), *_run(35, 7), *_overrun(30, 8, 1.5),
    *_outage("pause", "j0", 60, 74.5), *_run(61, 9),
    *_outage("cut_head_machine", "head", 90, 110), *_run(95, 2), _roster(95, "n1"), _roster(95, "j0"),
    *_outage("restart", "n2", 120, 122), _roster(121, "n2", alive=False), *_run(123, 3),
    _read(125, 3, "OwnerLostError", lender=["n2", 1]),
    *_outage("unplug", "j0", 140, 165), *_run(141, 10), *_run(166, 10), _roster(160, "j0", alive=False),
    Event(kind="calm", at=200), Event(kind="let_go", at=201, job="j0"), _status(202),
]  # fmt: skip

FORGERIES = [
    ("answers", [_read(5, 1, tag=8)]),
    ("answers", [_read(25, 1, "OSError")]),  # A sick node used up its retries.
    ("answers", [_read(25, 1, "WorkerCrashedError")]),
    ("answers", [_read(19, 1, "NodeCrashedError")]),  # It is innocent.
    ("answers", [_read(125, 1, "GetTimeoutError")]),
    ("answers", [_read(5, 1, "TaskTimeoutError")]),
    ("answers", [_read(5, 1, **TIMED)]),
    ("answers", [_read(19, 6, "GetTimeoutError", seconds=10, **POISON)]),
    ("answers", [_read(76, 4, "OwnerLostError", lender=["n5", 5])]),  # After a stall of 14.5 s.
    ("answers", [_read(111, 4, "OwnerLostError", lender=["n5", 5])]),  # After a cut at the head.
    ("answers", [_read(170, 1, "OwnerLostError")]),  # The driver's own, after its verdict.
    ("answers", [Event(kind="refused", at=5, job="j0", work="scan", error="OSError", text="")]),
    ("nothing recomputed", _run(76, 1)),
    ("nothing recomputed", _run(76, 9)),  # It finished during the stall.
    ("nothing recomputed", _run(100, 1)),
    ("nothing recomputed", _run(123, 1)),  # Another node was restarted.
    ("nothing recomputed", _run(166, 1)),
    ("verdicts", [_roster(100, "n1", alive=False)]),
    ("verdicts", [_roster(112, "n1", incarnation=2)]),
    ("verdicts", [_roster(130, "n2", incarnation=2), _roster(135, "n2", alive=False)]),
    ("verdicts", [*(_roster(at, "n2", id="new") for at in (121.9, 175)), _roster(180, "n2", False, id="new")]),
    ("verdicts", [_roster(100, "j0", alive=False)]),
    ("verdicts", [_roster(74, "j0", alive=False)]),
    ("exclusion", [_roster(23, "n1", excluded_by=["j0"])]),
    ("exclusion", [Event(kind="warned", at=200, job="j0", lines=[])]),
    ("exclusion", _sickness("n4", 40)),
    ("poison", [_by_task("poisoned", 15, 6)]),
    ("poison", [_read(19, 6, "NodeCrashedError", seconds=10, names_poison=False, **POISON)]),
    ("backups", [_by_task("hung", 20, 11, how="stall_task"), *_run(51, 11)]),
    ("backups", [_by_task("hung", 20, 11, how="freeze_task"), *_run(36, 11)]),
    ("time limits", _overrun(40, 9, 2.1)),
    ("time limits", _overrun(40, 9, 0.5)),
    ("time limits", _overrun(40, 9, 1)[:1]),
    ("shares", _run(2, 12, seconds=1)),
    ("progress", [Event(kind="joined", at=0, job="j1"), *_run(1, 13, job="j1")]),
    ("large inputs", [*_run(51, 14), _read(52, 14, submitted=20)]),
    ("status", [_roster(100, seconds=2.1)]),
    ("status", [_roster(100, answered=False)]),
    ("P3", [_status(235, objects=1)]),
]


def try_all() -> int:
    def judged(events):
        return judge.findings(sorted(events, key=lambda event: event.at))

    assert not judged(SOUND), judged(SOUND)
    for promise, forgery in FORGERIES:
        found = judged(SOUND + forgery)
        assert [it.promise for it in found] == [promise], (forgery, found)
    return len(FORGERIES)
