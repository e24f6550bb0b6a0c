"""True and forged records for the rules of `flood_judge.py`."""

from call_forgeries import request
from forgeries import A, event, fault

REPEATS = event("repeated", 9, key=A, numbers=[7], count=1, of=50)
UNANSWERED = request("runs", 5, "=all", expected="=all")[:1]

TRUTHS = [
    request("stretch", 5, "=1:5", expected="=1:5") + request("bundle", 7, "=2:6", expected="=2:6"),
    fault("kill", "n0", 5, 6) + REPEATS,
]
FORGERIES = [
    ("X1", request("stretch", 5, "=1:6", expected="=1:5")),
    ("X1", fault("kill", "n0", 5, 6) + request("stretch", 5, "NondeterministicTaskError", expected="=1:5")),
    ("X2", request("bundle", 5, "TaskCancelledError", expected="=2:6")),
    ("X3", UNANSWERED),
    ("X4", REPEATS),
    ("X4", fault("term", "n0", 5, 6) + REPEATS),
    ("X4", fault("pause", "d0", 3, 8) + REPEATS),
    ("D5", fault("cut", "head", 5, 30) + request("bundle", 12, "=2:6", expected="=2:6")),
]
