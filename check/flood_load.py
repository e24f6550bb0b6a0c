"""The drivers' work in `themes.FLOOD_THEMES`: chains that go as stretches, and calls that go as bundles."""

import time
from collections.abc import Iterable
from dataclasses import dataclass, field

import flood_tasks as tasks
import load
from call_tasks import STUBBORN
from feature_load import Features
from feature_tasks import digest
from load import Flaky
from record import file_of, log

import tenure
from tenure.exceptions import TaskCancelledError

step = tenure.remote(tasks.step).options(**STUBBORN)
call = tenure.remote(tasks.call).options(**STUBBORN)


@dataclass
class Calls:
    """The calls of one key, with what each handle that is still held must give."""

    key: str
    trace: str | None
    handles: dict[int, tenure.ObjectRef] = field(default_factory=dict)
    expected: dict[int, bytes] = field(default_factory=dict)
    raising: dict[int, int] = field(default_factory=dict)  # Each call that fails, and the one that raised.
    cancelled: set[int] = field(default_factory=set)
    must_run: set[int] = field(default_factory=set)

    def cancel(self, number: int, force: bool) -> None:
        self.cancelled.add(number)
        self.must_run.discard(number)
        tenure.cancel(self.handles[number], force=force)

    def read_alone(self, number: int) -> bytes:
        """Gives the expected bytes for an error that this call may have, and raises any other."""
        try:
            value = tenure.get(self.handles[number])
        except TaskCancelledError:
            if number not in self.cancelled:
                raise
        except Flaky as error:
            if f"<{self.key}:{self.raising.get(number)}>" not in str(error):
                raise
        else:
            return b"a value in place of an error" if number in self.raising else value
        return self.expected[number]

    def read(self) -> Iterable[bytes]:
        plain = [n for n in self.handles if n not in self.raising and n not in self.cancelled]
        values = dict(zip(plain, tenure.get([self.handles[number] for number in plain]), strict=True))
        return (values[number] if number in values else self.read_alone(number) for number in self.handles)

    def await_runs(self) -> str:
        """A call runs even if its handle was dropped. One that never does leaves this request unanswered."""
        while self.must_run - tasks.runs_of(self.key).keys():
            time.sleep(0.3)
        return "=all"


class Floods(Features):
    def begin(self, size: int) -> Calls:
        key, is_traced = self.reserve(size), self.random.random() < 0.6
        if is_traced:
            file_of(key).touch()
        return Calls(key, str(file_of(key)) if is_traced else None)

    def verify(self, kind: str, calls: Calls) -> None:
        expected = digest(calls.expected[number] for number in calls.handles)
        self.expect(kind, calls.key, expected, lambda: digest(calls.read()))
        if calls.trace:
            self.expect("runs", calls.key, "=all", calls.await_runs)
            runs = tasks.runs_of(calls.key)
            repeated = [number for number in calls.must_run if runs[number] > 1]
            log("repeated", key=calls.key, numbers=repeated[:10], count=len(repeated), of=len(calls.must_run))

    def uneven_chain(self, side: tuple[tenure.ObjectRef, bytes]) -> Calls:
        """Drops each handle as soon as it has the next, but for the last and a few others."""
        length = self.random.choice([2, 10, 50, 50, 64, 65, 150])
        sizes = self.random.choice([[40], [3000], [3000], [40, 3000], [3000, 3000, 70_000]])
        calls = self.begin(length * (max(sizes) + 400))
        seconds, side_chance = self.random.choice([0, 0, 0.002, 0.02]), self.random.choice([0, 0.1, 1])
        odd, odd_fate = (
            self.random.randrange(length),
            self.random.choice([0] * 12 + [0.4, "raises", "crashes"]),
        )
        held = {length - 1, *self.random.sample(range(length), self.random.choice([0, 0, 2]))}
        inputs: list[tuple[tenure.ObjectRef, bytes]] = []
        for number in range(length):
            inputs += [side] * (self.random.random() < side_chance)
            size, fate = self.random.choice(sizes), odd_fate if number == odd else seconds
            handle = step.remote(calls.key, number, size, fate, calls.trace, *(ref for ref, _ in inputs))
            inputs = [(handle, tasks.content(calls.key, number, size, *(data for _, data in inputs)))]
            if number in held:
                calls.handles[number], calls.expected[number] = inputs[0]
            if odd_fate == "raises" and number >= odd:
                calls.raising[number] = odd
            else:
                calls.must_run.add(number)
        return calls

    def stretching(self) -> None:
        """Later chains may read the end of an earlier one. Some are cancelled, and some dropped whole."""
        data = tasks.content(self.reserve(4000), 0, 3000)
        side, chains = (tenure.put(data), data), []
        for _ in range(self.random.choice([2, 12])):
            chains.append(calls := self.uneven_chain(side))
            last, chance = max(calls.handles), self.random.random()
            if chance < 0.1:
                time.sleep(self.random.choice([0, 0.05]))
                calls.cancel(last, force=False)
            elif chance < 0.2:
                calls.handles.clear()
            elif chance < 0.4 and not calls.raising:
                side = calls.handles[last], calls.expected[last]
        del side
        self.linger()
        for calls in chains:
            self.verify("stretch", calls)

    def flooding(self) -> None:
        """A few of the calls are large, slow, raise, crash or are cancelled, and a tenth are dropped."""
        count, large_chance = self.random.choice([2000, 10_000]), self.random.choice([0, 0.02, 0.5])
        calls = self.begin(count * (440 + int(3000 * large_chance)))
        fates = self.random.sample([0.4, 0.4, "raises", "raises", "crashes"], self.random.choice([0, 3]))
        odd = {self.random.randrange(count): fate for fate in fates}
        sizes = [2000 if self.random.random() < large_chance else 40 for _ in range(count)]
        for number, size in enumerate(sizes):
            handle = call.remote(calls.key, number, size, odd.get(number, 0), calls.trace)
            if number % 10:
                calls.handles[number] = handle
        calls.raising = {number: number for number, fate in odd.items() if fate == "raises"}
        calls.must_run = set(range(count)) - calls.raising.keys()
        for number in self.random.sample(list(calls.handles), self.random.choice([0, 0, 20])):
            calls.cancel(number, force=self.random.random() < 0.1)
        calls.expected = {number: tasks.content(calls.key, number, sizes[number]) for number in calls.handles}
        self.linger()
        self.verify("bundle", calls)


LANES = {"stretching": 1, "stretching stretching": 2, "stretching flooding": 3, "flooding": 3}


def main(address: str, seed: str, _: str) -> None:
    load.main(address, seed, Floods, LANES)
