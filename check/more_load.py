"""More for the drivers to do, in the themes of `themes.MORE_THEMES`: the kinds of request behind known bugs.

The first twelve themes do not run these moves, so their results can still be compared with earlier ones.
"""

import contextlib
import functools
import os
import random
import time

import load
import tenure
from load import Handle, Move, claim, class_of, is_on, numbers, read
from record import MIB, file_of, is_whole, log, name_of, row, scratch, value

BATCH, SMALL = 1000, 1100  # A batch is one task that returns so many results of so many bytes.


@contextlib.contextmanager
def recorded(key: str):
    """Records one run of a task, and gives the move in which it makes its children."""
    log("run", id=(run := f"{os.getpid()}.{next(numbers)}"), key=key, inputs={})
    try:
        yield More(f"{key.partition('/')[0]}/{run}>")
    except BaseException as error:
        log("ran", id=run, outcome=class_of(error))
        raise
    log("ran", id=run, outcome="ok")


def collect(children: list[Handle], way: str) -> None:
    refs = [child.ref for child in children]
    while way == "poll" and len(tenure.wait(refs, num_returns=len(refs), timeout=0.01)[0]) < len(refs):
        pass
    while way == "peek" and len(tenure.wait(refs, num_returns=len(refs), timeout=0)[0]) < len(refs):
        time.sleep(0.03)
    read(*children, raising=True)


def branch(key, depth, width, way):
    with recorded(key) as move:
        if depth:
            collect([move.start(branch, depth - 1, width, way) for _ in range(width)], way)
        return value(key, 1024)


def use(key: str, licences: int) -> None:
    began = time.monotonic()
    time.sleep(0.05)
    log("use", key=key, began=began, licences=licences)


def holder(key, licences, depth, way):
    """Uses its licences before and after it waits for children, which need one or both."""
    with recorded(key) as move:
        use(key, licences)
        if depth:
            amounts = random.Random(key).choice([[2], [1, 2, 1], [1, 1]])
            collect([move.start(holder, n, depth - 1, way, licence=n) for n in amounts], way)
            use(key, licences)
        return value(key, 1024)


def writer(key, rows):
    with recorded(key), open(file_of(key), "wb", buffering=0) as file:
        for number in range(rows):
            file.write(row(key, number))
            time.sleep(0.01)
        return value(key, 1024)


def small(key: str, number: int) -> bytes:
    return f"{key} {number}".encode().ljust(SMALL)


def batch(key):
    with recorded(key):
        return [small(key, number) for number in range(BATCH)]


def read_batches(batches: list[Handle]) -> list[str]:
    """One `get` of them all. Gives each batch's name, if every one of its results is right."""
    values = iter(tenure.get([ref for handle in batches for ref in handle.ref]))
    are_right = ([next(values) == small(handle.key, n) for n in range(BATCH)] for handle in batches)
    return [f"={handle.key}" if all(each) else "=garbage" for handle, each in zip(batches, are_right)]


def gather(key, batches):
    with recorded(key):
        is_right = read_batches(batches) == [f"={handle.key}" for handle in batches]
        return value(key if is_right else "garbage", 1024)


@functools.cache
def remote(task, licence=0, **options):
    return tenure.remote(task).options(resources={"licence": licence} if licence else None, **options)


class More(Move):
    def start(self, task, *arguments, size=1024, needs=(), **options) -> Handle:
        key = next(self.keys)
        log("create", key=key, size=size, act=task.__name__, needs=needs, options=options)
        return Handle(key, remote(task, **options).remote(key, *arguments))

    def way(self) -> str:
        return self.random.choice(["get", "get", "poll", "peek"])

    def neighbour(self):
        """A long task, whose end nested tasks must not need."""
        read(self.call(act="nap", seconds=35, num_cpus=0.25))

    def tree(self):
        depth, width = self.random.choice([(3, 3), (5, 2), (24, 1)])
        read(self.start(branch, depth, width, self.way()))

    def holding(self):
        licences = self.random.choice([1, 2, 2])
        read(self.start(holder, licences, self.random.choice([0, 1, 2]), self.way(), licence=licences))

    def writing(self):
        """One task is far longer than its like, so it looks like a straggler."""
        lengths = [5] * 6 + [self.random.choice([5, 400])]
        for handle, rows in [(self.start(writer, rows), rows) for rows in lengths]:
            if name_of(read(handle)) == f"={handle.key}":
                log("file", key=handle.key, rows=rows, is_whole=is_whole(handle.key, rows))

    def side_chain(self, depth: int, side_size: int, act="step") -> Handle:
        """Each step has an input of its own, and the first run never holds more than one of those."""
        tail = self.call(size=MIB, act=act)
        for _ in range(depth):
            side = self.call(size=side_size, act=act)
            inputs, nested = ([], [tail, side]) if act == "open" else ([tail, side], [])
            self.wait([tail := self.call(*inputs, nested=nested, size=MIB, act=act)], 1)
        return tail

    def sided(self):
        tail = self.side_chain(12, MIB, self.random.choice(["step", "open"]))
        time.sleep(3)  # A fault may take its only copy meanwhile.
        read(tail)

    def huge(self):
        base = self.put(33 * MIB)
        tail = self.call(self.call(base, size=self.random.choice([64, 100]) * MIB), size=200_000_000)
        self.wait([tail], 1)
        time.sleep(3)
        read(self.call(tail, size=1024))
        read(tail)
        read(base)

    def batches(self, count: int) -> list[Handle]:
        return [self.start(batch, size=BATCH * (SMALL + 400), num_returns=BATCH) for _ in range(count)]

    def long_read(self):
        """More than the reader's store holds, in the driver. Then fewer, in a task."""
        batches = self.batches(400)
        log("bulk", id=(id := next(self.keys)), count=len(batches) * BATCH)
        log("bulked", id=id, outcome=str(read_batches(batches) == [f"={handle.key}" for handle in batches]))
        del batches[100:]
        log("bulk", id=(id := next(self.keys)), count=len(batches) * BATCH)
        total = self.start(gather, batches, needs=[handle.key for handle in batches])
        log("bulked", id=id, outcome=str(name_of(read(total)) == f"={total.key}"))

    def lost_sides(self):
        """Its side inputs are more than all the stores together hold."""
        tail = self.side_chain(40, 48 * MIB, "storm")
        log("built", key=tail.key)
        while is_on("lost_sides"):
            time.sleep(0.02)
        read(tail)

    def hoard(self):
        """Results that overflow the nodes' stores, and `put` values that overflow the driver's. Tasks and the driver
        read each of them back, some time after it has gone to disk."""
        if is_on("heavy"):
            puts = [self.put(5 * MIB) for _ in range(20)]
            sizes = [5 * MIB] * 36 + [70_000] * 20 + [36 * MIB]
            made = [self.call(size=size, act="hoard", scheduling_strategy="SPREAD") for size in sizes]
            self.wait(made, len(made))
            for handle in self.random.sample(puts + made, len(puts + made)):
                time.sleep(0.15)
                read(self.call(handle, size=1024) if self.random.random() < 0.6 else handle)

    def on_call(self):
        for name in ("lost_sides", "long_read"):
            if is_on(name) and claim(name):
                getattr(self, name)()
                log("served", cue=name)
        if is_on("huge") and claim("huge"):
            try:
                self.huge()
            finally:
                scratch("claims/huge").unlink()


SHARED = {moves: load.LANES[moves] for moves in ("chained nesting waiting", "licensed", "lend", "borrow", "keepsakes")}
LANES = {
    "programs": SHARED | {"neighbour": 0, "tree": 2, "holding": 1, "writing": 1, "sided": 1},
    "spilling": SHARED | {"hoard": 0.3, "hoard hoard": 3, "tree holding": 2, "writing sided": 1},
    "sizes": SHARED | {"on_call": 0.3},
}


def main(address: str, seed: str, lanes: str) -> None:
    load.main(address, seed, More, LANES[lanes])
