"""Tasks do not repeat each other's numbers, wherever their generator is kept, unless they mean to."""

import subprocess
import sys
import textwrap

import pytest

START = """
import functools, glob, os, time, numpy as np, tenure
tenure.init(num_cpus=1)

def in_turn(function, *args, count=3, **options):
    task = tenure.remote(function).options(**options)
    return [tenure.get(task.remote(at, *args)) for at in range(count)]

def afresh(function, *args):
    task = tenure.remote(max_calls=1)(function)
    return [tenure.get(task.remote(at, *args)) for at in range(3)]

def after_sending(variable, call):
    # The call is refused until the program says that all tasks are to start alike.
    try:
        call()
    except tenure.exceptions.StateError as error:
        assert error.variables == [variable] and f'tenure.send("{variable}")' in str(error), error
        tenure.send(variable)
        return call()
    raise AssertionError("It has not raised.")

def differ_or_raise(call):
    try:
        values = call()
    except tenure.exceptions.StateError:
        return
    assert len(set(values)) == len(values), values
"""


@pytest.fixture
def run(tmp_path):
    def run(source, **modules):
        for name, text in modules.items():
            (tmp_path / f"{name}.py").write_text("import functools, numpy as np\n" + textwrap.dedent(text))
        (tmp_path / "job.py").write_text(START + textwrap.dedent(source))
        command = [sys.executable, "job.py"]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=90, check=False)
        assert done.returncode == 0, done.stderr[-1500:]

    return run


SEQUENCES = {
    "control": """
        RNG = np.random.default_rng(1)
        def draw(_): return RNG.random()
        """,
    "sobol": """
        from scipy.stats import qmc
        ENGINE = qmc.Sobol(2, seed=1)
        def draw(_): return ENGINE.random(8)[0, 0]
        """,
    "counter of seeds": """
        import itertools
        SEEDS = itertools.count()
        def draw(_): return np.random.default_rng(next(SEEDS)).random()
        """,
    "seeded once": """
        is_ready = False
        def draw(_):
            global is_ready
            if not is_ready:
                np.random.seed(42)
                is_ready = True
            return np.random.random()
        """,
    "inside a singleton": """
        class Engine:
            def __init__(self): self.rng = np.random.default_rng(42)
        engine = None
        def draw(_):
            global engine
            engine = engine or Engine()
            return engine.rng.random()
        """,
    "for each thread": """
        import threading
        own = threading.local()
        def draw(_):
            if not hasattr(own, "rng"):
                own.rng = np.random.default_rng(42)
            return own.rng.random()
        """,
    "uneven draws": """
        rng = None
        def draw(at):
            global rng
            rng = rng or np.random.RandomState(42)
            return rng.random(100 + at)[0]
        """,
    "uneven draws of Python's": """
        import random
        rng = None
        def draw(at):
            global rng
            rng = rng or random.Random(42)
            return [rng.random() for _ in range(1 + 10_000 * at)][0]
        """,
    "uneven draws of a Philox": """
        STATE = {}
        def draw(at):
            if "rng" not in STATE:
                STATE["rng"] = np.random.Generator(np.random.Philox(42))
            return STATE["rng"].random(100 + at)[0]
        """,
    "very uneven draws": """
        rng = None
        def draw(at):
            global rng
            rng = rng or np.random.RandomState(42)
            return [rng.random(100_000)[0] for _ in range(1 + 100 * at)][0]
        """,
    "made by a helper": """
        rng = None
        def start():
            global rng
            rng = np.random.default_rng(42)
        def draw(_):
            if rng is None:
                start()
            return rng.random()
        """,
    "a number that counts": """
        runs = 0
        def draw(_):
            global runs
            runs += 1
            return np.random.RandomState(1000 + runs).random()
        """,
    "an object that counts": """
        class Source:
            def __init__(self): self.last = 0
            def take(self):
                self.last += 1
                return self.last
        SOURCE = Source()
        def draw(_):
            number = SOURCE.take()
            return np.random.default_rng(seed=number).random()
        """,
    "seeded once by a helper": """
        import random
        SEED, STATE = 42, {"is_ready": False}
        def prepare():
            if STATE["is_ready"]:
                return
            random.seed(SEED)
            STATE["is_ready"] = True
        def draw(at): return prepare() or [random.random() for _ in range(1 + 10_000 * at)][0]
        """,
}


@pytest.mark.parametrize("case", SEQUENCES)
def test_a_modules_sequence_does_not_start_again_for_each_task(run, case):
    run("import model; differ_or_raise(lambda: in_turn(model.draw))", model=SEQUENCES[case])


COUNTER = """
    runs = 0
    def draw():
        global runs
        runs += 1
        return np.random.default_rng(runs).random()
    """
FLAG = """
    is_ready = False
    def prepare():
        global is_ready
        if not is_ready:
            np.random.seed(42)
            is_ready = True
    """
FIRST_USE = """
    rng = None
    def start():
        global rng
        rng = np.random.RandomState(7)
    def draw(at):
        if rng is None:
            start()
        return rng.random(1 + at)[0]
    """
ENGINE = """
    class Engine:
        def __init__(self):
            self.rng = np.random.default_rng(7)
            self._simulate()
        def _simulate(self): self.paths = self.rng.random(3)
    @functools.cache
    def engine(): return Engine()
    """
SOUND = {
    "an engine that draws as it is made": (ENGINE, "model.engine().paths[at]"),
    "a cached class": (
        "class Engine: paths = [1, 2, 3]\nengine = functools.cache(Engine)",
        "model.engine().paths[at]",
    ),
    "cached draws": (
        "rng = np.random.default_rng(1)\n@functools.cache\ndef paths(): return rng.random(3)",
        "model.paths()[at]",
    ),
    "a counter that the task sets": (COUNTER, "setattr(model, 'runs', 0) or (model.runs, model.draw())"),
    "a counter that its module sets back": (
        COUNTER + "def reset():\n        global runs; runs = 0",
        "model.reset() or model.draw()",
    ),
    "a counter for each desk": (
        """
        RUNS = dict.fromkeys(range(3), 0)
        def draw(desk):
            RUNS[desk] += 1
            return np.random.default_rng(RUNS[desk]).random()
        """,
        "model.draw(at)",
    ),
    "a counter of calls beside a seed": (
        """
        calls = 0
        def draw(seed):
            global calls
            calls += 1
            return np.random.default_rng(seed).random()
        """,
        "model.draw(7)",
    ),
    "a flag and then the task's seed": (FLAG, "model.prepare() or np.random.seed(7) or np.random.random()"),
    "a flag and no draw": (FLAG, "model.prepare()"),
    "a cache of seeded paths": (
        """
        PATHS = None
        def paths():
            global PATHS
            if PATHS is None:
                np.random.seed(42)
                PATHS = np.random.random(3)
            return PATHS
        """,
        "model.paths()[at]",
    ),
    "a helper that each task calls": (FIRST_USE, "model.start() or model.draw(at)"),
    "a generator for each desk": (
        "@functools.cache\ndef rng(desk): return np.random.RandomState(7)",
        "model.rng(at).random(1 + at)[0]",
    ),
    "the script's generator for each desk": ("", "of_desk(at).random()"),
    "the script's generator that each task seeds": ("", "of_desk(0).seed(7) or of_desk(0).random()"),
    "the script's calibration": ("", "calibrated().level"),
}

# Each of these leaves what a program would leave whose tasks repeat each other's numbers.
NEEDING_SEND = {
    "cached draws": "model.rng",
    "a counter that the task sets": "model.runs",
    "a counter for each desk": "model.RUNS",
    "a generator for each desk": "model.rng",
    "the script's generator for each desk": "__main__.lambda",
}


@pytest.mark.parametrize("case", SOUND)
def test_tasks_that_have_the_numbers_of_one_process_may_start_a_sequence_again(run, case):
    model, step = SOUND[case]
    source = f"""
        import model
        of_desk = functools.cache(lambda desk: np.random.RandomState(7))

        class Calibration:
            def __init__(self):
                self.rng = np.random.default_rng(7)
                self.level = self.rng.random()

        calibrated = functools.cache(lambda: Calibration())
        step = lambda at: {step}
        variable = {NEEDING_SEND.get(case)!r}
        values = after_sending(variable, lambda: afresh(step)) if variable else afresh(step)
        assert values == [*map(step, range(3))]
        """
    run(source, model=model)


LATER_DRAWS = {
    "the script": ("", "model.engine().rng.random()"),
    "the script, through a method": ("", "model.engine()._simulate() or model.engine().paths[0]"),
    "its module": ("def draw(): return engine().rng.random()", "model.draw()"),
    "another constructor": (
        "class Path:\n        def __init__(self): self.value = engine().rng.random()",
        "model.Path().value",
    ),
}


@pytest.mark.parametrize("case", LATER_DRAWS)
def test_tasks_do_not_repeat_the_draws_that_follow_a_constructors(run, case):
    more, step = LATER_DRAWS[case]
    run(f"import model; differ_or_raise(lambda: afresh(lambda _: {step}))", model=ENGINE + more)


@pytest.mark.parametrize("first", ["model.draw", "abs"], ids=["control", "after another task"])
def test_a_cached_generator_is_not_drawn_from_in_two_workers(run, first):
    model = """
        @functools.cache
        def rng(): return np.random.default_rng(42)
        def draw(_): return rng().random()
        """
    source = f"""
        import model
        task = tenure.remote(max_calls=2)(lambda at: model.draw(at) if at % 2 else {first}(at))
        differ_or_raise(lambda: [tenure.get(task.remote(at)) for at in range(4)])
        """
    run(source, model=model)


COPIES = {
    "control": "rng = np.random.default_rng(); differ_or_raise(lambda: afresh(lambda _: rng.random()))",
    "the script's counter": """
        runs = 0
        def draw(_):
            global runs
            runs += 1
            return np.random.default_rng(runs).random()
        differ_or_raise(lambda: afresh(draw))
        """,
    "inside an object, in each worker's first task": """
        engine = functools.cache(lambda: {"rng": np.random.default_rng(1)})
        differ_or_raise(lambda: afresh(lambda _: engine()["rng"].random()))
        """,
    "the driver's own": """
        rng = np.random.default_rng()
        differ_or_raise(lambda: [tenure.get(tenure.remote(lambda: rng.random()).remote()), rng.random()])
        """,
    "sent": "import model; tenure.send('model.rng'); differ_or_raise(lambda: in_turn(model.draw))",
    "an argument's class": """
        class Trade:
            rng = np.random.default_rng()
        differ_or_raise(lambda: in_turn(lambda _, trade: trade.rng.random(), Trade()))
        """,
    "a builder's global": """
        rng = None
        def build():
            global rng
            rng = np.random.default_rng(1)
        differ_or_raise(lambda: afresh(lambda *_: rng.random(), tenure.per_worker(build)))
        """,
    "a builder's seed": """
        model = tenure.per_worker(lambda: np.random.seed(1))
        differ_or_raise(lambda: afresh(lambda *_: np.random.random(), model))
        """,
    "a global that is made on first use": """
        rng = None
        def draw(at):
            global rng
            if rng is None:
                rng = np.random.RandomState(1)
            return rng.random(1 + at)[0]
        differ_or_raise(lambda: afresh(draw))
        """,
    "inside an object that is made on first use": """
        engine = functools.cache(lambda: {"rng": np.random.default_rng(1)})
        task = tenure.remote(max_calls=2)(lambda: engine()["rng"].random())
        differ_or_raise(lambda: [tenure.get(task.remote()) for _ in range(4)])
        """,
    "made on first use": """
        rng = functools.cache(lambda: np.random.default_rng(1))
        differ_or_raise(lambda: afresh(lambda _: rng().random()))
        """,
}


@pytest.mark.parametrize("case", COPIES)
def test_tasks_do_not_repeat_each_others_draws(run, case):
    run(COPIES[case], model="rng = np.random.default_rng()\ndef draw(_): return rng.random()")


@pytest.mark.parametrize("seed", [1, 42], ids=["control", "the import's seed"])
def test_actors_may_seed_a_generator_in_their_constructors(run, seed):
    source = f"""
        import model
        @tenure.remote
        class Simulator:
            def __init__(self): np.random.seed({seed})
            def draw(self): return model.draw()
        for _ in range(2):
            assert tenure.get(Simulator.remote().draw.remote()) == np.random.RandomState({seed}).random()
        """
    run(source, model="np.random.seed(42)\ndef draw(): return np.random.random()")


COMMON_NUMBERS = {
    "control": "def draw(*_): return np.random.default_rng(7).random()",
    "each task seeds one in a dict": """
        STATE = {}
        def draw(*_):
            STATE["rng"] = np.random.default_rng(7)
            return STATE["rng"].random()
        """,
    "a cached seed sequence": """
        @functools.cache
        def seed(): return np.random.SeedSequence(7)
        def draw(*_): return np.random.default_rng(seed()).random()
        """,
    "one for each scenario": "def draw(at, generators): return generators[at].random()",
}


@pytest.mark.parametrize("case", COMMON_NUMBERS)
def test_common_random_numbers_are_not_refused(run, case):
    source = f"""
        import model
        generators = tenure.per_worker(lambda: [np.random.default_rng(7) for _ in range(3)])
        call = lambda: afresh(model.draw, generators)
        values = after_sending("__main__.lambda", call) if {case == "one for each scenario"} else call()
        assert values == [np.random.default_rng(7).random()] * 3
        """
    run(source, model=COMMON_NUMBERS[case])


@pytest.mark.parametrize("seeds", ["SEEDS", "model.SEEDS"])
def test_a_table_of_seeds_is_not_read_for_each_task(run, seeds):
    source = f"""
        import model, sys
        SEEDS = np.random.SeedSequence(1).spawn(1000)
        def price(at):
            np.random.default_rng({seeds}[at])
            calls = vars(sys).setdefault("calls", [])
            sys.setprofile(lambda *_: calls.append(None))
            return len(calls)
        counts = in_turn(price, count=20)
        assert min(np.diff(counts)) < 2000, np.diff(counts)
        """
    run(source, model="SEEDS = np.random.SeedSequence(1).spawn(1000)")


@pytest.mark.parametrize(("rng", "variable"), [("np.random", "numpy.random"), ("RNG", "model.RNG")])
def test_tasks_start_a_modules_generator_alike_once_it_is_sent(run, rng, variable):
    model = f"np.random.seed(1)\nRNG = np.random.RandomState(1)\ndef draw(_): return {rng}.random()"
    source = f"""
        import model
        assert after_sending({variable!r}, lambda: in_turn(model.draw)) == [np.random.RandomState(1).random()] * 3
        """
    run(source, model=model)


DRAWS = {
    "control": "tenure.remote(lambda *all: [it.draw() for it in all]).remote(Bond(), Swap())",
    "an actor's calls": "[actor.draw.remote(Bond()) for actor in [Simulator.remote()] * 2]",
    "two put values": "tenure.remote(lambda *all: [it.draw() for it in all]).remote(*stored)",
    "a changed fixed argument": "tenure.remote(item).map(range(2), trade=draw, log=[], chunksize=2)",
}


@pytest.mark.parametrize("case", DRAWS)
def test_one_process_does_not_repeat_its_own_draws(run, case):
    source = f"""
        rng = np.random.default_rng()
        def draw(): return rng.random()
        class Bond:
            def draw(self): return rng.random()
        class Swap:
            def draw(self): return rng.random()
        @tenure.remote
        class Simulator:
            def draw(self, trade): return trade.draw()
        def item(at, trade, log): return log.append(at) or trade()

        stored = tenure.put(Bond()), tenure.put(Swap())
        differ_or_raise(lambda: tenure.get({DRAWS[case]}))
        """
    run(source)


def test_a_tasks_seed_for_a_modules_generator_repeats_no_later_draws(run):
    model = (
        "RNG = np.random.RandomState(1)\ndef step(at): return RNG.random() if at % 2 else RNG.seed(5) or at"
    )
    source = """
        import model
        task = tenure.remote(max_calls=2)(model.step)
        differ_or_raise(lambda: [tenure.get(task.remote(at)) for at in range(4)])
        """
    run(source, model=model)


def test_tasks_may_go_to_their_own_places_in_a_sobol_sequence(run):
    model = """
        from scipy.stats import qmc
        ENGINE = qmc.Sobol(2, seed=1)
        def draw(at): return ENGINE.reset().fast_forward(8 + 8 * at).random(8)[0, 0]
        """
    run(
        "import model\nassert afresh(model.draw) == in_turn(model.draw) == [*map(model.draw, range(3))]",
        model=model,
    )


OPEN_CASES = {"test_tasks_do_not_repeat_each_others_draws[sent]": "quants-3"}
