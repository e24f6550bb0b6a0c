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
def test_names_that_draw_from_another_state_are_computed_again(night, trace, seed):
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
    assert trace.count("square") == 4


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


@pytest.mark.parametrize(
    "start",
    [
        pytest.param("numpy.random.seed(None); main()", id="numpy_none"),
        pytest.param("random.seed(None); main()", id="random_none"),
        pytest.param("(child := get_context('fork').Process(target=main)).start(); child.join()", id="fork"),
        pytest.param("main()", id="control"),
    ],
)
def test_a_checkpointed_draw_with_no_seed_is_made_again_with_a_warning(night, start):
    night.write(f"""
        import random, numpy.random
        from multiprocessing import get_context

        def draw():
            return tenure.put((random.random(), numpy.random.rand()))

        def main():
            init()
            print(tenure.get(tenure.checkpoint("scenarios", draw)))
            tenure.shutdown()

        {start}
        """)
    first = night.succeed()
    second = night.start()
    assert second.succeed().strip() != first
    assert "which has another state than before. Seed it" in second.stderr


@pytest.mark.parametrize(
    "seeding",
    ["set_state(RandomState(seed).get_state())", "set_bit_generator(PCG64(seed))", "seed(seed)"],
    ids=["set_state", "set_bit_generator", "control"],
)
def test_a_base_case_and_its_bump_have_the_same_scenarios(night, seeding):
    night.write(f"""
        import numpy
        from numpy.random import PCG64, RandomState

        init()
        seed, drawn = os.getpid(), []
        for name in env("NAMES").split():
            numpy.random.{seeding}
            drawn.append(tenure.get(tenure.checkpoint(name, lambda: tenure.put(numpy.random.rand()))))
        print(drawn[0] == drawn[-1])
        """)
    night.succeed(NAMES="base")
    assert night.succeed(NAMES="base bump") == "True"


@pytest.mark.parametrize("module", ["numpy.random", "random"])
@pytest.mark.parametrize("seeding", ["", pytest.param("rng.seed(os.getpid())", id="control")])
def test_a_bump_that_rewinds_the_generator_has_the_scenarios_of_its_base_case(night, module, seeding):
    get, put = ("getstate", "setstate") if module == "random" else ("get_state", "set_state")
    night.write(f"""
        import {module} as rng

        init()
        {seeding}
        start, drawn = rng.{get}(), []
        for name in env("NAMES").split():
            rng.{put}(start)
            drawn.append(tenure.get(tenure.checkpoint(name, lambda: tenure.put(rng.random()))))
        print(drawn[0] == drawn[-1])
        """)
    night.succeed(NAMES="base")
    assert [night.succeed(NAMES="base bump") for _ in range(2)] == ["True"] * 2


LONG_AGO = {
    "python": ("import random as rng", "rng.seed(day)", "for _ in range(2100): rng.getrandbits(1_000_000)"),
    "numpy": (
        "import numpy.random as rng",
        "rng.set_state(rng.RandomState(day).get_state())",
        "rng.random(1_000_000)",
    ),
}


@pytest.mark.parametrize("is_seeded", [True, False], ids=["seeded", "unseeded"])
@pytest.mark.parametrize("case", LONG_AGO)
def test_another_state_is_noticed_though_many_draws_come_before_the_first_name(night, case, is_seeded):
    importing, seeding, drawing = LONG_AGO[case]
    night.write(f"""
        {importing}
        init()
        day = int(env("DAY"))
        {seeding if is_seeded else ""}
        {drawing if is_seeded else drawing.replace("2100", "200")}
        print(tenure.get(tenure.checkpoint("a", lambda: tenure.put(rng.random()))))
    """)
    assert night.succeed(DAY="1") != night.succeed(DAY="2")


def test_a_seed_from_a_checkpoint_keeps_the_draws_that_follow_an_empty_seed(night):
    night.write("""
        import random
        random.seed(None)
        random.random()
        init()
        random.seed(tenure.get(tenure.checkpoint("seed", lambda: tenure.put(os.urandom(16)))))
        print(tenure.get(tenure.checkpoint("a", lambda: tenure.put(random.random()))))
    """)
    assert night.succeed() == night.succeed()


@pytest.mark.parametrize("length", [3000, pytest.param(2000, id="control")])
def test_a_long_text_counts_as_a_seed(night, length):
    night.write(f"""
        import random
        random.seed(env("DAY") * {length})
        init()
        print(tenure.get(tenure.checkpoint("a", lambda: tenure.put(random.random()))))
    """)
    assert night.succeed(DAY="1") != night.succeed(DAY="2")
