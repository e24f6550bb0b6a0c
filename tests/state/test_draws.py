"""Each task has random numbers of its own, and whether it may draw does not depend on where it runs."""

import textwrap

import numpy as np
import pytest

import tenure

START = """
import functools, os, random, sys, tenure
tenure.init(num_cpus=1)

def outcome(function, *args, **options):
    try:
        return tenure.get(tenure.remote(function).options(**options).remote(*args))
    except tenure.exceptions.StateError as error:
        return error.variables
"""


@pytest.fixture
def run(script, tmp_path):
    def run(source, **modules):
        for name, text in modules.items():
            (tmp_path / f"{name}.py").write_text("import functools, random\n" + textwrap.dedent(text))
        return script(START + textwrap.dedent(source)).succeed()

    return run


UNSEEDED = """
    import numpy as np
    GENERATOR, LEGACY, PYTHONS = np.random.default_rng(), np.random.RandomState(), random.Random()
    PHILOX = np.random.Generator(np.random.Philox())
    def draw():
        numpys = np.random, GENERATOR, LEGACY, PHILOX
        return [*(it.normal() for it in numpys), random.gauss(0, 1), PYTHONS.gauss(0, 1)]
    """


@pytest.mark.by_version
def test_no_two_tasks_or_launches_share_a_number(run):
    source = """
        import model
        model.draw()
        print(*(it for _ in range(50) for it in outcome(model.draw)))
        print(*(it for item in tenure.get(tenure.remote(lambda _: model.draw()).map(range(50), chunksize=9)) for it in item))
        """
    numbers = (run(source, model=UNSEEDED) + run(source, model=UNSEEDED)).split()
    assert len(set(map(float, numbers))) == 2 * 100 * 6


def test_a_second_run_repeats_the_draws_of_a_task_and_its_child(run, tmp_path):
    source = f"""
        import model
        def parent():
            numbers = model.draw() + outcome(model.draw)
            with open({str(tmp_path / "first")!r}, "a+") as file:
                file.seek(0)
                if first := file.read():
                    return first == repr(numbers) and len(set(numbers))
                file.write(repr(numbers))
            os._exit(1)
        outcome(model.draw)  # The first run then has a used worker, and the second a new one.
        assert outcome(parent) == 12
        """
    run(source, model=UNSEEDED)


def test_a_lost_result_of_unseeded_draws_is_rebuilt(cluster):
    first = cluster.add_node()
    cluster.connect()
    handle = tenure.remote(lambda: np.random.normal(size=100_000)).remote()
    total = tenure.get(tenure.remote(np.sum).remote(handle))
    cluster.add_node()
    first.kill()
    assert tenure.get(handle, timeout=120).sum() == total


def test_the_first_draws_of_tasks_are_uniform_and_unrelated(run):
    source = """
        import numpy as np
        from scipy import stats
        task = tenure.remote(lambda: [random.random(), random.random(), np.random.random(), np.random.random()])
        draws = np.array(tenure.get([task.remote() for _ in range(4000)]))
        assert all(stats.kstest(it, "uniform").pvalue > 1e-9 for it in draws.T)
        correlations = np.corrcoef(np.hstack([draws[1:], draws[:-1]]).T) - np.eye(8)
        assert abs(correlations).max() < 0.11  # That is seven standard deviations.
        """
    run(source)


def test_a_retry_and_a_restarted_actor_have_new_numbers(run):
    source = """
        def flaky():
            if random.random() < 0.8:
                raise ValueError
        for _ in range(10):
            outcome(flaky, retry_exceptions=True, max_retries=200)

        @tenure.remote(max_restarts=1, max_task_retries=1)
        class Dice:
            def roll(self): return [random.random(), outcome(lambda: random.random())], os.getpid()
        dice = Dice.remote()
        first, pid = tenure.get(dice.roll.remote())
        os.kill(pid, 9)
        assert len({*first, *tenure.get(dice.roll.remote())[0]}) == 4
        """
    run(source)


def test_an_import_neither_takes_from_a_tasks_stream_nor_overrules_its_seed(run):
    source = """
        import seeding
        def draw(name):
            random.seed(5)
            first = random.random()
            __import__(name)
            return [first, random.random()]
        expected = draw("os")
        assert [outcome(draw, it) for it in ("drawing", "seeding", "drawing")] == [expected] * 3
        """
    run(source, seeding="random.seed(1)\nTABLE = random.random()", drawing="random.random()")


def test_a_module_draws_from_an_earlier_modules_seed_as_in_the_caller(run):
    source = """
        import seeding, table
        def read():
            __import__("seed" + "ing".lower())
            random.seed(5)
            return __import__("tab" + "le".lower()).SHOCK, random.random()
        assert outcome(read) == read()
        """
    run(source, seeding="random.seed(1)", table="SHOCK = random.random()")


def test_tasks_that_are_sent_a_global_generator_have_the_callers_last_seed(run):
    source = """
        tenure.send("random")
        tenure.setup(random.seed, 7)
        import seeding
        assert outcome(seeding.draw) == outcome(seeding.draw) == random.Random(1).random()
        tenure.setup(random.seed, 7)
        assert outcome(seeding.draw) == outcome(seeding.draw) == random.Random(7).random()
        """
    run(source, seeding=SEEDING)


def test_one_task_may_draw_from_a_generator_in_its_own_closure(run):
    source = """
        def simulation(seed):
            rng = random.Random(seed)
            return lambda *_: rng.random()
        assert [outcome(simulation(it)) for it in range(3)] == [simulation(it)() for it in range(3)]
        task = simulation(5)
        assert [outcome(task), outcome(task)] == [task(), ["random.Random"]]
        assert outcome(lambda: tenure.get(tenure.remote(simulation(6)).map(range(2), chunksize=2))) == ["random.Random"]
        """
    run(source)


SEEDING = "random.seed(1)\ndef draw(): return random.random()\ndef rate(): return 5"


def test_a_draw_is_refused_only_in_a_task_that_loads_the_seeding_module(run):
    source = """
        import seeding
        for _ in range(2):
            assert outcome(seeding.draw) == ["random"]
            assert outcome(seeding.rate) == 5
            assert len({outcome(lambda: random.random()) for _ in range(3)}) == 3
        tenure.local("random")
        assert len({outcome(seeding.draw, max_calls=1) for _ in range(3)}) == 3
        """
    run(source, seeding=SEEDING)


def test_a_new_import_overrules_the_tasks_seed_in_any_worker(run):
    source = """
        def draw():
            random.seed(5)
            import seeding
            return seeding.draw()
        assert outcome(draw) == ["random"]
        assert outcome(lambda: __import__("seeding").rate()) == 5
        assert outcome(draw) == ["random"]
        """
    run(source, seeding=SEEDING)


def test_an_items_seed_ends_with_the_item(run):
    source = """
        import numpy as np
        for module in random, np.random:
            item = tenure.remote(lambda at: module.random() if at % 2 else module.seed(0))
            assert len(set(tenure.get(item.map(range(12), chunksize=6)))) == 7
        rng = random.Random(1)
        item = tenure.remote(lambda at: rng.random() if at % 2 else rng.seed(0))
        assert outcome(lambda: tenure.get(item.map(range(12), chunksize=6))) == ["__main__.rng"]
        """
    run(source)


def test_a_task_may_return_a_shared_generator_that_it_has_seeded(run):
    source = """
        rng = random.Random(1)
        assert outcome(lambda: rng.seed(5) or rng).random() == random.Random(5).random()
        """
    run(source)


SEEDED_FROM_ARGUMENTS = """
    import collections, logging
    import numpy as np
    CALLS, HITS, CURVES, ENGINES, ROWS = 0, collections.Counter(), {}, {}, []
    has_logged, rng = False, None

    def log(text):
        global has_logged, CALLS
        CALLS += 1
        if not has_logged:
            logging.basicConfig()
            has_logged = True
        ROWS.append(text)

    def curve(years):
        HITS[years] += 1
        return CURVES.setdefault(years, 1.03**years)

    class Engine:
        def __init__(self, seed): self.rng = np.random.default_rng(seed)
        def draw(self): return self.rng.random()

    @functools.cache
    def generator_for(seed): return np.random.default_rng(seed)

    def set_seed(seed):
        global rng
        rng = np.random.default_rng(seed)

    def engine_for(seed):
        if ENGINES.get(seed) is None:
            ENGINES[seed] = Engine(seed)
        return ENGINES[seed]

    def simulate(number):
        log("starting")
        seed = 1000 + number
        {}
        return curve(2) * value
    """
WAYS_TO_SEED = {
    "a new generator": "value = np.random.default_rng(seed).random()",
    "in a comprehension": "value = sum([np.random.default_rng([seed, it]).random() for it in range(2)])",
    "the global one": "np.random.seed(seed); value = np.random.random()",
    "Python's": "random.seed(seed); value = random.random()",
    "a constant": "random.seed(42); value = random.random()",
    "a module's variable": "set_seed(seed); value = rng.random()",
    "a cached generator": "value = generator_for(seed).random()",
    "a cached engine": "value = engine_for(seed).draw()",
}


@pytest.mark.by_version
@pytest.mark.parametrize("way", WAYS_TO_SEED)
def test_a_task_may_seed_from_its_arguments_and_also_count_log_and_cache(run, way):
    source = """
        import model
        values = [outcome(model.simulate, it) for it in (0, 1, 0)]
        assert values == [expected := model.simulate(0), model.simulate(1), expected], values
        """
    run(
        source,
        model=SEEDED_FROM_ARGUMENTS.replace("{}\n        return", f"{WAYS_TO_SEED[way]}\n        return"),
    )


COUNTERS = {
    "a helper": ("runs = 0\ndef next_seed():\n global runs\n runs += 1\n return runs", "next_seed()", "runs"),
    "a sum": (
        "runs = 0\ndef next_seed():\n global runs\n runs = runs + 1\n return runs",
        "next_seed()",
        "runs",
    ),
    "a dict": (
        "STATE = {'runs': 0}\ndef step():\n STATE['runs'] += 1\n return STATE['runs']",
        "step()",
        "STATE",
    ),
    "a list": ("SEEDS = [1, 2, 3]", "SEEDS.pop()", "SEEDS"),
    "a length": ("RUNS = []\ndef note():\n RUNS.append(0)\n return len(RUNS)", "note()", "RUNS"),
    "an iterator": ("SEEDS = iter(range(9))", "next(SEEDS)", "SEEDS"),
    "a closure": (
        "def make():\n runs = 0\n def step():\n  nonlocal runs\n  runs += 1\n  return runs\n return step\nstep = make()",
        "step()",
        "step",
    ),
}


@pytest.mark.by_version
@pytest.mark.parametrize("place", ["model", "__main__"])
@pytest.mark.parametrize("counter", COUNTERS)
def test_the_first_task_that_takes_its_seed_from_a_counter_raises(run, counter, place):
    definitions, seed, variable = COUNTERS[counter]
    model = f"{definitions}\ndef draw(size):\n seed = {seed}\n return random.Random(seed).random() * size\n"
    check = f"assert (seen := outcome(draw, 2)) == ['{place}.{variable}'], seen"
    run(model + check) if place == "__main__" else run(f"from model import draw\n{check}", model=model)


def test_a_cached_function_does_not_seed_every_worker_alike(run):
    model = "@functools.cache\ndef prepare(): random.seed(1)\ndef draw(): return prepare() or random.random()"
    run("import model; assert outcome(model.draw) == outcome(model.draw) == ['random']", model=model)


def test_copies_of_an_unseeded_generator_keep_their_common_numbers(run):
    copies = """
        import copy, numpy as np
        BASE = np.random.default_rng()
        BUMPED = copy.deepcopy(BASE)
        def draw(): return BASE.random(), BUMPED.random()
        """
    of_a_sequence = """
        import numpy as np
        SEED = np.random.SeedSequence()
        BASE = np.random.default_rng(SEED)
        def draw(): return BASE.random(), np.random.default_rng(SEED).random()
        """
    source = """
        import copies, of_a_sequence
        tenure.local("of_a_sequence.SEED")
        pairs = [outcome(it.draw) for it in (copies, copies, of_a_sequence)]
        assert all(base == bumped for base, bumped in pairs) and len(set(pairs)) == 3, pairs
        """
    run(source, copies=copies, of_a_sequence=of_a_sequence)


def test_a_jumped_generator_is_not_taken_for_one_with_no_seed(run):
    source = """
        import numpy as np
        model = tenure.per_worker(lambda: np.random.Generator(np.random.PCG64(1).jumped(2)))
        assert outcome(lambda rng: rng.random(), model) == ["__main__.lambda"]
        unseeded = tenure.per_worker(lambda: [rng := np.random.default_rng(), rng.random()])
        assert len({outcome(lambda built: built[0].random(), unseeded) for _ in range(3)}) == 3
        """
    run(source)


def test_the_drivers_seed_for_an_unseeded_generator_is_not_ignored(run):
    source = "import model; model.RNG.seed(1); assert outcome(model.draw) == ['model.RNG']"
    run(source, model="RNG = random.Random()\ndef draw(): return RNG.random()")


SEEDED = "RNG = random.Random(1)\ndef draw(*_): return RNG.random()"


def test_a_second_actor_or_builder_does_not_repeat_the_draws_of_the_first(run):
    source = """
        import model
        @tenure.remote(num_cpus=0)
        class Dice:
            def roll(self): return model.draw()
        first, expected = Dice.remote(), random.Random(1)
        assert [tenure.get(first.roll.remote()) for _ in range(2)] == [expected.random(), expected.random()]
        assert outcome(lambda: tenure.get(Dice.remote().roll.remote())) == ["model.RNG"]

        import other
        euro, dollar = (tenure.per_worker(other.draw, it) for it in ("EUR", "USD"))
        assert [outcome(abs, euro, max_calls=1) for _ in range(2)] == [random.Random(1).random()] * 2
        assert outcome(abs, dollar) == ["other.RNG"]
        """
    run(source, model=SEEDED, other=SEEDED)


def test_every_worker_builds_the_same_object_from_unseeded_draws(run):
    source = """
        euro, dollar = (tenure.per_worker(lambda _: random.random(), it) for it in ("EUR", "USD"))
        assert len({outcome(abs, it, max_calls=1) for it in (euro, dollar, euro, dollar)}) == 2
        """
    run(source)


def test_a_pools_calls_raise_unless_an_initializer_has_seeded_the_generator(run):
    source = """
        import model, pytest
        with tenure.Executor(2) as pool, pytest.raises(tenure.exceptions.StateError, match="model.RNG"):
            pool.submit(model.draw).result()
        expected = random.Random(7)
        with tenure.Executor(2, initializer=lambda: model.RNG.seed(7) or random.seed(7)) as pool:
            for _ in range(3):
                assert pool.submit(lambda: {model.draw(), random.random()}).result() == {expected.random()}
        with tenure.Executor(1) as pool:
            assert [pool.submit(model.draw).result() for _ in range(3)] == [model.draw() for _ in range(3)]
        """
    run(source, model=SEEDED)


@pytest.mark.xfail(strict=True, reason="ledger-52")
def test_a_task_that_kills_its_worker_at_random_has_other_numbers_at_its_retry(script, tmp_path):
    script(f"""
        import os, pathlib, random, tenure
        first = pathlib.Path({str(tmp_path / "first")!r})
        def work():
            if not first.exists():
                first.write_text(repr(random.random()))
                os._exit(1)
            return random.random()
        tenure.init(num_cpus=1)
        assert repr(tenure.get(tenure.remote(work).remote())) != first.read_text()
        """).succeed()
