"""The drivers' work in `themes.CALL_THEMES`: actors that tasks call, queues, streams and handed handles."""

import contextlib
import json
import time
from collections.abc import Callable
from typing import Any

import call_tasks as tasks
import load
from call_tasks import STUBBORN
from feature_load import Features, reply
from feature_tasks import digest, item
from load import Flaky, is_on
from record import log

import tenure
from tenure.exceptions import ActorUnavailableError, NondeterministicTaskError, TenureError
from tenure.util.queue import Queue

LASTING = {"max_restarts": -1, "max_task_retries": -1}


def is_provisional(text: str) -> bool:
    return "still pending" in text or "not confirmed" in text


def patiently(key: str, read: Callable[[], Any]) -> Any:
    """Reads again for as long as the error says that it may pass."""
    while True:
        try:
            return read()
        except TenureError as error:
            if not is_provisional(" ".join(str(error).split())):
                raise
            log("provisional", key=key, error=type(error).__name__)
            time.sleep(0.5)


class Calls(Features):
    hand_over: Any = {"hand_over": True}  # noqa: RUF012

    restarts = -1

    def tally(self) -> tuple[str, Any, int]:
        key = self.reserve(4_000_000)
        retries = self.random.choice([0, 0, 1, -1])
        options = {"max_restarts": self.restarts, "max_task_retries": retries, "name": key}
        log("tally_made", key=key, retries=retries)
        return key, tenure.remote(tasks.Tally).options(**options).remote(key), retries

    def counting(self) -> None:
        """The driver goes on calling while earlier calls are unanswered."""
        (key, tally, _), box = self.tally(), [tenure.put("boxed".ljust(3000))]
        waiting: list[tuple[str, tenure.ObjectRef]] = []
        for number in range(120):
            id = self.request("tally", key, number=number)
            waiting.append((id, tally.add.remote(key, 0, key, number, box * (number % 2))))
            time.sleep(0.15)
            if is_on("stop"):
                break
            if number % 40 == 39:
                self.collect(waiting)
        self.collect(waiting)

    def collect(self, waiting: list[tuple[str, tenure.ObjectRef]]) -> None:
        while waiting:
            id, call = waiting.pop(0)
            reply(id, lambda id=id, call=call: patiently(id, lambda: tenure.get(call)).decode().strip())

    def counted(self, actor: str, key: str, rows: tenure.ObjectRef) -> None:
        id = self.request("counted", key, actor=actor)
        reply(id, lambda: "=" + json.dumps(patiently(key, lambda: tenure.get(rows))))

    def counting_in_tasks(self) -> None:
        actor, tally, _ = self.tally()
        task = tenure.remote(tasks.count_in_task).options(retry_exceptions=[Flaky], **STUBBORN)
        for _ in range(4):
            key, depth = self.reserve(1_000_000), self.random.choice([0, 0, 1, 2])
            self.counted(actor, key, task.remote(key, tally, depth, self.random.random() < 0.3))
            if is_on("stop"):
                break

    def relaying(self) -> None:
        (actor, tally, _), key = self.tally(), self.reserve(2_000_000)
        relay = tenure.remote(tasks.Relay).options(**LASTING).remote()
        for _ in range(8):
            self.counted(actor, key, relay.work.remote(key, tally))
            if is_on("stop"):
                break

    def queueing(self) -> None:
        """The driver takes what a task puts. It asks again after any error but the queue's death."""
        key, queue, taken = self.reserve(1_000_000), Queue(maxsize=self.random.choice([0, 3])), []
        filled = tenure.remote(tasks.fill).options(**STUBBORN).remote(key, queue, 60)

        def drain() -> str:
            while not taken or taken[-1][1] is not None:
                try:
                    taken.append(queue.get())
                except ActorUnavailableError:
                    log("provisional", key=key, error="ActorUnavailableError")
            return f"={len(taken)}"

        reply(self.request("queue", key), drain)
        log("dequeued", key=key, items=taken, count=60)
        tenure.cancel(filled)

    def streaming(self) -> None:
        count, size = self.random.choice([(60, 40), (20, 2000), (12, 70_000)])
        key, way = self.reserve(4 * count * (size + 400)), self.random.choice(["sync", "async", "nested"])
        expected = digest(item(n, key=key, size=size) for n in range(count))
        if way == "nested":
            result = tenure.remote(tasks.read_stream).options(**STUBBORN).remote(key, count, size)
            self.expect("stream", key, expected, lambda: digest(patiently(key, lambda: tenure.get(result))))
            return
        kind, arguments = (tasks.Tally, [key]) if way == "sync" else (tasks.AsyncSource, [])
        source = tenure.remote(kind).options(**LASTING).remote(*arguments)
        stream = source.items.options(**self.random.choice([{}, {"backpressure": 3}])).remote(
            key, count, size
        )

        def read() -> str:
            handles = list(iter(lambda: patiently(key, lambda: next(stream, None)), None))
            self.linger()
            return digest(tenure.get(handles))

        self.expect("stream", key, expected, read)

    def handing(self) -> None:
        """Reads a plan only after a fault has had time to strike, in the driver and in another task."""
        size, depth = self.random.choice([60, 3000, 70_000]), self.random.choice([0, 0, 1, 2, 3])
        key, raises = self.reserve(30 * (depth + 1) * (size + 2000)), self.random.random() < 0.15
        made = tenure.remote(tasks.plan_in_task).options(**self.hand_over, **STUBBORN)
        result, expected = (
            made.remote(key, size, depth, raises),
            tasks.leaves(tasks.plan_here(key, size, depth)),
        )
        parts = []

        def open_plan() -> str:
            try:
                parts.append(tenure.get(result))
            except LookupError as error:
                parts.append(error.args[0])
            return "=opened"

        self.expect("plan", key, "=opened", open_plan)
        in_task = tenure.remote(tasks.leaves).options(**STUBBORN)
        for read in self.random.sample([tasks.leaves, lambda it: tenure.get(in_task.remote(it))], 2):
            self.linger()
            if parts:
                self.expect("plan", key, digest(expected), lambda read=read: digest(read(parts)))

    def handing_to_a_task(self) -> None:
        key, depth = self.reserve(1_000_000), self.random.choice([0, 1, 2])
        task = tenure.remote(tasks.leaves_of_a_plan).options(**self.hand_over, **STUBBORN)
        result, expected = task.remote(key, 3000, depth), tasks.leaves(tasks.plan_here(key, 3000, depth))
        tenure.wait([result], fetch_local=False)
        self.linger()
        self.expect("plan", key, digest(expected), lambda: digest(tenure.get(result)))

    def handing_items(self) -> None:
        """A generator that yields its own handles cannot be resumed, but those that it has yielded last."""
        key, parts = self.reserve(1_000_000), []
        stream = tenure.remote(tasks.plans).options(**self.hand_over, **STUBBORN).remote(key, 3000)
        with contextlib.suppress(NondeterministicTaskError):
            for handle in stream:
                parts.append(tenure.get(handle))
        self.linger()
        expected = tasks.leaves(tasks.plan_here(key, 3000, 0)) * max(1, len(parts))
        self.expect("plan", key, digest(expected), lambda: digest(tasks.leaves(parts)))

    def handing_noise(self) -> None:
        key, size = self.reserve(1_000_000), self.random.choice([60, 3000, 70_000])
        task = tenure.remote(tasks.draw).options(**self.hand_over, **STUBBORN)
        drawn, handles = tenure.get(task.remote(key, size))
        self.linger()
        self.expect("plan", key, digest([drawn] * 3), lambda: digest(tasks.leaves(handles)))


class MovedCalls(Calls):
    restarts = 1


class SpotCalls(Calls):
    hand_over: Any = {}  # noqa: RUF012


ACTORS = {
    "counting": 1,
    "counting_in_tasks": 1,
    "relaying counting_in_tasks": 1,
    "queueing": 1,
    "streaming": 2,
}
ACTORS |= {"sharing_an_actor": 6, "chained nesting": 2}
HANDING = {"handing": 1, "handing handing_to_a_task": 1, "handing_noise": 1, "handing handing_noise": 1}
HANDING |= {"handing_items": 2, "chained": 2}
WORK = {"actors": (Calls, ACTORS), "handing": (Calls, HANDING), "spot": (SpotCalls, HANDING)}
WORK["moving"] = MovedCalls, ACTORS


def main(address: str, seed: str, work: str) -> None:
    load.main(address, seed, *WORK[work])
