"""A resumed run gives what an unbroken one gives, or is refused."""

import pytest

from support.scenes.nights import REFUSED, answer

SEEDS = {
    "numpy": ("np.random.seed(seed)", "np.random.rand()"),
    "python": ("random.seed(seed)", "random.random()"),
    "control_own_generator": ("own.seed(seed)", "own.random()"),
}


@pytest.mark.parametrize("case", SEEDS)
def test_a_base_and_its_bump_share_their_draws_though_the_next_launch_has_another_seed(night, case):
    night.write(f"""
        import random, numpy as np
        own, seed, draws = random.Random(), int(env("DAY")), []
        def simulate():
            return tenure.put({SEEDS[case][1]})
        init()
        for name in env("NAMES", "base bumped").split():
            {SEEDS[case][0]}
            draws.append(tenure.checkpoint(name, simulate))
        print(len(set(tenure.get(draws))))
    """)
    night.succeed(DAY="20270108", NAMES="base")
    assert answer(night, DAY="20270109") in ("1", REFUSED)


@pytest.mark.parametrize("failures", ["1", pytest.param("0", id="control")])
def test_no_draw_is_repeated_after_a_first_call_that_failed_and_was_tried_again(night, failures):
    night.write("""
        import random
        random.seed(1)
        def simulate():
            draw = random.random()
            trace.note("download")
            if trace.count("download") <= int(env("FAILURES")):
                raise ConnectionError
            return tenure.put(draw)
        def retrying(name):
            try:
                return tenure.checkpoint(name, simulate)
            except ConnectionError:
                return retrying(name)
        init()
        print(len(set(tenure.get([retrying(it) for it in env("NAMES", "abcd")]))))
    """)
    night.succeed(NAMES="ab", FAILURES=failures)
    assert night.succeed(FAILURES=failures) == "4"


MODEL = """
    import os, random
    TODAY, generator = os.environ["DAY"], random.Random(1)
    def day(): return TODAY
    def draw(): return generator.random()
    class Product: pass
    class Swap(Product):
        own_day, own_draw = day, draw
"""
LOOKUPS = {
    "import_module": ("'rates'", "importlib.import_module(model).{}()"),
    "sys_modules": ("'rates'", "getattr(sys.modules[model], {!r})()"),
    "module_as_argument": ("rates", "getattr(model, {!r})()"),
    "table_of_modules": ("'rates'", "getattr(MODELS[model], {!r})()"),
    "subclasses": ("0", "rates.Product.__subclasses__()[model].own_{}()"),
    "control": ("0", "getattr(rates, {!r})()"),
}


@pytest.mark.parametrize(("function", "distinct"), [("day", "1"), ("draw", "4")])
@pytest.mark.parametrize("case", LOOKUPS)
def test_a_model_that_is_looked_up_by_its_name_is_compared_and_restored(night, case, function, distinct):
    argument, call = LOOKUPS[case]
    night.write(MODEL, "rates.py")
    night.write(f"""
        import importlib, rates
        MODELS = {{"rates": rates}}
        def price(model):
            return tenure.put({call.format(function)})
        init()
        print(len(set(tenure.get([tenure.checkpoint(it, price, {argument}) for it in env("NAMES", "abcd")]))))
    """)
    night.succeed(NAMES="ab", DAY="Monday")
    assert answer(night, DAY="Tuesday" if function == "day" else "Monday") in (distinct, REFUSED)


STEPS = {
    "divide": ("1.0", "x /= 1.05"),
    "subtract": ("100", "x -= 10"),
    "take_from_a_set": ("set('abcd')", "x -= {name}"),
    "control": ("1.0", "x = x / 1.05"),
}


@pytest.mark.parametrize("case", STEPS)
def test_a_skipped_call_restores_an_augmented_assignment_that_does_not_add(night, case):
    night.write(f"""
        x = {STEPS[case][0]}
        def step(name):
            global x
            {STEPS[case][1]}
            return tenure.put(name)
        init()
        tenure.get([tenure.checkpoint(it, step, it) for it in env("NAMES", "abcd")])
        print(x)
    """)
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    night.succeed(NAMES="ab")
    assert night.succeed() == unbroken


@pytest.mark.parametrize(
    "load", ["import bonds", pytest.param("import bonds; len(book.PRICERS)", id="control")]
)
def test_a_skipped_call_leaves_what_its_import_had_registered(night, load):
    night.write("PRICERS = {'swap': 1}", "book.py")
    night.write("import book\nbook.PRICERS['bond'] = 2", "bonds.py")
    night.write(f"""
        import book
        def load():
            {load}
            return tenure.put(1)
        init()
        tenure.get(tenure.checkpoint("load", load))
        if not env("DIES"):
            print(tenure.get(tenure.checkpoint("total", lambda: tenure.put(sum(book.PRICERS.values())))))
    """)
    night.succeed(DIES="1")
    assert night.succeed() == "3"


@pytest.mark.parametrize("threads", [2, pytest.param(1, id="control")])
def test_a_change_is_made_once_though_another_threads_call_overlapped_it(night, threads):
    night.write(f"""
        from concurrent.futures import ThreadPoolExecutor
        totals = {{"paths": 0}}
        @tenure.remote
        def simulate(name):
            time.sleep(600 * (name == "b" and bool(env("NAMES"))))
        def desk(name):
            time.sleep(0.6 if name == "a" else 0.2)
            totals["paths"] += 1000
            return simulate.remote(name)
        init()
        pool = ThreadPoolExecutor({threads})
        first, *_ = pool.map(lambda it: tenure.checkpoint(it, desk, it), env("NAMES", "abcd"))
        tenure.get(first)
        print(totals["paths"])
    """)
    night.succeed(NAMES="ab")
    assert answer(night) in ("4000", REFUSED)


@pytest.mark.parametrize(
    "seed", ["", "random.seed(os.getpid())"], ids=["unseeded", "seeded_before_the_import"]
)
def test_only_a_global_generator_with_no_seed_may_have_another_state(night, trace, seed):
    night.write("""
        import numpy as np
        init()
        for name in "ab":
            random.getrandbits(1_000_000), np.random.rand(1000)
            tenure.get(tenure.checkpoint(name, lambda: square.remote(random.random() + np.random.rand())))
    """)
    script = night.folder / "night.py"
    script.write_text(f"import os, random\n{seed}\n{script.read_text()}")
    night.succeed()
    night.succeed()
    assert trace.count("square") == (4 if seed else 2)


def test_a_script_that_looks_up_its_own_functions_loads_its_names(night, trace):
    night.write("""
        import sqlite3
        db, started = sqlite3.connect(":memory:"), time.time()
        def price_swap():
            return square.remote(3)
        def main():
            handle = tenure.checkpoint("a", lambda kind: getattr(sys.modules[__name__], f"price_{kind}")(), "swap")
            print(tenure.get(handle), db.total_changes)
        init()
        main()
    """)
    assert (night.succeed(), night.succeed(), trace.count("square")) == ("9 0", "9 0", 1)


def test_a_name_follows_a_call_that_is_made_again_and_rewrites_its_file(night):
    night.write("""
        import functools
        market = functools.cache(lambda: tenure.put(3))
        draw = tenure.remote(lambda _: pathlib.Path(RUN + ".txt").write_text(os.urandom(8).hex()))
        read = tenure.remote(lambda: pathlib.Path(RUN + ".txt").read_text())
        init()
        tenure.get(tenure.checkpoint("shock", lambda: draw.remote(market())))
        print(len(set(tenure.get([tenure.checkpoint(it, read.remote) for it in env("NAMES")]))))
    """)
    assert [night.succeed(NAMES=it) for it in ("a", "ab")] == ["1", "1"]
