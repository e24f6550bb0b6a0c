"""An actor keeps objects of the script's classes, whose methods use the script's globals."""

import pytest

from support.remedies import local

START = "import functools, tenure\ntenure.init(num_cpus=1)\n"

REFUSED = """
def is_refused(handle, name):
    try:
        tenure.get(handle)
    except tenure.exceptions.StateError as error:
        return f'tenure.local("__main__.{name}")' in str(error)
"""
START += REFUSED

MARKET = """
QUOTES = {{"EUR": 1}}
class Market:
    quotes = {{"EUR": 1}}
    def mark(self, rate): {quotes}["EUR"] = rate
    def rate(self): return {quotes}["EUR"]

@tenure.remote
class Desk:
    def __init__(self, market): self.market = market
    def keep(self, market): self.market = market
    def mark(self, rate): self.market.mark(rate)
    def rate(self, unused=None): return self.market.rate()

desk = {desk}
desk.mark.remote(5)
rates = tenure.get([desk.rate.remote(), desk.rate.remote(Market()), desk.rate.remote()])
assert rates == [5, 5, 5], rates
"""
DESKS = [
    "Desk.remote(Market())",
    "Desk.remote(tenure.put(Market()))",
    "Desk.remote(tenure.remote(lambda: Market()).remote())",
    "Desk.remote(None); desk.keep.remote(Market())",
]


@pytest.mark.parametrize("desk", DESKS)
@pytest.mark.parametrize("quotes", ["QUOTES", "self.quotes"])
def test_an_arguments_arrival_does_not_undo_an_actors_update(script, quotes, desk):
    script(START + MARKET.format(quotes=quotes, desk=desk)).succeed()


def test_a_callers_reset_is_refused_for_a_class_that_came_with_a_call(script):
    program = MARKET.format(quotes="QUOTES", desk="Desk.remote(None); desk.keep.remote(Market())")
    reset = "QUOTES['EUR'] = 1; assert is_refused(desk.rate.remote(Market()), 'QUOTES')"
    script(START + program.partition("rates =")[0] + reset).succeed()


LATER_CHANGE = """
BUMP = 1
class Market:
    def rate(self): return BUMP

@tenure.remote
class Desk:
    def __init__(self, market): self.market = market
    def own(self): return self.market.rate()
    def given(self, market): return market.rate()
    def fetched(self, handles): return tenure.get(handles[0]).rate()

desk = Desk.remote({market})
BUMP = 2
for call in desk.given.remote(Market()), desk.fetched.remote([tenure.put(Market())]):
    try:
        assert tenure.get(call) == 2
    except tenure.exceptions.StateError:
        pass
assert tenure.get(desk.own.remote()) == 1
"""


@pytest.mark.parametrize("market", ["Market()", "tenure.remote(lambda: Market()).remote()"])
def test_the_callers_later_change_does_not_reach_a_constructors_argument(script, market):
    script(START + LATER_CHANGE.format(market=market)).succeed()


BOOK = """
FX, MEMO, SCALE = {{"EUR": 1}}, {{}}, 1
@functools.cache
def fx(): return FX["EUR"]
class Trade:
    {trade}

@tenure.remote
class Book:
    def add(self, trade): self.trade = trade
    def value(self): return self.trade.value()
    def rate(self): return SCALE * FX["EUR"]
    def mark(self, rate):
        FX["EUR"] = rate
        fx.cache_clear(), MEMO.clear()

book = Book.remote()
"""
MOVE = """
book.add.remote(Trade()), book.value.remote(), book.mark.remote(5)
assert tenure.get(book.value.remote()) == 5 * SCALE
"""
TRADES = [
    "def value(self): return fx()",
    "def value(self): return MEMO.setdefault(0, FX['EUR'])",
    "value, fix = lambda _: FX['EUR'], lambda _: FX.update(EUR=2)",
    "fx = FX; value = lambda self: self.fx['EUR']",
    "def value(self, fx=FX): return fx['EUR']",
]


@pytest.mark.parametrize("trade", TRADES)
def test_a_trade_that_an_actor_keeps_follows_its_market(script, trade):
    script(START + BOOK.format(trade=trade) + MOVE).succeed()


def test_a_kept_trade_follows_the_market_after_the_caller_has_changed_another_global(script):
    refused = "SCALE = 2; assert is_refused(book.add.remote(Trade()), 'SCALE'); book = Book.remote()"
    script(START + BOOK.format(trade="def value(self): return SCALE * fx()") + refused + MOVE).succeed()


def test_an_arguments_write_reaches_the_actor(script):
    calls = "book.add.remote(Trade()), book.value.remote(); assert tenure.get(book.rate.remote()) == 2"
    script(START + BOOK.format(trade="def value(self): FX['EUR'] += 1") + calls).succeed()


def test_an_arguments_write_reaches_an_actor_that_only_reads(script):
    book = BOOK.format(trade="def value(self): FX['EUR'] += 1").replace('FX["EUR"] = rate', "pass")
    calls = "book.add.remote(Trade()), book.value.remote(); assert tenure.get(book.rate.remote()) == 2"
    script(START + book + calls).succeed()


UNSHARED = {
    "a memo of a setting that the caller has changed": """
def value(_): return MEMO.setdefault(0, SCALE)
assert ask(value) == 1
SCALE = 2; MEMO.clear()
""",
    "a cached helper that is defined again": """
@functools.cache
def fx(): return 2 * FX["EUR"]
def value(_): return fx()
""",
    "a global with a second name": """
MARKETS = [FX]
def value(_):
    FX["EUR"] = 2
    return MARKETS[0]["EUR"]
""",
    "a set-up behind a flag": """
is_ready = False
def value(_):
    global is_ready
    if not is_ready:
        is_ready, FX["EUR"] = True, FX["EUR"] + 1
    return FX["EUR"]
ask(value)
""",
}


CONFLICTS = {
    "a memo of a setting that the caller has changed": "MEMO",
    "a cached helper that is defined again": "fx",
    "a set-up behind a flag": "is_ready",
}


@pytest.mark.parametrize("case", UNSHARED)
def test_an_argument_is_refused_where_the_actors_globals_would_mislead_it(script, case):
    ask = "def ask(function): return tenure.get(book.__ray_call__.remote(function))"
    name = CONFLICTS.get(case)
    last = (
        f"assert is_refused(book.__ray_call__.remote(value), {name!r})" if name else "assert ask(value) == 2"
    )
    script(START + BOOK.format(trade="pass") + ask + UNSHARED[case] + last).succeed()


RESETS = """
import random
RATE, CURVE, MEMO, rng = 1, [1], {}, random.Random(1)

@functools.cache
def quote(): return float(open("quote").read())

TABLE = {}
def lookup(n): return TABLE.setdefault(0, n)

class Model:
    bump = 0

@tenure.remote
class Engine:
    def __init__(self, model=None): pass
    def read(self): return RATE, CURVE, MEMO, rng.random(), quote(), lookup(0)
    def move(self):
        global RATE
        RATE, CURVE[0] = 5, 5
    def run(self, function): return function()

def memo(): return MEMO.setdefault(0, n)

def bumped():
    CURVE[0] += 1
    return CURVE[0]

def bump():
    Model.bump += 1
    return Model.bump

def quoted(text):
    with open("quote", "w") as file: file.write(text)

def run(function): return tenure.get(engine.run.remote(function))
def refuses(function, name): return is_refused(engine.run.remote(function), name)
quoted("1")
engine = Engine.remote(Model())
tenure.get([engine.read.remote(), engine.move.remote()])
for n in 2, 3, 4:
    """
RESET = {
    "a new generator": "rng = random.Random(1); assert refuses(lambda: rng.random(), 'rng')",
    "a new table": "CURVE = [1]; assert refuses(bumped, 'CURVE')",
    "a cleared memo": "MEMO.clear(); assert run(memo) == 2 if n == 2 else refuses(memo, 'MEMO')",
    "a memo of both": "TABLE.clear(); assert refuses(lambda: lookup(n), 'TABLE')",
    "a cleared cache": "quoted(str(n)); quote.cache_clear(); assert run(lambda: quote()) == n",
    "a number": "RATE = 1; assert refuses(lambda: RATE, 'RATE')",
    "a class": "Model.bump = 0; assert run(bump) == 1 if n == 2 else refuses(bump, 'Model.bump')",
    "a table that is read": "CURVE = [1]; assert refuses(lambda: CURVE[0], 'CURVE')",
}


@pytest.mark.parametrize("reset", RESET)
def test_an_argument_never_misses_that_its_caller_has_set_back_a_global(script, tmp_path, reset):
    alike = "tenure.send('__main__.rng', 'random.Random')\n" if "generator" in reset else ""
    script(START + alike + RESETS.replace('"quote"', repr(str(tmp_path / "quote"))) + RESET[reset]).succeed()


def test_an_actors_move_after_the_callers_assignment_reaches_a_kept_trade(script):
    script(START + BOOK.format(trade="def value(self): return FX['EUR']") + "FX = FX.copy()" + MOVE).succeed()


CONSUMER = """
from tenure.util.queue import Queue

SEEN = []
class Trade:
    def price(self): return {price}

@tenure.remote
def consume(trades, prices):
    for _ in range(3):
        prices.put({call})

trades, prices = Queue(), Queue()
consumer = consume.remote(trades, prices)
for BUMP in 1, 2, 3:
    trades.put(Trade())
    assert prices.get(timeout=60) == BUMP
"""
CONSUMERS = [
    ("SEEN.append(0) or len(SEEN)", "trades.get().price()"),
    ("SEEN.append(0) or BUMP", "trades.get().price()"),
    ("SEEN.append(0) or min(BUMP, len(SEEN))", "trades.get().price()"),
]


@pytest.mark.parametrize(("price", "call"), CONSUMERS)
def test_a_queues_consumer_prices_each_item_as_one_process_would(script, price, call):
    script(START + "BUMP = 1" + CONSUMER.format(price=price, call=call)).succeed()


def test_a_consumer_that_started_with_the_class_is_refused_a_later_value_of_its_global(script):
    program = CONSUMER.format(price="BUMP", call="Trade.price(trades.get())").partition("for BUMP in")[0]
    items = """
trades.put(Trade())
assert prices.get(timeout=60) == 1
BUMP = 2
trades.put(Trade())
assert is_refused(consumer, "BUMP") and prices.empty()
"""
    script(START + "BUMP = 1" + program + items).succeed()


SHOCKS = {
    "a table of functions": "def shock(self, rate): MOVES['set'](rate)",
    "an operator": "def shock(self, rate): self.shifter << rate",
}


@pytest.mark.parametrize("shock", SHOCKS)
def test_an_argument_never_misses_a_shock_that_its_actor_repeats_indirectly(script, shock):
    program = f"""
MARKET = {{"rate": 1}}
def move(rate): MARKET["rate"] = rate
MOVES = {{"set": move}}
class Shifter:
    def __lshift__(self, rate): MARKET["rate"] = rate
class Trade:
    def price(self): return MARKET["rate"]

@tenure.remote
class Desk:
    shifter = Shifter()
    {SHOCKS[shock]}
    def price(self, trade): return trade.price()

desk, prices = Desk.remote(), []
for day in range(3):
    desk.shock.remote(5)
    prices.append(tenure.get(desk.price.remote(Trade())))
    MARKET = {{"rate": 1}}
assert prices == [5, 5, 5], prices
"""
    script(START + program).succeed()


UPDATE = "test_an_arguments_arrival_does_not_undo_an_actors_update"
REMEDIES = {
    **{f"{UPDATE}[QUOTES-{it}]": local("__main__.QUOTES") for it in DESKS},
    **{f"{UPDATE}[self.quotes-{it}]": local("__main__.Market.quotes") for it in DESKS},
    "test_an_argument_never_misses_a_shock_that_its_actor_repeats_indirectly": local("__main__.MARKET"),
}
