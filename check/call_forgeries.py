"""True and forged records for the rules of `call_judge.py`."""

import json

from forgeries import A, event, fault

UNAVAILABLE = "ActorUnavailableError"


def tally(retries: int = 0) -> list:
    return event("tally_made", 4, key=A, retries=retries) + event("tally", 4, "n0", 21, key=A)


def start(time: float, number: int, pid: int = 21, attempt: float = 0, caller: str = A) -> list:
    fields = {"family": A, "attempt": attempt, "caller": caller, "number": number, "count": time}
    return event("tallied", time, "n0", pid, key=A, **fields)


def request(kind: str, time: float, outcome: str, text: str = "", **fields: object) -> list:
    asked = event("request", time, id=time, kind=kind, key=A, **fields)
    return asked + event("reply", time + 1, id=time, outcome=outcome, text=text)


def answered(time: float, number: int, pid: int = 21) -> list:
    return start(time, number, pid) + request("tally", time, f"={pid}:{time}:none", number=number)


def counted(answer: str) -> list:
    return start(5, 1) + request("counted", 5, "=" + json.dumps([[A, 1, answer]]), actor=A)


def dequeued(*items: tuple[int, int | None]) -> list:
    return event("dequeued", 9, key=A, items=items, count=2)


SHOT = event("shot", 6, of=21) + event("death", 6, of=21)
FAILS = request("tally", 6, UNAVAILABLE, "may have run", number=1)
FAILS_LATER = request("tally", 10, UNAVAILABLE, "may have run", number=1)
WITHDRAWS = fault("cut", "n0", 5, 8) + request("tally", 6, UNAVAILABLE, "has not run", number=1)
PARTED = event("parted", 5, "n1", 22, key=A, attempt=1, calls=1)
NAMED = event("constructed", 4, "n0", 21, key=A, name="ledger")
DRAINED = fault("term", "n0", 5, 8) + event("exit", 7, of="n0", code=0, fault="term")
STUCK = fault("term", "n0", 10, 42) + event("exit", 41, of="n0", code=1, fault="term")
LET_GO = event("constructed", 4, "n0", 21, key="d0-1.x/0", name="ledger") + event("done", 20, move="d0-1.x")
QUEUE_DIES = request("queue", 5, "ActorDiedError")[:1] + event("reply", 35, id=5, outcome="ActorDiedError")

TRUTHS = [
    fault("mute", "d0", 6, 31) + QUEUE_DIES,
    fault("kill", "n0", 6, 7) + QUEUE_DIES,
    NAMED + STUCK,
    tally() + DRAINED + answered(5, 0) + answered(8, 2, pid=22),
    tally() + answered(5, 0) + SHOT + FAILS + answered(8, 2, pid=22),
    tally() + answered(5, 0) + WITHDRAWS + answered(9, 2),
    tally() + counted("=21:5:boxed"),
    tally() + PARTED + start(6, 0, attempt=1, caller="parting/1") + start(7, 0, attempt=2),
    dequeued((1, 0), (2, 0), (2, 1), (2, None)) + request("plan", 5, "=1", expected="=1"),
]
FORGERIES = [
    ("D8", NAMED + SHOT + STUCK),
    ("D8", tally() + STUCK),
    ("D8", LET_GO + STUCK),
    ("D8", event("actor", 4, key=A, restarts=-1) + NAMED + STUCK),
    ("A9", tally() + SHOT + event("tally", 7, "n0", 22, key=A) + answered(8, 0, pid=22) + FAILS_LATER),
    ("A10", tally(retries=-1) + WITHDRAWS),
    ("A14", fault("deaf", "d0", 6, 16) + fault("mute", "d0", 16.4, 31) + QUEUE_DIES),
    ("A14", fault("pause", "n0", 6, 8) + QUEUE_DIES),
    ("A1", tally() + start(5, 1) + start(6, 0)),
    ("A2", tally() + start(5, 0) + start(7, 0, pid=22)),
    ("A3", tally() + start(5, 0, pid=22) + start(6, 1)),
    ("A4", tally() + counted("=21:6:boxed")),
    ("A7", tally() + request("counted", 5, "OwnerLostError", actor=A)),
    ("A9", tally() + counted("fallback")),
    ("A9", tally(retries=-1) + SHOT + FAILS),
    ("A9", tally() + answered(5, 0) + fault("cut", "n0", 1, 8) + FAILS + answered(9, 2)),
    ("A10", tally() + WITHDRAWS + start(9, 1)),
    ("A11", tally() + counted("=21:5:fallback")),
    ("A11", event("shown", 5, "n0", 21, key=A, error=UNAVAILABLE, text="It is still pending.")),
    ("A12", tally() + start(5, 0, attempt=2, caller="second") + start(6, 0, attempt=1)),
    ("A12", dequeued((2, 0), (1, 0))),
    ("A13", tally() + PARTED),
    ("A14", dequeued((1, 0), (1, None))),
    ("A14", dequeued((1, 0), (1, 0), (1, 1))),
    ("A14", request("queue", 5, "ActorDiedError")),
    ("A15", tally() + DRAINED + FAILS),
    ("V1", request("plan", 5, "OwnerLostError", expected="=1")),
    ("V1", request("plan", 5, "=2", expected="=1")),
]
