"""One job. Each of its threads repeats one kind of work until it is told to stop, and records every answer."""

import gc
import random
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import tenure
from auditing.jobs import tasks
from auditing.jobs.tasks import Name, submit
from auditing.record import folder, note, now
from auditing.tasks import outcome_of, tag_from, value

KIB, MIB = 1 << 10, 1 << 20
SIZES = [64, 2 * KIB, 96 * KIB, MIB]
BLOCK_SIZES = [8 * MIB, 9 * MIB, 16 * MIB, 24 * MIB]
BLOCKS = 4
IN_FLIGHT = 24  # More than the cluster has CPUs, so that every job always wants more.
KEPT = 60
PATIENCE_S, POISON_PATIENCE_S = 90, 60
NEWCOMER, NEWCOMER_S = "newcomer", 6


class Item(NamedTuple):
    handle: tenure.ObjectRef
    name: Name
    tag: int | None  # None if it must fail
    size: int
    traits: dict = {}


class Job:
    def __init__(self, name: str, seed: str):
        self.name, self.random = name, random.Random(f"{seed} {name}")
        self.until = float("inf")

    def goes_on(self) -> bool:
        return now() < self.until and not (folder() / "stop").exists()

    def fresh(self, batch: Name | None = None) -> Name:
        salt = self.random.getrandbits(48)
        return Name(self.name, batch.batch if batch else salt, salt)

    def step(self, *inputs: Item, batch=None, size=None, seconds=0.03, options=None) -> Item:
        name, size = self.fresh(batch), size or self.random.choice(SIZES)
        handle = submit(tasks.step, name, size, seconds, *(it.handle for it in inputs), options=options)
        return Item(handle, name, tag_from(name.salt, *(it.tag for it in inputs)), size)

    def check(self, item: Item, patience_s: float = PATIENCE_S) -> None:
        start = now()
        outcome = outcome_of(lambda: tenure.get(item.handle, timeout=patience_s))
        if "NodeCrashedError" in outcome.get("error", []):
            outcome["names_poison"] = "poison" in str(item.handle.future().exception())
        want = None if item.tag is None else [item.tag, item.size]
        note("read", start=start, want=want, **item.name._asdict(), **item.traits, **outcome)

    def confirm(self, items: list[Item]) -> None:
        """Learns that they have finished, and takes no copy that would hide their loss."""
        handles = [it.handle for it in items]
        ready, _ = tenure.wait(handles, num_returns=len(handles), timeout=PATIENCE_S, fetch_local=False)
        note("finished", job=self.name, salts=[it.name.salt for it in items if it.handle in ready])

    def flood(self) -> None:
        """Short tasks. One that is stuck holds up no other."""
        pending: dict[tenure.ObjectRef, Item] = {}
        while self.goes_on():
            for item in [self.step(size=64, seconds=0.05) for _ in range(IN_FLIGHT - len(pending))]:
                pending[item.handle] = item
            for handle in tenure.wait(list(pending), timeout=1)[0]:
                self.check(pending.pop(handle))
        for item in pending.values():
            self.check(item)

    def hoard(self) -> None:
        """Finished results that are read only much later."""
        kept: deque[Item] = deque()
        while self.goes_on():
            kept.extend(fresh := [self.step(size=96 * KIB) for _ in range(2)])
            self.confirm(fresh)
            while len(kept) > KEPT:
                self.check(kept.popleft())
            time.sleep(0.3)
        for item in kept:
            self.check(item)

    def borrow(self) -> None:
        """Handles that workers own, which are read again and again."""
        kept: deque[Item] = deque(maxlen=KEPT // 2)
        while self.goes_on():
            name, size = self.fresh(), self.random.choice(SIZES[:3])
            handle, node, pid = tenure.get(submit(tasks.lend, name, size), timeout=PATIENCE_S)
            kept.append(Item(handle, name, tag_from(name.salt), size, {"lender": [node, pid]}))
            self.check(self.random.choice(kept))
            time.sleep(0.3)
        for item in kept:
            self.check(item)

    def chain(self) -> None:
        while self.goes_on():
            options = self.random.choice([{}, {}, {"timeout": 20}, {"scheduling_strategy": "SPREAD"}])
            seconds = self.random.choice([0.01, 0.01, 0.1])
            item = self.step(options=options)
            if "timeout" in options:
                note("timed", batch=item.name.batch)
            for _ in range(self.random.choice([2, 5, 15])):
                item = self.step(item, batch=item.name, seconds=seconds, options=options)
            self.check(item)

    def nest(self) -> None:
        while self.goes_on():
            name, size = self.fresh(), self.random.choice(SIZES)
            tag = tag_from(name.salt, *(tag_from(name.salt + 1 + index) for index in range(3)))
            self.check(Item(submit(tasks.fan_out, name, size, 3), name, tag, size))
            time.sleep(0.5)

    def endure(self) -> None:
        """Long and innocent, so that node after node may die under it. It would distort the newcomer's share."""
        while self.goes_on():
            if (folder() / "raging").exists():
                name = self.fresh()
                self.check(Item(submit(tasks.endure, name, 8), name, tag_from(name.salt), 64))
            time.sleep(0.5)

    def block(self) -> Item:
        name, size = self.fresh(), self.random.choice(BLOCK_SIZES)
        tag, is_put = tag_from(name.salt), self.random.random() < 0.3
        handle = tenure.put(value(tag, size)) if is_put else submit(tasks.make_block, name, size)
        return Item(handle, name, tag, size)

    def scan(self) -> None:
        """Many tasks on a few large blocks, so that they queue for the nodes that have those."""
        blocks = deque((self.block() for _ in range(BLOCKS)), maxlen=BLOCKS)
        while self.goes_on():
            items = []
            for name in [self.fresh() for _ in range(16)]:
                inputs = self.random.sample(blocks, self.random.choice([1, 1, 1, 2]))
                handle = submit(tasks.price, name, 0.05, *(it.handle for it in inputs))
                tag = tag_from(name.salt, *(it.tag for it in inputs))
                items.append(Item(handle, name, tag, 2 * KIB, {"submitted": now()}))
            self.confirm(list(blocks))
            for item in items:
                self.check(item)
            if self.random.random() < 0.5:
                self.check(blocks[0])
                blocks.append(self.block())

    def overrun(self) -> None:
        while self.goes_on():
            name, limit_s = self.fresh(), self.random.choice([0.3, 0.6])
            how = self.random.choice(["asleep", "stopped", "native"])
            options = {"timeout": limit_s, "max_retries": self.random.choice([0, 1])}
            handle = submit(tasks.overrun, name, limit_s, how, options=options)
            self.check(Item(handle, name, None, 0, {"must_raise": "TaskTimeoutError"}))
            time.sleep(self.random.uniform(2, 8))

    def poison(self) -> None:
        """Only when the nemesis says so."""
        order = folder() / f"poison-{self.name}"
        while self.goes_on():
            if order.exists():
                name, how = self.fresh(), self.random.choice(["restart", "freeze_and_restart"])
                handle = submit(tasks.poison, name, how, self.random.choice([0, 0, 1]))
                self.check(Item(handle, name, None, 0, {"must_raise": "NodeCrashedError"}), POISON_PATIENCE_S)
                tenure.cancel(handle, force=True)
                order.unlink()
            time.sleep(0.1)

    def attempt(self, work) -> None:
        try:
            work(self)
        except Exception as error:
            note(
                "refused",
                job=self.name,
                work=work.__name__,
                error=type(error).__name__,
                text=str(error)[-400:],
            )


WORK = [Job.flood, Job.hoard, Job.borrow, Job.chain, Job.nest, Job.endure, Job.scan, Job.overrun, Job.poison]


def arrive(job: Job) -> None:
    job.until = now() + NEWCOMER_S
    note("arrived", job=job.name)
    job.attempt(Job.flood)


def main(name: str, address: str, seed: str, *without: str) -> None:
    tenure.init(address=address, object_store_memory=128 * MIB)
    job = Job(name, seed)
    if name == NEWCOMER:
        return arrive(job)
    note("joined", job=name)
    with ThreadPoolExecutor(len(WORK)) as threads:
        list(threads.map(job.attempt, [work for work in WORK if work.__name__ not in without]))
    gc.collect()
    note("let_go", job=name)
    (folder() / f"{name}.done").touch()
    threading.Event().wait()  # Its memory must be reclaimed while it lives.


if __name__ == "__main__":
    main(*sys.argv[1:])
