"""One driver: several threads make random moves on a shared pool of handles, until they are told to stop."""

import asyncio
import contextlib
import gc
import os
import pickle
import random
import subprocess
import sys
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import tenure
from auditing import tasks
from auditing.record import folder, note, now
from auditing.tasks import submit, tag_from
from cluster import wait_until

KIB = 1 << 10
SIZES = [64] * 3 + [2 * KIB] * 3 + [96 * KIB] * 3 + [1024 * KIB] * 2 + [3072 * KIB]
THREADS = 5
POOL = 60
PATIENCE_S = 90
OFFER_S = 3
NODES = ["n0", "n1", "n2", "n3"]
MOVES = {
    "put": 4, "blend": 12, "split": 5, "chain": 0.5, "delegate": 5, "close_over": 4, "carry": 3, "sublet": 4,
    "box": 3, "lend": 6, "borrow": 12, "keep": 2, "forget": 3, "cancel": 2, "fragile": 2, "fail": 1, "gamble": 1,
    "read": 16, "gather": 3, "view": 2, "fork": 0.3,
    "toil": 3, "storm": 0.4, "chatter": 0.15, "brood": 1, "stray": 0.5, "visit": 0.3, "broadcast": 1.5,
}  # fmt: skip


@dataclass(frozen=True)
class Item:
    handle: tenure.ObjectRef
    tag: int | None  # None if it cannot be foretold
    size: int


class Client:
    def __init__(self, name: str, address: str, seed: int, without: list[str]):
        self.name, self.address, self.random = name, address, random.Random(f"{seed} {name}")
        self.moves = {move: weight for move, weight in MOVES.items() if move not in without}
        self.lock = threading.Lock()
        self.pool: list[Item] = []
        self.offers: deque[tuple[float, Item]] = deque()
        self.boxes: deque[tuple[Item, Item]] = deque(maxlen=6)
        self.views: deque = deque(maxlen=3)

    def play(self) -> None:
        while not (folder() / "stop").exists():
            [move] = self.random.choices(list(self.moves), self.moves.values())
            try:
                getattr(self, move)()
            except Exception as error:
                note("refused", job=self.name, move=move, error=type(error).__name__, text=str(error)[-400:])
            self.withdraw(now() - OFFER_S)
            time.sleep(0.03)

    def pester(self) -> None:
        """Has workers read all the time. The players are soon all waiting for a silent owner."""
        with ThreadPoolExecutor(64) as readers:
            while not (folder() / "stop").exists():
                for item in self.some(3):
                    salt, loan, free = self.draw()[0], [item.handle], {"num_cpus": 0}
                    handle = submit(tasks.shrug, self.name, salt, loan, options=free)
                    readers.submit(self.check, self.made(handle, tag_from(salt, item.tag), 64, [item]))
                time.sleep(0.3)

    def finish(self) -> None:
        """Reads all that is still held, now that every fault has healed."""
        self.withdraw(now())
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(self.check, self.pool))
        while self.views:
            self.check_view()
        # However much was printed while this driver was away, what is printed now must be shown.
        for node in NODES:
            line = f"{node} greets {self.name}"
            tenure.get(submit(_say, line, options={"resources": {node: 1}}), timeout=PATIENCE_S)
            note("printed", job=self.name, line=line)

    def draw(self) -> tuple[int, int]:
        return self.random.getrandbits(48), self.random.choice(SIZES)

    def some(self, most: int) -> list[Item]:
        with self.lock:
            known = [item for item in self.pool if item.tag is not None]
        return self.random.sample(known, min(len(known), self.random.randint(1, most)))

    def made(self, handle, tag, size, needs=(), **traits) -> Item:
        needs = [item.handle.hex() for item in needs]
        note("made", job=self.name, id=handle.hex(), tag=tag, size=size, needs=needs, **traits)
        return Item(handle, tag, size)

    def hold(self, item: Item) -> None:
        with self.lock:
            self.pool.append(item)
            if len(self.pool) > POOL:
                self.pool.pop(self.random.randrange(POOL))

    def derive(self, start, most=3, **traits) -> Item:
        """`start(salt, size, handles)` submits a task whose value is that of `blend`."""
        (salt, size), inputs = self.draw(), self.some(most)
        handle = start(salt, size, [item.handle for item in inputs])
        tag = tag_from(salt, *(item.tag for item in inputs))
        self.hold(item := self.made(handle, tag, size, inputs, **traits))
        return item

    def check(self, item: Item, how=lambda handle: tenure.get(handle, timeout=PATIENCE_S)) -> None:
        if "error" in tasks.read(self.name, self.name, item.handle, how):
            with self.lock:  # Errors pass down, and would soon be all that the pool holds.
                self.pool = [other for other in self.pool if other is not item]

    def put(self):
        tag, size = self.draw()
        self.hold(self.made(tenure.put(tasks.value(tag, size)), tag, size, ready=True))

    def blend(self):
        options = self.random.choice([{}, {"scheduling_strategy": "SPREAD"}, {"num_cpus": 0.5}])
        seconds = self.random.choice([0, 0, 0, 0.2])
        self.derive(
            lambda salt, size, ins: submit(tasks.blend, salt, size, *ins, seconds=seconds, options=options)
        )

    def split(self):
        """Its results go separate ways, and one is dropped at once."""
        (salt, _), inputs, sizes = self.draw(), self.some(2), self.random.choices(SIZES, k=4)
        handles = submit(tasks.split, salt, sizes, *(it.handle for it in inputs), options={"num_returns": 4})
        for index in self.random.sample(range(4), 3):
            tag = tag_from(salt + index, *(item.tag for item in inputs))
            self.hold(self.made(handles[index], tag, sizes[index], inputs))

    def chain(self):
        """Its recipes are bulky enough for the owner to have to cut them or set them aside."""
        for first in self.some(1):
            (salt, size), handle, tag = self.draw(), first.handle, first.tag
            step = tenure.remote(tasks.blend).options(max_retries=-1)
            for _ in range(self.random.choice([30, 300, 1200])):
                handle = step.remote(salt, 2 * KIB, handle, ballast=self.random.randbytes(40 * KIB))
                tag = tag_from(salt, tag)
            self.hold(self.made(step.remote(salt, size, handle), tag_from(salt, tag), size, [first]))

    def delegate(self):
        depth = self.random.randrange(4)
        self.derive(lambda salt, size, loan: submit(tasks.delegate, salt, size, loan, depth))

    def close_over(self):
        self.derive(lambda salt, size, loan: submit(lambda: tasks.blend(salt, size, *tenure.get(loan))))

    def broadcast(self):
        """Many tasks read one value: through hubs if it is small, and down a tree if it is large."""
        (salt, _), size = self.draw(), self.random.choice([128 * KIB, 128 * KIB, 3072 * KIB])
        handle = submit(tasks.blend, salt, size) if salt % 2 else tenure.put(tasks.value(tag_from(salt), size))
        source, spread = self.made(handle, tag_from(salt), size), {"scheduling_strategy": "SPREAD"}
        turns = range(salt, salt + 64)
        handles = {turn: submit(tasks.blend, turn, 64, handle, seconds=0.01, options=spread) for turn in turns}
        for item in [self.made(handles[turn], tag_from(turn, source.tag), 64, [source]) for turn in turns]:
            self.check(item)

    def carry(self):
        (salt, size), cargo = self.draw(), [item.handle for item in self.some(4)]
        self.hold(self.made(submit(tasks.carry, salt, size, cargo), tag_from(salt), size))

    def sublet(self):
        """Builds a large result on a worker's handle, and then perhaps has that worker killed."""
        salt, size = self.draw()
        handle, node, pid, since = tenure.get(submit(tasks.sublet, salt, size), timeout=PATIENCE_S)
        loan = self.made(handle, tag_from(salt), size, worker={"node": node, "pid": pid, "since": since})
        self.hold(loan)
        start = self.random.choice([(tasks.blend, handle), (tasks.delegate, [handle], 1)])
        child = submit(start[0], salt, SIZES[-1], *start[1:])
        self.hold(child := self.made(child, tag_from(salt, loan.tag), SIZES[-1], [loan]))
        self.check(child, self.by_waiting)
        (folder() / "lenders" / str(pid)).touch()

    def box(self):
        """Puts a handle inside a value, which may be lent, and takes an old one out again."""
        for item in self.some(1):
            box = self.made(tenure.put([item.handle]), None, 0, ready=True)
            self.offer(box, replace(item, handle=None))
            self.keep_box(box, replace(item, handle=None))

    def keep_box(self, box: Item, inside: Item) -> None:
        with self.lock:
            oldest = self.boxes[0] if len(self.boxes) == self.boxes.maxlen else None
            self.boxes.append((box, inside))
        if oldest:
            found = []
            self.check(
                oldest[0], lambda it: found.extend(tenure.get(it, timeout=PATIENCE_S)) or tasks.value(0, 8)
            )
            for handle in found:
                self.hold(item := replace(oldest[1], handle=handle))
                self.check(item)

    def lend(self):
        for item in self.some(1):
            self.offer(item, None)

    def offer(self, item: Item, inside: Item | None) -> None:
        draft = folder() / f"offer-{item.handle.hex()}-{self.name}-{threading.get_ident()}"
        with self.lock:
            self.offers.append((now(), item))
        note("offered", job=self.name, id=item.handle.hex())
        draft.write_bytes(
            pickle.dumps((item.handle.hex(), pickle.dumps(item.handle), item.tag, item.size, inside))
        )
        draft.rename(folder() / "offers" / f"{now():.6f}-{self.name}")

    def withdraw(self, before: float) -> None:
        with self.lock:
            while self.offers and self.offers[0][0] < before:
                note("withdrawn", job=self.name, id=self.offers[0][1].handle.hex())
                self.offers.popleft()

    def borrow(self):
        """Mostly takes a fresh offer. A stale one may be of a result that has been freed."""
        offers = sorted(path for path in (folder() / "offers").iterdir() if not path.name.endswith(self.name))
        with contextlib.suppress(FileNotFoundError, IndexError):
            path = self.random.choice(offers[-3:] if self.random.random() < 0.9 else offers)
            id, name, tag, size, inside = pickle.loads(path.read_bytes())
            path.unlink()
            start, item = now(), Item(pickle.loads(name), tag, size)
            note("loaded", job=self.name, id=id, start=start)
            self.keep_box(item, inside) if inside else self.hold(item)

    def keep(self):
        for item in self.some(1):
            submit(tasks.keep, "worker", self.name, [item.handle], self.random.choice([0.5, 3, 8]))

    def forget(self):
        salt, _ = self.draw()
        submit(tasks.mark, salt, tenure.put(salt))
        note("forgotten", job=self.name, salt=salt)

    def cancel(self):
        (salt, size), force = self.draw(), self.random.random() < 0.1
        item = self.made(submit(tasks.blend, salt, size, seconds=0.1), tag_from(salt), size)
        child = self.made(
            submit(tasks.blend, salt, size, item.handle), tag_from(salt, item.tag), size, [item]
        )
        time.sleep(self.random.choice([0, 0.05, 0.1, 0.3]))
        if self.random.random() < 0.3:
            self.check(item)
        note("cancelled", job=self.name, id=item.handle.hex(), force=force)
        tenure.cancel(item.handle, force=force)
        for each in (item, child):
            self.hold(each)
            self.check(each)

    def fragile(self):
        salt, size = self.draw()
        handle = submit(tasks.blend, salt, size, seconds=0.3, options={"max_retries": 0})
        self.check(self.made(handle, tag_from(salt), size, fragile=True))

    def fail(self):
        salt, size = self.draw()
        item = self.made(submit(tasks.fail, salt), None, 0, raises=True)
        self.check(self.made(submit(tasks.blend, salt, size, item.handle), None, 0, [item], raises=True))

    def gamble(self):
        item = self.made(submit(tasks.gamble, 96 * KIB, self.random.choice([0, 0.1])), None, 96 * KIB, gamble=True)
        submit(tasks.keep, "worker", self.name, [item.handle], 0)
        self.hold(item)

    def toil(self):
        """A chain of slow steps, so that a slow node has something to stand out by."""
        (salt, _), handles, tags = self.draw(), [], []
        step = tenure.remote(tasks.blend).options(max_retries=-1)
        for _ in range(5):
            handles, tags = [step.remote(salt, 96 * KIB, *handles, seconds=0.02)], [tag_from(salt, *tags)]
        self.hold(self.made(handles[0], tags[0], 96 * KIB))

    def storm(self):
        """Keeps this driver's node, and the others, behind with their messages."""
        (salt, _), step = self.draw(), tenure.remote(abs).options(max_retries=-1)
        numbers = range(salt, salt + 30_000)
        values = tenure.get([step.remote(-number) for number in numbers], timeout=PATIENCE_S)
        note("stormed", job=self.name, is_right=values == list(numbers))

    def chatter(self):
        """Prints more than a node will have on its way to a driver."""
        tenure.get(submit(tasks.chatter, 1500), timeout=PATIENCE_S)

    def brood(self):
        """If the cancellation misses the child, a store will never empty."""
        salt, _ = self.draw()
        ballast = tenure.put(tasks.value(salt, 96 * KIB))
        parent = self.made(submit(tasks.brood, [ballast]), None, 0, raises=True)
        with contextlib.suppress(TimeoutError):
            wait_until((folder() / f"lingering-{salt}").exists, 3, "the child")
        note("cancelled", job=self.name, id=parent.handle.hex(), force=False)
        tenure.cancel(parent.handle)
        self.check(parent)

    def stray(self):
        submit(tasks.stray, self.name, self.draw()[0])

    def visit(self):
        visitor = [sys.executable, "-m", "auditing.visitor", self.name, self.address, str(self.draw()[0])]
        subprocess.run(visitor, check=True, timeout=PATIENCE_S)

    def read(self):
        with self.lock:
            items = self.random.sample(self.pool, min(len(self.pool), 2))
        for item in items:
            self.check(item)

    def by_waiting(self, handle):
        """Learns that it is ready, and leaves no copy here if a worker can be had to look."""
        tenure.wait([handle], timeout=PATIENCE_S, fetch_local=False)
        tag, size = tenure.get(submit(_describe, handle), timeout=PATIENCE_S)
        return tasks.value(tag, size)

    def gather(self):
        async def read(item):
            start, waiting = now(), asyncio.ensure_future(asyncio.wait_for(item.handle, PATIENCE_S))
            await asyncio.wait([waiting])
            outcome = tasks.outcome_of(waiting.result)
            note("read", reader=self.name, job=self.name, id=item.handle.hex(), start=start, **outcome)

        async def read_all():
            await asyncio.gather(*map(read, self.some(6)))

        asyncio.run(read_all())

    def view(self):
        """Keeps a view, and not its handle, for many seconds."""
        salt, _ = self.draw()
        array = tenure.get(submit(tasks.blend, salt, 512 * KIB), timeout=PATIENCE_S)
        with self.lock:
            if len(self.views) == self.views.maxlen:
                self.check_view()
            self.views.append((array, tag_from(salt)))

    def check_view(self) -> None:
        array, tag = self.views.popleft()
        note("viewed", job=self.name, is_right=tasks.tag_of(array) == tag and not array.flags.writeable)

    def fork(self):
        """The child drops the handles that it inherits, and reads a view that its parent has dropped."""
        salt, _ = self.draw()
        array = tenure.get(submit(tasks.blend, salt, 512 * KIB), timeout=PATIENCE_S)
        if (pid := os.fork()) == 0:
            self.pool.clear()
            time.sleep(1)
            os._exit(tasks.tag_of(array) != tag_from(salt))
        del array
        note("viewed", job=self.name, is_right=os.waitpid(pid, 0)[1] == 0)


def _describe(array):
    return tasks.tag_of(array), array.nbytes


def _say(line):
    print(line)


def main(name: str, address: str, seed: str, *without: str) -> None:
    tenure.init(address=address, object_store_memory=32 << 20)
    note("joined", job=name)
    client = Client(name, address, int(seed), list(without))
    with ThreadPoolExecutor(THREADS + 1) as threads:
        for turn in [threads.submit(part, client) for part in [Client.pester, *[Client.play] * THREADS]]:
            turn.result()
    client.finish()
    del client
    gc.collect()
    note("let_go", job=name)
    (folder() / f"{name}.done").touch()
    threading.Event().wait()  # Its memory must be reclaimed while it lives.


if __name__ == "__main__":
    main(*sys.argv[1:])
