"""The actors and tasks that `call_load.py` calls. An attempt is named by the time at which it began."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

from feature_tasks import item
from load import Flaky, claim
from record import log

import tenure
from tenure.exceptions import TenureError

STUBBORN = {"max_retries": 30}  # The themes kill these tasks' workers on purpose.


def caught(key: str, read: Callable[[], Any]) -> Any:
    """Reads as code with state might, which keeps a fallback for any error."""
    try:
        return read()
    except TenureError as error:
        log("shown", key=key, error=type(error).__name__, text=str(error)[-600:])
        return "fallback"


class Tally:
    """Counts its calls. Each answer names its process and the count, so a lost or repeated call shows."""

    def __init__(self, key: str) -> None:
        self.key, self.count = key, 0
        log("tally", key=key)

    def add(self, family: str, attempt: float, caller: str, number: int, box: list, _: Any = None) -> bytes:
        self.count += 1
        fields = {"family": family, "attempt": attempt, "caller": caller, "number": number}
        log("tallied", key=self.key, count=self.count, **fields)
        time.sleep(0.02)
        content = caught(self.key, lambda: tenure.get(box[0])) if box else "none"
        return f"={os.getpid()}:{self.count}:{content.strip()}".encode().ljust(20_000 * (number % 5 == 4))

    def items(self, key: str, count: int, size: int) -> Iterator[bytes]:
        yield from items(key, count, size)


class AsyncSource:
    async def items(self, key: str, count: int, size: int) -> AsyncIterator[bytes]:
        log("attempt", key=key)
        for index in range(count):
            await asyncio.sleep(3 / count)
            yield item(index, key=key, size=size)


class Relay:
    """An actor that calls another, so that its restart makes it a new attempt."""

    def __init__(self) -> None:
        self.attempt, self.turns = time.monotonic(), 0

    def work(self, key: str, tally: Any) -> list:
        log("attempt", key=key)
        self.turns += 1
        return count(key, self.attempt, f"relay{self.turns}", tally, 0)


def items(key: str, count: int, size: int) -> Iterator[bytes]:
    log("attempt", key=key)
    for index in range(count):
        work(3 / count)
        yield item(index, key=key, size=size)


def work(seconds: float) -> None:
    """Keeps the task's CPU, and tells the judge that its node is not idle."""
    log("working", seconds=seconds)
    time.sleep(seconds)


def late(seconds: float, value: Any = None) -> Any:
    work(seconds)
    return value


def count(family: str, attempt: float, caller: str, tally: Any, depth: int) -> list:
    """Calls the tally, as do its descendants. One call waits for an argument, and some read its handle."""
    caller = f"{caller}/{time.monotonic()}"
    child = tenure.remote(count).options(**STUBBORN)
    children = [child.remote(family, attempt, caller, tally, depth - 1)] if depth else []
    box, calls = [tenure.put("boxed".ljust(3000))], []
    for number in range(12):
        argument = tenure.remote(late).options(**STUBBORN).remote(0.5) if number == 6 else None
        calls.append(tally.add.remote(family, attempt, caller, number, box * (number % 2), argument))
        work(0.1)
    answers = [caught(family, lambda call=call: tenure.get(call).decode().strip()) for call in calls]
    rows = [[caller, number, answer] for number, answer in enumerate(answers)]
    return rows + [row for child_rows in tenure.get(children) for row in child_rows]


def count_in_task(key: str, tally: Any, depth: int, raises: bool) -> list:
    attempt = time.monotonic()
    log("attempt", key=key)
    rows = count(key, attempt, "task", tally, depth)
    if raises and claim(key.replace("/", "-")):
        for number in range(6):  # Nobody waits for these, and they must start before the retry's.
            tally.add.remote(key, attempt, f"parting/{attempt}", number, [])
        log("parted", key=key, attempt=attempt, calls=6)
        raise Flaky(key)
    return rows


def fill(key: str, queue: Any, count: int) -> float:
    attempt = time.monotonic()
    log("attempt", key=key)
    for number in range(count):
        queue.put((attempt, number))
        work(0.1)
    queue.put((attempt, None))
    return attempt


def read_stream(key: str, count: int, size: int) -> list[bytes]:
    """Passes each item of its child's stream through another task."""
    log("attempt", key=key)
    stream = tenure.remote(items).options(backpressure=4, **STUBBORN).remote(key, count, size)
    return tenure.get([tenure.remote(late).options(**STUBBORN).remote(0, handle) for handle in stream])


def leaf(name: str, size: int, seconds: float = 0, *inputs: bytes) -> bytes:
    work(seconds)
    return f"{name}<{','.join(data.decode().strip() for data in inputs)}>".encode().ljust(size)


def plan(key: str, size: int, depth: int, raises: bool, call: Callable, put: Callable, get: Callable) -> dict:
    """Makes handles of every kind that can be handed over. In one process the last three are plain calls."""
    base, finished = put(leaf(f"{key}.put", size)), call(leaf, f"{key}.finished", size)
    hidden = call(leaf, f"{key}.hidden", size, 0, put(leaf(f"{key}.dropped", size)))
    get(finished)
    pending = call(leaf, f"{key}.pending", size, 1.5, base)
    parts = {"put": base, "finished": finished, "pending": pending, "again": pending}
    parts["dependent"] = call(leaf, f"{key}.dependent", size, 0, pending, hidden, finished)
    parts["box"] = put([put(leaf(f"{key}.inner", size)), call(leaf, f"{key}.boxed", size, 0.5, finished)])
    if depth:
        below = call(plan_in_task, f"{key}.{depth}", size, depth - 1, False)
        parts["below"] = get(below) if depth % 2 else below
    if raises:
        raise LookupError(parts)
    return parts


def plan_in_task(key: str, size: int, depth: int, raises: bool) -> dict:
    def call(function: Callable, *arguments: Any) -> tenure.ObjectRef:
        return tenure.remote(function).options(**STUBBORN).remote(*arguments)

    log("planning", key=key)
    return plan(key, size, depth, raises, call, tenure.put, tenure.get)


def plan_here(key: str, size: int, depth: int, raises: bool = False) -> dict:
    def call(function: Callable, *arguments: Any) -> Any:
        return leaf(*arguments[:2], 0, *arguments[3:]) if function is leaf else plan_here(*arguments)

    return plan(key, size, depth, False, call, lambda value: value, lambda value: value)


def leaves(value: Any) -> list[bytes]:
    """Everything under a plan, through any number of handles."""
    if isinstance(value, tenure.ObjectRef):
        return leaves(tenure.get(value))
    if isinstance(value, bytes):
        return [value]
    return [data for part in (value.values() if isinstance(value, dict) else value) for data in leaves(part)]


def leaves_of_a_plan(key: str, size: int, depth: int) -> list[bytes]:
    """The handles pass to this task, which reads them only when a fault has had time to strike."""
    parts = tenure.get(tenure.remote(plan_in_task).options(**STUBBORN).remote(key, size, depth, False))
    work(1.5)
    return leaves(parts)


def plans(key: str, size: int) -> Iterator[dict]:
    for _ in range(3):
        yield plan_in_task(key, size, 0, False)


def draw(key: str, size: int) -> tuple[bytes, list]:
    """Random bytes, and three ways to them through a handle that no rebuild can match."""
    log("planning", key=key)
    drawn = tenure.remote(os.urandom).options(keep=True, **STUBBORN).remote(size)
    copied = tenure.remote(late).options(**STUBBORN).remote(1.5, drawn)
    return tenure.get(drawn), [drawn, copied, tenure.put([drawn])]
