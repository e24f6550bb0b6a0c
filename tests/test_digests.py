"""A rebuild is checked by its digest, so equal values must share one, and different values must not."""

import collections
import os
import subprocess
import sys

import numpy as np
import pytest

from tenure._native import digest

# Prints the digests of values that are equal in every process, although they pickle differently.
VALUES = """
import abc, dataclasses, enum, pickle, sys, typing
import numpy as np, pandas as pd, pyarrow as pa
from tenure._native import digest

@dataclasses.dataclass(frozen=True)
class Trade:
    desk: str
    tags: frozenset

class Side(enum.Enum):
    BUY = 1

class Book(abc.ABC, typing.Generic[typing.TypeVar("T")]):
    def __init__(self, names):
        self.children = {Position(self, name) for name in names}

class Position:
    def __init__(self, book, name):
        self.book, self.name = book, name

def pricer(rate):
    return lambda amount: np.float64(amount * rate)

names = [f"desk {number}" for number in range(2500)]
if sys.argv[1] == "second":
    import numpy.polynomial
    names = [sys.intern(name) for name in names]
    pickle.dumps(Trade("", frozenset()))  # This leaves a cache in the class.
columns = {"desk": names, "risk": np.arange(2500.0), "limit": [None, 1] * 1250}
values = {
    "set": set(names),
    "frozenset": frozenset([None, *names]),
    "dict": dict.fromkeys(set(names), 1),
    "dataclass": [Trade(name, frozenset(names[:9])) for name in names[:3]],
    "enum": Side.BUY,
    "cycles": Book(names[:50]),
    "closure": pricer(0.5),
    "frame": pd.DataFrame(columns).assign(day=pd.Timestamp("2024-01-01")),
    "grouped": pd.DataFrame(columns).astype({"desk": "category"}).groupby("limit").risk.sum(),
    "table": pa.table(columns),
}
for name, value in values.items():
    print(name, digest(value))
"""


def digests_in_a_new_process(role: str, hash_seed: int) -> list[str]:
    environment = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
    return subprocess.check_output(
        [sys.executable, "-c", VALUES, role], env=environment, text=True
    ).splitlines()


def test_equal_values_have_one_digest_in_every_process():
    assert digests_in_a_new_process("first", 1) == digests_in_a_new_process("second", 2)


@pytest.mark.parametrize(
    "make",
    [lambda: "".join("desk"), lambda: [1, [2]], lambda: {"a": {1, 2}}, lambda: np.arange(100_000)],
    ids=["str", "list", "dict", "array"],
)
def test_it_does_not_matter_whether_equal_objects_are_one_or_two(make):
    shared = make()
    assert digest([shared, shared]) == digest([make(), make()])


def test_it_does_not_matter_whether_an_array_is_writable():
    frozen = np.arange(10)
    frozen.flags.writeable = False
    assert (digest(frozen), digest([frozen])) == (digest(np.arange(10)), digest([np.arange(10)]))


class Point:
    def __init__(self, x):
        self.x = x


def test_different_values_have_different_digests():
    def scale(factor):
        return lambda x: x * factor

    looped: list = []
    looped.append(looped)
    values = [
        *(None, True, 1, 1.0, 2**70, "1", b"1", bytearray(b"1"), looped),
        *([], (), {}, set(), frozenset(), [[]], [1, 2], [2, 1], (1, 2), {1, 2}, {1, 3}, [[1], 2], [1, [2]]),
        *({1: 2}, {2: 1}, {1: 2, 3: 4}, {1: 4, 3: 2}),
        *(collections.OrderedDict(a=1, b=2), collections.OrderedDict(b=2, a=1)),
        *(np.zeros(4), np.ones(4), np.zeros((2, 2)), np.zeros(4, int), [np.zeros(4)], [np.ones(4)]),
        *(Point(1), Point(2), scale(1), scale(2), type("A", (), {})(), type("B", (), {})()),
    ]
    assert len({digest(value) for value in values}) == len(values)
