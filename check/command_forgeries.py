"""True and forged records for the rules of `command_judge.py`."""

from forgeries import event


def order(verb: str, code: int, time: float = 20) -> list:
    return event("order", time, key="a", verb=verb, began=time - 1, code=code, text="")


def errand(time: float, value: str = "first") -> list:
    return event("errand", time, "n0", key="a", value=value, is_saved=True)


ENDED = event("errand_ends", 10, key="a", status=3)

TRUTHS = [
    errand(5) + errand(6) + ENDED + order("kill", 1, 12) + order("wait", 3) + order("runs", 0),
    order("kill", 0, 5) + errand(7) + ENDED + order("wait", 137),
    order("drain", 0) + event("drained", 21, key="a", code=0),
    order("drain", 1) + event("drained", 21, key="a", code=-9),
]
FORGERIES = [
    ("O1", ENDED + order("wait", 0)),
    ("O1", order("wait", 3, 5) + ENDED),
    ("O1 O2", order("kill", 0, 5) + ENDED + order("wait", 3)),
    ("O1 O2", order("wait", 137)),
    ("O2", order("kill", 0, 5) + errand(15)),
    ("O2", order("kill", 1, 5) + ENDED),
    ("O3", errand(5) + errand(15, "second")),
    ("O3", order("runs", 1)),
    ("O4", order("drain", 0) + event("drained", 21, key="a", code=-9)),
    ("O4", order("drain", 1) + event("drained", 21, key="a", code=0)),
]
