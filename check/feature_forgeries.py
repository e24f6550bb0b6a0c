"""True and forged records for the rules of `feature_judge.py`, as `forgeries.py` has for the others."""

import json

from forgeries import B, event, fault, make, run, together

KEY, OTHER = "d0-1.feature/0", "d1-2.feature/0"


def asked(kind: str, outcome: str | None, time: float = 5, took: float = 1, **fields: object) -> list:
    events = make(KEY, 4, act="feature") + event("done", 30, move="d0-1.feature")
    events += event("request", time, id=time, kind=kind, key=KEY, **fields)
    return events + event("reply", time + took, id=time, outcome=outcome) * bool(outcome)


def exact(kind: str, outcome: str | None) -> list:
    return asked(kind, outcome, expected="=right")


def kept(outcome: str) -> list:
    return event("drawn", 4.5, "n1", key=KEY) + asked("kept", "=first") + asked("kept", outcome, 28)


def inspected(moment: str, state: str, writers: str = "") -> list:
    return event("inspected", 9, key=KEY, moment=moment, state=state, writers=list(writers))


def life(pid: int, start: float, end: float, key: str = KEY, name: str | None = None) -> list:
    return event("constructed", start, "n1", pid, key=key, name=name) + event("death", end, of=pid)


def called(time: float, number: int = 0, pid: int = 21, key: str = KEY, name: str | None = None) -> list:
    return event("called", time, "n1", pid, key=key, name=name, caller=key, number=number, count=1)


def call(outcome: str | None, took: float = 1, retries: int = 0, restarts: int = 0) -> list:
    events = event("actor", 4, key=KEY, restarts=restarts)
    return events + asked("call", outcome, took=took, number=0, retries=retries, is_shared=False)


def step(
    number: int, time: float, value: str, pid: int, before: str = "start", is_loaded: bool = False
) -> list:
    fields = {"member": "n1", "pid": pid, "run": "r", "step": number}
    made = event("computes", time - 0.2, **fields) + event("stepped", time - 0.1, value=value, **fields)
    return made * (not is_loaded) + event("checkpoint", time, value=value, before=before, **fields)


def command(verb: str, code: int = 0, output: str = "") -> list:
    return event("command", 70, verb=verb, code=code, output=output, text="")


def history(*states: str) -> list:
    jobs = [{"pid": 23, "state": state} for state in states]
    return event("launched", 2, "n1", 23, run="d0") + command("jobs", output=json.dumps({"jobs": jobs}))


def gpu(began: float, id: int, visible: str) -> list:
    return event("gpu", began + 1, "n3", key=KEY, began=began, ids=[id], visible=visible)


def policy(**account: int) -> list:
    return event("policy", 1, accounts={"d0": account})


def urgent(wait: float) -> list:
    return policy(priority=1) + exact("crowd", "=right") + make(B, 5.5) + run(B, 5.5 + wait)


REFUSED, KILL = "NondeterministicTaskError", fault("kill", "n1", 5.5, 7)
DIES_EARLY, DIES_LATE = event("death", 8, of=23), event("death", 20, of=23)
CALLS_AGAIN = event("calls_again", 29, pid=24, run="r", step=0)
DRAWS_AGAIN = event("stepped", 29.5, run="r", step=0, value="b")

TRUTHS = [
    step(0, 5, "a", 23) + DIES_LATE + CALLS_AGAIN + step(0, 30, "a", 24, is_loaded=True),
    exact("batch", "=right"),
    asked("random stream", REFUSED, count=4) + KILL,
    kept("=first"),
    inspected("while drafted", "absent") + inspected("at get", "whole", "ab"),
    call("=21:1") + life(21, 4, 40) + called(5.1),
    call("=22:1", retries=1) + life(21, 4, 5.2) + called(5.1) + life(22, 5.3, 40) + called(5.4, pid=22),
    call("ActorDiedError") + life(21, 4, 5.5) + KILL,
    step(0, 5, "a", 23) + DIES_EARLY + step(0, 30, "b", 24) + step(1, 31, "c", 24, "b"),
    step(0, 5, "a", 23) + DIES_LATE + step(0, 30, "a", 24, is_loaded=True),
    command("wait") + event("finished", 65),
    history("running"),
    history("lost") + DIES_EARLY,
    urgent(wait=1),
    policy(max_cpus=2) + together(2),
    gpu(5, 0, "0") + gpu(5, 1, "1") + gpu(6.1, 0, "0"),
]
FORGERIES = [
    ("T1", exact("batch", "=wrong")),
    ("T1", exact("batch", "ObjectLostError") + KILL),
    ("T1", exact("batch", None)),
    ("T2", exact("failing batch", "ZeroDivisionError")),
    ("S1", exact("stream", "=wrong")),
    ("S2", asked("random stream", "=3", count=4) + KILL),
    ("S2", asked("random stream", REFUSED, count=4)),
    ("S2", event("streamed", 9, key=KEY, attempts=["a", "b"])),
    ("K1", kept("=second") + KILL),
    ("K1", kept(REFUSED) + KILL),
    ("K1", kept(REFUSED) + KILL + fault("power", "n2", 12, 13)),
    ("K1", kept(REFUSED) + KILL + fault("power", "n2", 25, 26)),
    ("K1", kept(REFUSED) + fault("power", "n2 n3", 12, 13)),
    ("W1", inspected("at the end", "whole", "aba")),
    ("W2", inspected("at get", "absent")),
    ("W2", inspected("at the end", "partial") + KILL),
    ("W2", exact("export", None)),
    ("W3", inspected("while drafted", "partial")),
    ("A1", called(5, number=1) + called(6, number=0)),
    ("A2", call("=21:1") + called(5.1) + called(5.2)),
    ("A3", life(21, 4, 9) + life(22, 5, 9) + called(6)),
    ("A4", call("=21:2") + called(5.1)),
    ("A4", exact("old answers", "ObjectLostError") + KILL),
    ("A5", call("ActorDiedError", took=11) + life(21, 4, 5.5) + KILL),
    ("A6", call("=21:1") + called(5.1) + life(21, 4, 61)),
    ("A7", call("ActorUnavailableError")),
    ("A7", call("ActorDiedError", restarts=-1) + KILL),
    ("A7", call(None, retries=-1) + KILL),
    ("A8", life(21, 4, 9, name="x") + life(22, 5, 9, OTHER, "x") + called(6, name="x")),
    ("A8", asked("name", "ActorUnavailableError")),
    ("R1", step(0, 5, "a", 23) + step(1, 6, "c", 23, "b")),
    ("R1", event("saved_batch", 5, run="r", step=0, source="a", items=["a:0", "b:1"], count=2)),
    ("R2", step(0, 5, "a", 23) + DIES_EARLY + step(0, 30, "b", 24, is_loaded=True)),
    ("R3", step(0, 5, "a", 23) + DIES_LATE + step(0, 30, "b", 24)),
    ("R3", step(0, 5, "a", 23, is_loaded=True) + DIES_EARLY + step(0, 30, "b", 24)),
    ("R3", step(0, 5, "a", 23) + DIES_LATE + step(0, 30, "a", 24)),
    (
        "R3",
        step(0, 5, "a", 23) + DIES_LATE + CALLS_AGAIN + DRAWS_AGAIN + step(0, 30, "a", 24, is_loaded=True),
    ),
    ("J1", command("wait", 1) + event("finished", 65)),
    ("J1", command("wait")),
    ("H1", history()),
    ("H1", history() + DIES_EARLY),
    ("H1", history("succeeded") + DIES_EARLY),
    ("P1", urgent(wait=4)),
    ("P2", exact("crowd", "WorkerCrashedError")),
    ("P3", policy(max_cpus=1) + together(2)),
    ("G1", gpu(5, 0, "0") + gpu(5.5, 0, "0")),
    ("G1", gpu(5, 0, "1")),
    ("G1", exact("gpus", None)),
]
