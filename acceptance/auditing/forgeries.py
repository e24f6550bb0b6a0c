"""Shows that the judge can fail: a sound record passes, and each of these additions to it must not."""

from auditing import judge
from auditing.record import Event


def _made(id, job="d0", needs=(), at=1, **traits):
    return Event(kind="made", at=at, id=id, job=job, needs=needs, **{"tag": 7, "size": 8} | traits)


def _read(id, start, error=None, seconds=1, tag=7, reader="d0"):
    outcome = {"error": [error]} if error else {"tag": tag, "size": 8}
    return Event(kind="read", at=start + seconds, start=start, id=id, job="d0", reader=reader, node="n2", **outcome)


def _doubt(id, start, reader="worker", error=("OwnerLostError",)):
    """A provisional error."""
    read = _read(id, start, "OwnerLostError", reader=reader)
    read.error, read.text = list(error), "That the owner is lost is not confirmed."
    return read


def _outage(fault, victim, start, end):
    return [
        Event(kind=kind, at=at, fault=fault, victim=victim)
        for kind, at in [("fault", start), ("healed", end)]
    ]


def _status(at, objects=0, repairs=0, members=2):
    return Event(
        kind="status",
        at=at,
        start=at,
        store_objects=objects,
        repairs_total=repairs,
        members=members,
        expected=2,
    )


SOUND = [
    _made("own"), _made("lent", "d1"), _made("child", needs=["lent"]), _made("unread", needs=["lent"]),
    _made("fragile", fragile=True), _made("gamble", tag=None, gamble=True), _made("other", "d2"),
    *_outage("pause", "d0", 2, 12), *_outage("pause", "d2", 2, 4), *_outage("restart", "n0", 2, 4),
    _doubt("own", 9), _read("own", 13), _read("child", 13), _read("gamble", 13),
    Event(kind="fault", at=20, fault="kill_driver", victim="d1"), Event(kind="killed", at=20, victim="d1"),
    _read("lent", 21, "OwnerLostError"), _read("unread", 21, "OwnerLostError"),
    _made("late", "d3"), *_outage("restart", "head", 33, 35), *_outage("throttle", "d3", 32, 40),
    *_outage("deafen", "d3", 35.7, 41), _read("late", 38.1, "OwnerLostError"),
    _made("prompt", "d4"), *_outage("deafen", "d4", 35.7, 41),
    _made("later", "d5"), *_outage("throttle", "d5", 32, 40), *_outage("deafen", "d5", 36.5, 41),
    *_outage("restart_all", "n0", 44, 46), *_outage("poison", "n1", 45, 48),
    _made("dark", "d6"), _made("dim", needs=["dark"]), _made("gone", "d7"),
    *_outage("restart", "head", 14, 31), *_outage("eclipse", "d6", 14.1, 28), *_outage("pause", "n3", 20, 30),
    Event(kind="fault", at=18, fault="kill_driver", victim="d7"), Event(kind="killed", at=18, victim="d7"),
    _read("dark", 22, "OwnerLostError", reader="worker"),
    _made("orphan", "d7", worker={"pid": 70, "node": "n4", "since": 0}), _read("orphan", 30),
    _made("slain", "d7", worker={"pid": 71, "node": "n4", "since": 0}), Event(kind="killed", at=19, victim=71),
    *_outage("deafen", "d8", 60, 70), *_outage("deafen", "d9", 63, 70), *_outage("pause", "head", 65.5, 90),
    _made("overdue", "d8", at=89), _made("spared", "d9", at=89), _made("afresh", "d8", at=96),
    _read("overdue", 90, "OwnerLostError"),
    Event(kind="let_go", at=50, job="d0"), _status(51),
]  # fmt: skip

FORGERIES = [
    ("P1", _read("other", 15, tag=8)),
    ("P1", _read("own", 15, "OwnerLostError")),
    ("P1", _read("own", 15, "OwnerLostError", reader="worker")),
    ("P1", _read("own", 9, "OwnerLostError", reader="worker")),
    ("P1", _doubt("own", 7)),
    ("P1", _doubt("own", 13)),
    ("P1", _doubt("own", 9, reader="d0")),
    ("P1", _doubt("own", 9, error=("TaskError", "OwnerLostError"))),
    ("P1", _read("own", 15, "GetTimeoutError")),
    ("P1", _read("own", 15, "NondeterministicTaskError")),
    ("P1", _read("own", 15, "ObjectStoreFullError")),
    ("P1", _read("own", 15, "TaskCancelledError")),
    ("P1", _read("other", 15, "OwnerLostError")),
    ("P1", _read("late", 37.5, "OwnerLostError")),
    ("P1", _read("prompt", 38.1, "OwnerLostError")),
    ("P1", _read("later", 39.1, "OwnerLostError")),
    ("P1", _read("child", 25, "OwnerLostError")),
    ("P1", _read("fragile", 3, "WorkerCrashedError")),
    ("P1", _read("own", 15, "WorkerStartError")),
    ("P1", _read("own", 46, "WorkerStartError")),
    ("P1", Event(kind="stormed", at=5, is_right=False)),
    ("P1", Event(kind="strayed", at=5, start=4, is_right=False, error=["TaskCancelledError"])),
    ("P2", _read("other", 15, "ObjectFreedError")),
    ("P1", _read("spared", 90, "OwnerLostError")),
    ("P1", _read("afresh", 96, "OwnerLostError")),
    ("P3", _status(122, objects=1)),
    ("P3", _status(52, repairs=1)),
    ("P4", _read("lent", 21, "OwnerLostError", seconds=10.5)),
    ("P4", _read("lent", 31)),
    ("P4", _read("gone", 30)),
    ("P4", _read("slain", 30)),
    ("P4", _read("orphan", 42)),
    ("P4", _read("gone", 18, "OwnerLostError", seconds=10.5, reader="worker")),
    ("P1", _read("dark", 18, "OwnerLostError", reader="worker")),
    ("P1", _read("dim", 23, "OwnerLostError")),
    ("P5", _read("gamble", 15, tag=8)),
    ("P5", Event(kind="forgotten", at=5, job="d0", salt=1)),
    ("views", Event(kind="viewed", at=5, is_right=False)),
    ("output", Event(kind="shown", at=5, is_right=False)),
    ("leaves nothing", Event(kind="ended", at=5, left=[7])),
    ("secret", Event(kind="door", at=5, door="a port", leaked="the roster")),
    ("carries on", Event(kind="drained", at=5, code=1)),
    ("carries on", _status(52, members=1)),
    ("carries on", Event(kind="refused", at=5, error="RuntimeError")),
    ("carries on", Event(kind="refused", at=5, error="TaskError(ObjectStoreFullError)")),
]


def try_all() -> int:
    assert not judge.findings(SOUND), judge.findings(SOUND)
    for promise, forgery in FORGERIES:
        found = judge.findings(sorted([*SOUND, forgery], key=lambda event: event.at))
        assert [it.promise for it in found] == [promise], (forgery, found)
    return len(FORGERIES)
