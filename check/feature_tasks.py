"""The tasks and the actor that `feature_load.py` calls."""

import os
import secrets
import subprocess
import time
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from record import OCCUPIED_S, file_of, log, row

import tenure

SHELL_WRITER = """: > "$1"; n=0
while [ $n -lt $3 ]; do echo $4 >> "$1.trace"; echo "$2,$n" >> "$1"; n=$((n + 1)); sleep 0.1; done"""


def digest(values: Iterable[object]) -> str:
    """Shows any change in the values, their number or their order."""
    count = total = 0
    for value in values:
        count, total = (
            count + 1,
            zlib.crc32(value if isinstance(value, bytes) else f"{value},".encode(), total),
        )
    return f"={count}:{total}"


def item(index: int, *, key: str, size: int, slow: int = 0, bad: int = -1) -> bytes:
    """The first `slow` items take long, so that their part hands the rest of its items to other workers."""
    if index == bad:
        raise ZeroDivisionError(key)
    if index < slow:
        time.sleep(0.05)
    return f"{key} {index}".encode().ljust(size)


def label(data: bytes) -> str:
    return f"{zlib.crc32(data)} "


def map_inside(key: str, count: int, size: int) -> str:
    return digest(tenure.remote(item).map(range(count), key=key, size=size).values())


def items(key: str, count: int, size: int) -> Iterator[bytes]:
    for index in range(count):
        time.sleep(2 / count)
        yield item(index, key=key, size=size)


def attempt_names(count: int) -> Iterator[str]:
    attempt = secrets.token_hex(4)
    for _ in range(count):
        time.sleep(2 / count)
        yield attempt


@dataclass
class Doubted:
    data: bytes


def noise(key: str, size: int, is_wrapped: bool) -> bytes | Doubted:
    """No rebuild can match this, so only a second copy can save it."""
    log("drawn", key=key)
    return Doubted(os.urandom(size)) if is_wrapped else os.urandom(size)


def digest_of_noise(value: bytes | Doubted) -> str:
    return digest([value.data if isinstance(value, Doubted) else value])


def export(key: str, rows: int, way: str) -> str:
    """Writes a file slowly. Beside each direct write, the attempt appends its name to a trace."""
    path, attempt = file_of(key), secrets.token_hex(4)
    log("exporting", key=key, way=way)
    if way == "child":
        tenure.get(tenure.remote(export).remote(key, rows, "shell"))
    elif way == "shell":
        subprocess.run(["sh", "-c", SHELL_WRITER, "sh", path, key, str(rows), attempt], check=True)
    elif way == "output":
        with tenure.output(path) as draft, open(draft, "wb", buffering=0) as file:
            for number in range(rows):
                file.write(row(key, number))
                time.sleep(0.1)
    else:
        with open(path, "wb", buffering=0) as file, open(f"{path}.trace", "ab", buffering=0) as trace:
            for number in range(rows):
                trace.write(f"{attempt}\n".encode())
                file.write(row(key, number))
                time.sleep(0.1)
    return "=written"


def use_gpu(key: str) -> str:
    began = time.monotonic()
    time.sleep(0.3)
    log("gpu", key=key, began=began, ids=tenure.get_gpu_ids(), visible=os.environ["CUDA_VISIBLE_DEVICES"])
    return key


def occupy(key: str) -> str:
    log("occupying", key=key)
    time.sleep(OCCUPIED_S)
    return key


class Ledger:
    """Each answer names the process that gave it and counts that process's calls, so no two are alike."""

    def __init__(self, key: str, name: str | None) -> None:
        self.key, self.name, self.count = key, name, 0
        log("constructed", key=key, name=name)

    def add(self, caller: str, number: int, size: int) -> bytes:
        self.count += 1
        log("called", key=self.key, name=self.name, caller=caller, number=number, count=self.count)
        time.sleep(0.03)
        return f"={os.getpid()}:{self.count}".encode().ljust(size)
