"""All the script's code in a task shares one namespace, which the call fills."""

import pytest

from support.actors import other_driver
from support.scenes.one_process_values import check as check

INIT = "num_cpus=1"
pytestmark = pytest.mark.by_version

MARKET = """
    import functools
    from tenure.util.queue import Queue

    RATE, FX = 1, {"EUR": 1}

    class Trade:
        def __call__(self): return RATE * FX["EUR"]

    class Holder:
        def __init__(self): self.fx = FX
        def __call__(self):
            self.fx["EUR"] += 1
            return FX["EUR"]

    def helper(): return RATE
    def call(function, *args, **options): return tenure.get(tenure.remote(function).options(**options).remote(*args))
    def run(it): return it()
    def made(make, **options):
        tenure.wait([handle := tenure.remote(lambda: make()).options(**options).remote()])
        return handle

    @tenure.remote
    class Desk:
        def run(self, it): return it()
        def keep(self, it): self.kept = it()
        def run_kept(self): return self.kept()
"""

CASES = {
    "a result follows the driver": """
        handles = [made(Trade), made(lambda: helper), made(lambda: lambda: RATE), made(Trade, verify=False)]
        RATE = 2
        report([2] * 4, lambda: [call(run, it) for it in handles])
    """,
    "so does a result that was handed on": """
        handle = tenure.remote(lambda it: it).remote(made(Trade))
        FX["EUR"] = 3
        report(3, lambda: call(run, handle))
    """,
    "so does an item of a batch": """
        trades = tenure.remote(lambda _: Trade()).map(range(4))
        tenure.wait(trades)
        RATE = 2
        report([2] * 4, lambda: tenure.get(tenure.remote(run).map(trades)))
    """,
    "a child has its parent's latest value": """
        def parent():
            global RATE
            RATE = 2
            handle = tenure.put(Trade())
            found = [call(run, handle)]
            for RATE in 3, 1:
                found.append(call(run, handle))
            return found
        report([2, 3, 1], lambda: call(parent))
    """,
    "a parent's change does not leave with its put": """
        def parent():
            global RATE
            RATE = 2
            return [tenure.put(Trade())]
        report("StateError", lambda: call(run, call(parent)[0]))
    """,
    "a cached value keeps its globals": """
        HANDLES = [tenure.put(Trade())]
        @functools.cache
        def load(): return tenure.get(__import__("pickle").loads(name))
        name = __import__("pickle").dumps(HANDLES[0])
        task = tenure.remote(lambda: load()())
        report([1] * 3, lambda: [tenure.get(task.remote()) for _ in range(3)])
    """,
    "an actor is refused an outdated put": """
        desk, handle = Desk.remote(), tenure.put(Trade())
        RATE = 2
        report("StateError", lambda: tenure.get(desk.run.remote(handle)))
        report(2, lambda: tenure.get(desk.run.remote(tenure.put(Trade()))))
        report(2, lambda: tenure.get(desk.run.remote(handle)))
    """,
    "an actor keeps a closure that an argument has made": """
        desk = Desk.remote()
        desk.keep.remote(lambda: lambda: RATE)
        report(1, lambda: tenure.get(desk.run_kept.remote()))
    """,
    "an actor's argument holds the newer table": """
        class Reader(Holder):
            def __call__(self): return [self.fx is FX, FX["EUR"]]
        desk = Desk.remote()
        for FX["EUR"] in 1, 1, 2, 1:
            report([True, FX["EUR"]], lambda: tenure.get(desk.run.remote(Reader())))
    """,
    "an actor's cache follows a newer global": """
        @functools.cache
        def rate(): return RATE
        desk = Desk.remote()
        for RATE in 1, 2, 2, 3:
            report(RATE, lambda: tenure.get(desk.run.remote(lambda: rate())))
    """,
    "a memo is no change": """
        SQUARES = {}
        def square(number):
            if number not in SQUARES:
                SQUARES[number] = number * number
            return SQUARES[number]
        class Priced:
            def __init__(self, size): self.size, self.first = size, square(size)
            def __call__(self): return square(self.size + 1)
        desk = Desk.remote()
        for size in 1, 2, 3:
            report((size + 1) ** 2, lambda: call(run, made(lambda: Priced(size))))
            report((size + 1) ** 2, lambda: tenure.get(desk.run.remote(Priced(size))))
    """,
    "a singleton is no change, unless its task edits it": """
        MODEL = None
        def model():
            global MODEL
            if MODEL is None:
                MODEL = {"vol": 1}
            return MODEL
        class Priced:
            def __call__(self): return model()["vol"]
        report(1, lambda: call(run, made(lambda: model() and Priced())))
        report("StateError", lambda: call(run, made(lambda: model().update(vol=2) or Priced())))
        class Editing:
            def __call__(self):
                model()["vol"] += 1
                return model()["vol"]
        def parent(handles): return [tenure.get(handles[0])(), call(run, handles[0])]
        report([2, 3], lambda: call(parent, [tenure.put(Editing())]))
        edited = tenure.remote(lambda handles: (it := tenure.get(handles[0]))() and it).remote([tenure.put(Editing())])
        report("StateError", lambda: call(run, edited))
    """,
    "a pool's call has a result as at the call": """
        handles = [made(Trade), tenure.put(Holder())]
        read = lambda handles: [it() for it in tenure.get(handles)]
        with tenure.Executor(2) as pool:
            RATE = 2
            report([2, 2], lambda: pool.submit(read, handles).result())
    """,
    "a queue carries arrays and handles": """
        import numpy
        (queue := Queue()).put([numpy.arange(100_000), tenure.put(5), Trade()])
        array, handle, trade = queue.get()
        report([99_999, 5, 1], lambda: [int(array[-1]), tenure.get(handle), trade()])
    """,
    "a parent is refused after its child has run": """
        import random
        rng = random.Random(1)
        def reads_twice(handles): return [it() for it in tenure.get(handles * 2)] + [call(int)]
        outcome(lambda: call(int))
        for parent in lambda: call(reads_twice, [tenure.put(Holder())]), lambda: call(lambda: call(int) + rng.random()):
            report("StateError", parent)
    """,
    "a result's code must not draw from a shared generator": """
        import random
        rng = random.Random(1)
        class Sampled:
            def __call__(self): return rng.random()
        report("StateError", lambda: call(run, made(Sampled)))
    """,
    "a value may hold a view of a global array": """
        import numpy
        GRID = numpy.zeros((2, 2), int)
        class Row:
            def __init__(self): self.row = GRID[0]
            def __call__(self): return [int(self.row[0]), int(GRID[0, 0])]
        assert call(lambda it: GRID.any() or it(), Row()) == [0, 0]
        report([1, 1], lambda: call(lambda it: GRID.fill(1) or it(), Row()))
    """,
    "a view follows the task's array however it came": """
        import numpy
        GRID = numpy.arange(6).reshape(2, 3)
        class Column:
            def __init__(self): self.cells = GRID[::-1, 1]
            def __call__(self):
                self.cells += 10
                return GRID.tolist()
        ways = Column(), tenure.put(Column()), made(Column)
        right = [[0, 11, 2], [3, 14, 5]]
        report([right] * 3, lambda: [call(lambda it: GRID.any() and it(), it) for it in ways])
        report([right] * 3, lambda: [call(run, it) for it in ways])
        both = tenure.remote(lambda it: GRID.any() and it()).map([Column(), Column()], chunksize=2)
        report([right] * 2, lambda: tenure.get(both))
    """,
    "an array that only overlaps a global may be read, and neither may be changed": """
        import numpy
        prices = numpy.arange(6)
        TRAIN = prices[:4]
        class Window:
            def __init__(self, cells): self.cells = cells
            def __call__(self): return int(self.cells.sum() + TRAIN.sum())
        report(15, lambda: call(lambda it: TRAIN.any() and it(), Window(prices[2:5])))
        report(13, lambda: call(lambda it: TRAIN.fill(1) or it(), Window(prices[4:])))
        report("StateError", lambda: call(lambda it: TRAIN.fill(1) or it(), Window(prices[2:5])))
    """,
    "a global array that only a value brings is writable": """
        import numpy
        BUFFER = numpy.zeros(3, int)
        class Fill:
            def __call__(self): return BUFFER.fill(2) or int(BUFFER.sum())
        report([6] * 3, lambda: [call(run, it) for it in (Fill(), tenure.put(Fill()), made(Fill))])
    """,
    "a per-worker object and an argument hold one global": """
        import os
        def build(): return Holder(), os.urandom(8).hex()
        use, built = tenure.remote(lambda built, it: (built[0](), it(), built[1])), tenure.per_worker(build)
        for way in Holder, lambda: tenure.put(Holder()), lambda: made(Holder):
            found = [tenure.get(use.remote(built, way())) for _ in range(3)]
            report([[2, 3]] * 3, lambda: [it[:2] for it in found])
            report(1, lambda: len({it[2] for it in found}))
        use = tenure.remote(lambda built, it: (built[0](), it()))
        report([[2, 3]] * 3, lambda: [tenure.get(use.remote(built, made(Holder))) for _ in range(3)])
    """,
    "a singleton does not make a change to a builder's list last": """
        ROWS, LOADED = [], None
        def load():
            global LOADED
            if LOADED is None:
                LOADED = {"vol": 1}
            return LOADED
        class Logger:
            def __call__(self): return ROWS.append(0) or len(ROWS)
        class Lazy:
            def __call__(self): return load()
        use, built = tenure.remote(lambda log, then: (log(), then(), RATE)[0]), tenure.per_worker(Logger)
        report([1, 1], lambda: [tenure.get(use.remote(built, it)) for it in (Lazy(), int)])
    """,
    "a child does not miss its parent's change to a cached result": """
        @functools.cache
        def surface(): return [1]
        def read(): return surface()[0]
        def parent(bump):
            surface()[0] += bump
            return call(read)
        report(1, lambda: call(parent, 0))
        report("StateError", lambda: call(parent, 1))
        class Smile:
            def __call__(self):
                surface()[0] += 1
                return surface()[0]
        stored = tenure.put(Smile())
        report("StateError", lambda: call(lambda it: it() and call(run, stored), Smile()))
        report(2, lambda: call(run, made(lambda: Smile()() and Smile())))
    """,
    "an actor's argument does not miss its change to a part of another global": """
        BOOK = {"legs": [1]}
        LEGS, desk = BOOK["legs"], Desk.remote()
        tenure.get(desk.run.remote(lambda: LEGS.append(2)))
        report(True, lambda: outcome(lambda: tenure.get(desk.run.remote(lambda: len(BOOK["legs"])))) != 1)
    """,
    "a task finds its builder's change to a cached result": """
        @functools.cache
        def settings(): return {"paths": 1}
        def build(): settings()["paths"] += 1
        read, built = tenure.remote(lambda _: settings()["paths"]), tenure.per_worker(build)
        report([2, 2], lambda: [tenure.get(read.remote(built)) for _ in range(2)])
    """,
    "a holder may be a cell of a frame": """
        import pandas
        frame = pandas.DataFrame({"holder": [Holder()]})
        report([2, 2], lambda: [call(lambda it: FX and it.holder[0](), it) for it in (frame, tenure.put(frame))])
    """,
    "a key is refused in an answer, and from a table that has changed": """
        class Book: pass
        LIMITS = {Book(): 5}
        def raised():
            LIMITS[min(LIMITS)] += 1
            return min(LIMITS)
        @tenure.remote
        class Keeper:
            def key(self): return min(LIMITS)
        report("StateError", lambda: LIMITS.get(call(raised)))
        report("StateError", lambda: LIMITS.get(tenure.get(Keeper.remote().key.remote())))
    """,
    "a result that is not verified is checked for keys too": """
        class Book: pass
        LIMITS = {Book(): 5}
        report("StateError", lambda: LIMITS.get(call(lambda: min(LIMITS), verify=False)))
    """,
}


@pytest.mark.parametrize("case", CASES)
def test_code_has_the_variables_of_its_call(check, case):
    check(MARKET, CASES[case], may_refuse=False)


GUEST = """
import sys, tenure
tenure.init(address=sys.argv[1])
desk = tenure.get_actor("desk", namespace="shared")
for RATE in 7, 8:
    print(*tenure.get(desk.run.remote(lambda: RATE)))
"""

OWNER = """
    RATE = 1

    @ray.remote
    class Desk:
        def run(self, function): return [RATE, function()]

    desk = Desk.options(name="desk", namespace="shared").remote()
    ray.get(desk.run.remote(int))
    import subprocess, sys
    say(subprocess.check_output([sys.executable, "-c", GUEST, ADDRESS], text=True).replace(" ", ",").replace("\\n", ","))
    say(sum(ray.get(desk.run.remote(lambda: RATE))))
"""


def test_another_jobs_code_has_a_namespace_of_its_own(cluster, pair):
    said = other_driver(
        cluster, OWNER.replace("ADDRESS", repr(cluster.address)).replace("GUEST", repr(GUEST))
    )
    assert said == ["1,7,1,8,", "2"]


MODULE = """
    import numpy

    FX, GRID, _CURVES = {"EUR": 1}, numpy.zeros((2, 2), int), {}

    def curve(key):
        if key not in _CURVES:
            _CURVES[key] = [key[0]]
        return _CURVES[key]

    def spot(): return FX["EUR"]

    class Holder:
        def __init__(self): self.fx, self.row = FX, GRID[1]
        def __call__(self):
            self.fx["EUR"] += 1
            self.row[0] += 5
            return [spot(), int(GRID[1, 0])]

    class Swap:
        def __init__(self, key): self.key, self.curve = key, curve(key)
        def __call__(self): return self.curve + curve(self.key)
"""

CASES_WITH_A_MODULE = {
    "a module's class holds its variable": """
        ways = market.Holder(), tenure.put(market.Holder()), made(market.Holder)
        report([[2, 5]] * 6, lambda: [call(run, it) for it in ways * 2])
    """,
    "the script's code holds a module's variable": """
        TABLE = market.FX
        class Bump:
            def __init__(self): self.fx = market.FX
            def __call__(self): return self.fx.update(EUR=3) or market.spot()
        report([3, 3], lambda: [call(run, it) for it in (Bump(), tenure.put(Bump()))])
        report(4, lambda: call(run, lambda: TABLE.update(EUR=4) or market.spot()))
    """,
    "a stored value is refused once its part has changed": """
        tenure.send("market.FX")
        handle = tenure.put(market.Holder())
        market.FX["EUR"] = 7
        report("StateError", lambda: call(run, handle))
        report([8, 5], lambda: call(run, market.Holder()))
    """,
    "results may hold the entries of a memo": """
        handles = [made(functools.partial(market.Swap, (it, it))) for it in range(3)]
        report([[2, 2], [1, 1], [0, 0]], lambda: [call(run, it, max_calls=1) for it in handles[::-1]])
        report([[2, 2], [1, 1], [0, 0]], lambda: call(lambda: [tenure.get(it)() for it in handles[::-1]]))
    """,
    "the digest of a result does not show what it shares": """
        from tenure._script_globals.arguments import dump_result
        def digests(value): return dump_result(value).canonical_digest() == tenure._native.digest(value)
        report(True, lambda: call(lambda: digests(market.Holder())))
    """,
}


@pytest.mark.parametrize("case", CASES_WITH_A_MODULE)
def test_a_value_holds_the_workers_own_part_of_a_module(check, case):
    check(MARKET, "import market", CASES_WITH_A_MODULE[case], may_refuse=False, market=MODULE)


@pytest.mark.parametrize("is_local", [False, True])
def test_the_builder_of_a_methods_argument_changes_the_actors_own_global(check, is_local):
    """The second builder mentions a variable that the actor has changed, so it needs `local`."""
    source = """
        FLOWS = []
        def build(flow):
            FLOWS.append(flow)
            return FLOWS
        @tenure.remote
        class Reader:
            def total(self, *books): return [sum(FLOWS), all(it is FLOWS for it in books)]
        five, seven, reader = tenure.per_worker(build, 5), tenure.per_worker(build, 7), Reader.remote()
        report([5, True], lambda: tenure.get(reader.total.remote(five)))
        report([5, True], lambda: tenure.get(reader.total.remote(five)))
        report([12, True], lambda: tenure.get(reader.total.remote(five, seven)))

        @tenure.remote
        class Blind:
            def total(self, *books): return sum(books[0])
        blind = Blind.remote()
        report(5, lambda: tenure.get(blind.total.remote(five)))
        report(12 if IS_LOCAL else "StateError", lambda: tenure.get(blind.total.remote(five, seven)))
    """
    check(f"if IS_LOCAL := {is_local}: tenure.local('__main__.FLOWS')", source, may_refuse=False)


def test_overlapping_calls_of_an_actor_each_have_their_own_value_of_a_global(check):
    source = """
        import threading
        @tenure.remote(max_concurrency=2)
        class Pair:
            def __init__(self): self.both = threading.Barrier(2)
            def run(self, function):
                try:
                    self.both.wait(3)
                except threading.BrokenBarrierError:
                    pass
                return function()
        pair, handles = Pair.remote(), []
        for day in 1, 2:
            handles.append(pair.run.remote(lambda: day))
        report([1, 2], lambda: tenure.get(handles))
    """
    check(source, may_refuse=False)


OPEN_CASES = {
    "test_overlapping_calls_of_an_actor_each_have_their_own_value_of_a_global": "names-3",
}
