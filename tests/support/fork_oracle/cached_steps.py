"""More steps, which use caches. The oracle appends this text to that of steps.py."""

# ruff: noqa: F821

import dataclasses
import functools

import QuantLib

COUNT, LINKED = 0, 1


@functools.cache
def scaled(amount):
    return amount * RATE


class Scaled:
    def __call__(self):
        return scaled(2)


class Cleared:
    def __call__(self):
        scaled.cache_clear()
        return scaled(3)


@dataclasses.dataclass(frozen=True)
class Scenario:
    number: int
    shift: int = dataclasses.field(compare=False)


@functools.cache
def shift_of(scenario):
    return scenario.shift


class Numbered:
    """Its key leaves out its shift, and differs only by a count that each task starts anew."""

    def __init__(self):
        self.shift = random.randrange(100)

    def __call__(self):
        global COUNT
        COUNT += 1
        return shift_of(Scenario(COUNT, self.shift))


@functools.cache
def handle():
    return QuantLib.RelinkableQuoteHandle(QuantLib.SimpleQuote(1))


class Relinked:
    """A variable records what it has done to a cached object, which no worker can read."""

    def __init__(self):
        self.level = random.randint(1, 3)

    def __call__(self):
        global LINKED
        if self.level != LINKED:
            handle().linkTo(QuantLib.SimpleQuote(self.level))
            LINKED = self.level
        return handle().value()


@functools.cache
def table():
    return [1]


class Edited:
    def __call__(self):
        table().append(1)
        return len(table())


class Bond:
    """Its own code does not name the variable that it is given."""

    def __init__(self, market):
        self.market = market

    def __call__(self):
        return self.market.spot


def bump_and_run(*steps):
    MARKET.spot += 1
    return run_steps(*steps)
