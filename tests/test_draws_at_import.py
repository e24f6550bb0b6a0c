"""In a program that seeds, workers share what an import draws, unless tasks use it up (W105, W131)."""

import textwrap

import pytest

TABLE = "NUMBERS = [random.random() for _ in range(9)]\n"

# Each has a module that draws, and another that has the task.
USED_UP = {
    "a global": (TABLE, "AT = -1\ndef task():\n global AT\n AT += 1\n return drawn.NUMBERS[AT]"),
    "an attribute": (
        TABLE,
        "def task():\n at = drawn.AT\n drawn.AT = at + 1\n return drawn.NUMBERS[at]\ndrawn.AT = 0",
    ),
    "a dict": (TABLE, "S = {'at': 0}\ndef task():\n S['at'] += 2\n return drawn.NUMBERS[S['at'] - 2 :]"),
    "a counter": (TABLE, "IDS = itertools.count()\ndef task(): return drawn.NUMBERS[next(IDS)]"),
    "a helper": (
        TABLE,
        "IDS = itertools.count()\ndef pick(rows): return rows[next(IDS)]\ntask = lambda: pick(drawn.NUMBERS)",
    ),
    "an iterator": (TABLE, "LEFT = iter(drawn.NUMBERS)\ndef task(): return next(LEFT)"),
    "a copy": (TABLE, "LEFT = [2 * it for it in drawn.NUMBERS]\ndef task(): return LEFT.pop()"),
    "a log": (TABLE, "SEEN = []\ndef task():\n SEEN.append(0)\n return drawn.NUMBERS[len(SEEN)]"),
    "an instance": (
        TABLE,
        """
        class Stream:
            def __init__(self, values): self.values, self.used = values, 0
            def take(self):
                self.used += 1
                return self.values[self.used]
        STREAM = Stream(drawn.NUMBERS)
        def task(): return STREAM.take()
        """,
    ),
    "a buffer that is refilled": (
        TABLE,
        """
        class Stream:
            def __init__(self): self.values, self.used = drawn.NUMBERS, 0
            def refill(self):
                self.used = 0
                self.values = [random.random() for _ in range(9)]
            def take(self):
                if self.used == 8: self.refill()
                self.used += 1
                return self.values[self.used]
        def make():
            stream = Stream()
            return stream
        STREAMS = {"rates": make()}
        def task(): return STREAMS["rates"].take()
        """,
    ),
    "a seed behind a flag": (
        "SEEDS = [random.getrandbits(32)]",
        "IS_SEEDED, DICE = False, random.Random()\ndef task():\n global IS_SEEDED\n"
        " if not IS_SEEDED: DICE.seed(drawn.SEEDS[0]); IS_SEEDED = True\n return DICE.random()",
    ),
    "a list that a loop has filled": (
        TABLE + "from random import gauss\nMORE = []\nfor _ in range(9): MORE.append(gauss(0, 1))",
        "IDS = itertools.count()\ndef task(): return drawn.MORE[next(IDS)]",
    ),
    "a stream that its constructor resets": (
        TABLE,
        """
        class Stream:
            def __init__(self): self.reset()
            def reset(self): self.at = 0
            def take(self):
                self.at = min(self.at + 1, 8)
                return drawn.NUMBERS[self.at]
        STREAM = Stream()
        def task(): return STREAM.take()
        """,
    ),
    "batches": (TABLE, "LEFT = iter(drawn.NUMBERS)\ndef task(): return list(itertools.islice(LEFT, 2))"),
    "setattr": (
        TABLE,
        "def task():\n setattr(drawn, 'AT', getattr(drawn, 'AT', 0) + 1)\n return drawn.NUMBERS[drawn.AT]",
    ),
    "a closure": (
        TABLE,
        """
        def stream():
            at = 0
            def take():
                nonlocal at
                at += 1
                return drawn.NUMBERS[at]
            return take
        TAKE = stream()
        def task(): return TAKE()
        """,
    ),
    "a generator function": (
        TABLE,
        "def stream(): yield from drawn.NUMBERS\nSTREAM = stream()\ndef task(): return next(STREAM)",
    ),
    "a seed in a list": (
        "SEEDS = [random.getrandbits(32)]",
        "DICE = random.Random(drawn.SEEDS[0])\ndef task(): return DICE.random()",
    ),
    "a seed on first use": (
        "SEEDS = [random.getrandbits(32)]",
        "@functools.cache\ndef dice(): return random.Random(drawn.SEEDS[0])\n"
        "def task(): return dice().random()",
    ),
    "a name in a list": (
        "NAMES = [f'scratch-{random.random()}']",
        "def task():\n open(os.path.join(os.environ['TMPDIR'], drawn.NAMES[0]), 'w').close()\n"
        " return drawn.NAMES",
    ),
    "a generator that is seeded later": (
        TABLE + "DICE = random.Random()\nDICE.setstate(random.Random(NUMBERS[0]).getstate())",
        "def task(): return drawn.DICE.random()",
    ),
}

SHARED = {
    "a cache": (
        TABLE,
        "MEMO = {}\ndef task(at=2):\n if at not in MEMO: MEMO[at] = drawn.NUMBERS[at]\n return MEMO[at]",
    ),
    "a count of calls": (
        TABLE,
        "S = {'calls': 0, 'day': 1}\ndef task():\n S['calls'] += 1\n return drawn.NUMBERS[S['day']]",
    ),
    "a log": (TABLE, "LOG = []\ndef task():\n LOG.append(drawn.NUMBERS[1])\n return LOG[-1]"),
    "a loop": (TABLE, "def task():\n at = 0\n while at < 3: at += 1\n return drawn.NUMBERS[at]"),
    "an iterator of the call's": (TABLE, "def task():\n left = iter(drawn.NUMBERS)\n return next(left)"),
    "a copy of the call's": (TABLE, "def task():\n left = list(drawn.NUMBERS)\n return left.pop()"),
    "an instance of the call's": (
        TABLE,
        """
        class Path:
            def __init__(self): self.step = 0
            def advance(self):
                self.step += 1
                return drawn.NUMBERS[self.step]
        def task(): return Path().advance()
        BASE = Path().advance()
        """,
    ),
    "a position that each call resets": (
        TABLE,
        "def step():\n global AT\n AT += 1\n return drawn.NUMBERS[AT]\n"
        "def task():\n global AT\n AT = 0\n return step()",
    ),
    "a day that the driver advances": (
        TABLE,
        "DAY = 0\ndef change():\n global DAY\n DAY += 1\ndef task(): return drawn.NUMBERS[DAY]",
    ),
    "an engine that counts its calls": (
        TABLE,
        """
        class Engine:
            def __init__(self): self.calls, self.day = 0, 2
            def count(self):
                self.calls += 1
                return self.calls
        ENGINE = Engine()
        def task(): return ENGINE.count() and drawn.NUMBERS[ENGINE.day]
        """,
    ),
    "an engine that each call starts at its scenario": (
        TABLE,
        """
        class Engine:
            def run(self, scenario):
                self.at = 2 * scenario
                self.at += 1
                return drawn.NUMBERS[self.at]
        ENGINE = Engine()
        def task(): return ENGINE.run(1)
        """,
    ),
    "a seed for each scenario": (
        "SEEDS = [random.getrandbits(32) for _ in range(3)]",
        "def task(at=1): return random.Random(drawn.SEEDS[at]).random()",
    ),
    "a sample of names": ("NAMES = random.sample('abcdefghijklmnop', 9)", "def task(): return drawn.NAMES"),
    "a table beside a generator": (TABLE + "DICE = random.Random()", "def task(): return drawn.NUMBERS"),
    "a table beside a loader": (
        TABLE + "CURVE = None\ndef curve():\n global CURVE\n CURVE = CURVE or [1]\n return CURVE",
        "def task(): return drawn.NUMBERS",
    ),
}


def test_a_scripts_tasks_share_a_table_of_scenarios_but_not_a_stream(site):
    site.write("home/job/scenarios.py", "import numpy as np\nSHOCKS = np.random.normal(size=(9, 9))")
    site.write("home/job/noise.py", "from numpy.random import normal\nNOISE = normal(size=99)")
    site.add_nodes()
    driver = site.start("""
        import numpy as np
        np.random.seed(3)
        import noise, scenarios
        class Path:
            def __init__(self, scenario): self.row, self.step = scenarios.SHOCKS[scenario], 0
            def advance(self):
                self.step += 1
                return float(self.row[self.step])
        class Stream:
            used = 0
            def __call__(self):
                self.used += 3
                return float(noise.NOISE[self.used - 3 : self.used].sum())
        STREAM, STATS = Stream(), {"calls": 0}
        def simulate(scenario):
            STATS["calls"] += 1
            return [Path(scenario).advance(), STREAM()]
        results = run(simulate, 2), simulate(2)
        report([tasks == own for tasks, own in zip(*results)])
        """)
    assert driver.read() == [True, False], driver.output()


@pytest.mark.parametrize("what", [*(f"used up: {it}" for it in USED_UP), *(f"shared: {it}" for it in SHARED)])
def test_workers_have_the_drivers_draws_unless_tasks_use_them_up(site, what):
    kind, _, name = what.partition(": ")
    drawn, user = (SHARED if kind == "shared" else USED_UP)[name]
    site.write("home/job/drawn.py", "import random\n" + drawn)
    site.write("home/job/user.py", "import drawn, functools, itertools, os, random\n" + textwrap.dedent(user))
    site.add_nodes()
    driver = site.start("""
        import random
        random.seed(3)
        import user
        vars(user).get("change", int)()
        report(run(user.task) == user.task())
        """)
    assert driver.read() is (kind == "shared"), driver.output()
