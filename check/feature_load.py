"""The drivers' work in `themes.FEATURE_THEMES`: batches, streams, kept results, files and actors."""

import operator
import time
from collections.abc import Callable

import feature_tasks as tasks
import load
import resumable
from feature_tasks import digest
from load import Move, is_on
from record import inspect, log

import tenure


def reply(id: str, read: Callable[[], str]) -> str:
    """Records what a request gave: a text that starts with "=", or the class of its error."""
    try:
        outcome, text = read(), ""
    except Exception as error:
        outcome, text = type(error).__name__, str(error)[-400:]
    log("reply", id=id, outcome=outcome, text=text)
    return outcome


def answer_of(call: tenure.ObjectRef) -> Callable[[], str]:
    return lambda: tenure.get(call).decode().strip()


class Features(Move):
    def reserve(self, size: int) -> str:
        """Gives a new key, and records how many bytes its results may take in a store."""
        log("create", key=(key := next(self.keys)), size=size, act="feature", needs=[], options={})
        return key

    def request(self, kind: str, key: str, **fields: object) -> str:
        log("request", id=(id := next(self.keys)), kind=kind, key=key, **fields)
        return id

    def expect(self, kind: str, key: str, expected: str, read: Callable[[], str]) -> None:
        """`expected` is what the same program gives in one process."""
        reply(self.request(kind, key, expected=expected), read)

    def linger(self) -> None:
        """Gives a fault the time to take the only copy of a result."""
        time.sleep(self.random.choice([0, 2, 6]))

    def mapped(self) -> None:
        count, size = self.random.choice([(5000, 40), (600, 2000), (40, 70_000)])
        key, index = self.reserve(3 * count * (size + 400)), self.random.randrange(count)
        fixed = self.random.choice([str, tenure.put, lambda key: tenure.per_worker(str, key)])(key)
        first = tenure.remote(tasks.item).map(
            range(count), key=fixed, size=size, slow=self.random.choice([0, 30])
        )
        second = tenure.remote(tasks.label).map(first)
        items = [tasks.item(n, key=key, size=size) for n in range(count)]
        labels = [tasks.label(item) for item in items]
        self.expect("batch", key, digest(labels), lambda: digest(tenure.get(second)))
        self.linger()
        self.expect("batch", key, digest([items[index]]), lambda: digest([tenure.get(first[index])]))
        self.expect("batch", key, digest(items), lambda: digest(first.values()))
        self.expect(
            "batch", key, digest(["".join(labels)]), lambda: digest([tenure.get(second.reduce(operator.add))])
        )
        inside = tenure.remote(tasks.map_inside).remote(key, count, size)
        self.expect("batch", key, digest(items), lambda: tenure.get(inside))

    def mapped_with_error(self) -> None:
        key, bad = self.reserve(1_000_000), self.random.randrange(400)
        first = tenure.remote(tasks.item).map(range(400), key=key, size=1500, slow=10, bad=bad)
        values = tenure.remote(tasks.label).map(first).values(return_exceptions=True)
        self.linger()
        expected = digest(
            "raised" if n == bad else tasks.label(tasks.item(n, key=key, size=1500)) for n in range(400)
        )
        shown = ("raised" if isinstance(value, ZeroDivisionError) else value for value in values)
        self.expect("failing batch", key, expected, lambda: digest(shown))

    def streamed(self) -> None:
        count, size = self.random.choice([(300, 40), (100, 2000), (30, 70_000)])
        key, kept = self.reserve(count * (size + 400)), []
        options = self.random.choice([{}, {"backpressure": 5}])
        stream = tenure.remote(tasks.items).options(**options).remote(key, count, size)
        items = [tasks.item(n, key=key, size=size) for n in range(count)]

        def read_odd_items() -> str:
            odd = []
            for index, handle in enumerate(stream):
                odd.append(tenure.get(handle)) if index % 2 else kept.append(handle)
            return digest(odd)

        self.expect("stream", key, digest(items[1::2]), read_odd_items)
        self.linger()
        self.expect("stream", key, digest(items[::2]), lambda: digest(tenure.get(kept)))

    def streamed_at_random(self) -> None:
        key, stream, names = self.reserve(20_000), tenure.remote(tasks.attempt_names).remote(40), []

        def read() -> str:
            for handle in stream:
                names.append(tenure.get(handle))
            return f"={len(names)}"

        reply(self.request("random stream", key, count=40), read)
        log("streamed", key=key, attempts=sorted(set(names)))

    def kept(self) -> None:
        """Half are not read until the end, since a read makes a copy of its own."""
        results = {}
        for size in (2000, 70_000, 400_000, 400_000):
            key, is_wrapped = self.reserve(size + 2000), self.random.random() < 0.5
            options = {"scheduling_strategy": "SPREAD"} | ({} if is_wrapped else {"keep": True})
            results[key] = tenure.remote(tasks.noise).options(**options).remote(key, size, is_wrapped)
        in_task = tenure.remote(tasks.digest_of_noise)
        for key in self.random.sample(list(results), 2):
            reply(self.request("kept", key), lambda key=key: tenure.get(in_task.remote(results[key])))
        time.sleep(6)
        for key, result in results.items():
            reply(self.request("kept", key), lambda result=result: tenure.get(in_task.remote(result)))
            reply(self.request("kept", key), lambda result=result: tasks.digest_of_noise(tenure.get(result)))

    def exported(self) -> None:
        key, rows = self.reserve(2000), self.random.choice([5, 30])
        way = self.random.choice(["direct", "shell", "child", "output"])
        done = tenure.remote(tasks.export).remote(key, rows, way)

        def watch() -> str:
            while way == "output" and not tenure.wait([done], timeout=0.3)[0]:
                inspect(key, rows, "while drafted")
            return tenure.get(done)

        self.expect("export", key, "=written", watch)
        inspect(key, rows, "at get")

    def on_gpus(self) -> None:
        keys = [self.reserve(1000) for _ in range(4)]
        calls = [tenure.remote(tasks.use_gpu).options(num_gpus=1, num_cpus=0.25).remote(key) for key in keys]
        self.expect("gpus", keys[0], digest(keys), lambda: digest(tenure.get(calls)))

    def crowding(self) -> None:
        """The lowest priority asks for every CPU and both licences, with no retry to spare."""
        if load.job().startswith("d1"):
            occupy = tenure.remote(tasks.occupy).options(max_retries=0)
            keys = [self.reserve(1000) for _ in range(12)]
            calls = [occupy.options(resources={"licence": 2}).remote(keys[0])]
            calls += [occupy.remote(key) for key in keys[1:]]
            self.expect("crowd", keys[0], digest(keys), lambda: digest(tenure.get(calls)))
            self.hold(25)

    def call_actor(
        self, actor: object, key: str, retries: int, is_shared: bool
    ) -> dict[tenure.ObjectRef, str]:
        """Makes bursts of calls, and gives those that were answered."""
        answers, size = {}, self.random.choice([40, 30_000])
        for burst in range(self.random.choice([3, 10])):
            calls = {}
            for number in range(6 * burst, 6 * burst + 6):
                id = self.request("call", key, number=number, retries=retries, is_shared=is_shared)
                calls[id] = actor.add.remote(key, number, size)
            outcomes = {call: reply(id, answer_of(call)) for id, call in calls.items()}
            answers |= {call: outcome for call, outcome in outcomes.items() if outcome.startswith("=")}
            if "ActorDiedError" in outcomes.values() or is_on("stop"):
                break
            time.sleep(0.5)
        return answers

    def acting(self) -> None:
        key = self.reserve(2_000_000)
        restarts, retries = self.random.choice([(0, 0), (-1, 0), (-1, 1), (-1, -1)])
        log("actor", key=key, restarts=restarts)
        actor = (
            tenure.remote(tasks.Ledger)
            .options(max_restarts=restarts, max_task_retries=retries)
            .remote(key, None)
        )
        answers = self.call_actor(actor, key, retries, is_shared=False)
        if self.random.random() < 0.5:
            tenure.kill(actor)
        del actor
        time.sleep(1)
        self.expect(
            "old answers", key, digest(answers.values()), lambda: digest(answer_of(c)() for c in answers)
        )

    def sharing_an_actor(self) -> None:
        key, found = self.reserve(2_000_000), []
        shared = tenure.remote(tasks.Ledger).options(name="ledger", namespace="all", get_if_exists=True)
        reply(self.request("name", key), lambda: found.append(shared.remote(key, "ledger")) or "=found")
        if found:
            self.call_actor(found[0], key, retries=0, is_shared=True)

    def resuming(self) -> None:
        self.reserve(1_000_000)
        resumable.follow(load.job().partition("-")[0])


LANES = {
    moves: load.LANES[moves]
    for moves in ("chained nesting waiting", "licensed", "lend", "borrow", "keepsakes")
}
LANES |= {"mapped mapped mapped_with_error": 2, "streamed streamed streamed_at_random": 1, "kept": 0.3}
LANES |= {"exported": 0.5, "on_gpus": 15, "crowding": 5, "acting": 1, "sharing_an_actor": 6, "resuming": 1}
