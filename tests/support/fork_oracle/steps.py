"""Variables, and small callable objects that read and change them.

The oracle uses this text both as a module and as the first part of its script.
"""

import random

import numpy

RATE, FX, MEMO, ROWS, LOADED = 1, {"EUR": 1}, {}, [], None


class Market:
    def __init__(self):
        self.spot = 1

    def shift(self):
        self.spot += 1


MARKET, GRID = Market(), numpy.zeros((2, 2), int)


def load():
    global LOADED
    if LOADED is None:
        LOADED = {"vol": 1}
    return LOADED


class Reader:
    def __call__(self):
        return RATE, FX["EUR"], MARKET.spot


class Hike:
    def __call__(self):
        global RATE
        RATE += 1


class Alias:
    def __call__(self):
        table = FX
        table["EUR"] += 1


class Shift:
    def __call__(self):
        MARKET.shift()


class Holder:
    def __init__(self):
        self.fx = FX

    def __call__(self):
        self.fx["EUR"] += 10
        return FX["EUR"]


class Row:
    def __init__(self):
        self.cells = GRID[1]

    def __call__(self):
        self.cells += 1
        return int(GRID.sum())


class Memo:
    def __call__(self):
        return MEMO.setdefault(0, RATE)


class Logger:
    def __call__(self):
        ROWS.append(0)
        return len(ROWS)


class Lazy:
    def __call__(self):
        load()["vol"] += 1
        return load()["vol"]


class Counted:
    uses = 0

    def __call__(self):
        Counted.uses += 1
        return Counted.uses


class Seeded:
    def __call__(self):
        random.seed(RATE)
        return random.random()


def run_steps(*steps):
    return [step() for step in steps]


def run_and_read(*steps):
    """Unlike `run_steps`, this mentions some of the variables itself."""
    return [(step(), RATE, FX["EUR"]) for step in steps]


def raise_rate():
    global RATE
    RATE += 1


def raise_fx():
    FX["EUR"] += 1


def shift_market():
    MARKET.shift()
