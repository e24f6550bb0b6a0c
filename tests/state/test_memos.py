"""A memo of one of the two shapes lasts in its worker, which repeats the calls that filled its caller's."""

import textwrap

import pytest

from support.forks import fills_in_workers
from tenure._inspection.memo_shapes import shapes_in

SHAPES = {
    "keyed": [
        "if k not in X: X[k] = g(k)\nreturn X[k]",
        "if k in X: return X[k]\nX[k] = g(k)\nreturn X[k]",
        "if k in X: return X[k]\nit = g(k)\nX[k] = it\nreturn it",
        "if k in X: return X[k]\nit = X[k] = g(k)\nreturn it",
        "if (k, a) not in X: X[k, a] = g(k, a)\nreturn X[k, a]",
        "key = k, a\nif key not in X: X[key] = g(k, a)\nreturn X[key]",
        "if k not in X: X[k] = sum(n * k for n in range(9))\nreturn X[k] * a",
        "if k not in X: X[k] = [n * k for n in range(9)]\nreturn X[k]",
        "if k not in X:\n rows = []\n for n in g(k):\n  rows.append(n)\n X[k] = rows\nreturn X[k]",
        "if k not in X:\n log.info('loading')\n with open(k) as file: X[k] = file.read()\nreturn X[k]",
        "if k not in X:\n with LOCK:\n  if k not in X: X[k] = g(k)\nreturn X[k]",
        "if k not in self.x: self.x[k] = self.g(k)\nreturn self.x[k]",
        "it = X.get(k)\nif it is None: it = X[k] = g(k)\nreturn it",
        "it = X.get(k)\nif it is None:\n X[k] = it = g(k)\nif a: return it\nreturn -it",
        "it = X.get(k, None)\nif it is not None: return it\nit = g(k)\nX[k] = it\nreturn it",
        "if (it := X.get(k)) is None:\n it = X[k] = g(k)\nreturn it * a",
        "if not X.get(k): X[k] = g(k)\nreturn X[k]",
        "try:\n return X[k]\nexcept KeyError:\n it = X[k] = g(k)\n return it",
        "try:\n it = X[k]\nexcept KeyError:\n it = X[k] = g(k)\nreturn it * a",
        "try:\n return X[k]\nexcept KeyError:\n pass\nX[k] = g(k)\nreturn X[k]",
        "if 'model' not in X: X['model'] = g()\nreturn X['model']",
        "key = f'{k}-{a}'\nif key not in X: X[key] = g(k, a)\nreturn X[key]",
        "key = k, tuple(sorted(a.items()))\nif key not in X: X[key] = g(*k, **a)\nreturn X[key]",
        "key = k.name\nif key not in X: X[key] = g(key)\nreturn X[key] * k.size",
        "if k in X:\n print('hit')\n it = X[k]\nelse:\n it = g(k)\n X[k] = it\nreturn it",
        "with LOCK:\n if k not in X:\n  X[k] = g(k)\n return X[k]",
        "total = 0\nfor n in k:\n if n not in X:\n  X[n] = g(n)\n total += X[n]\nreturn total",
    ],
    "singleton": [
        "global X\nif X is None: X = g()\nreturn X",
        "global X\nif X is not None: return X\nX = g()\nreturn X",
        "global X\nif X is None:\n import json\n with open('a') as file: X = json.load(file)\nreturn X[k]",
        "global X\nif X is None:\n with LOCK:\n  if X is None: X = g()\nreturn X",
        "if self.x is None: self.x = self.g()\nreturn self.x",
        "if Model.x is None: Model.x = g()\nreturn Model.x",
        "global X\nif X is None:\n X = g()\n X.mode = h()\n X.load()\nreturn X",
        "global X\nif X is None:\n X = g()\n X.load()\nX.use()",
        "global X\nif not X: X = g()\nreturn X",
        "global X\nif X is None: X = g()",
    ],
    "flag": [
        "global X\nif not X:\n logging.basicConfig(level=1)\n X = True\nreturn logging.getLogger(k)",
        "global X\nif not X:\n X = True\n print('slow')",
    ],
    None: [
        "if k not in X: X[k] = g(k, a)\nreturn X[k]",
        "if k not in X: X[k] = len(X)\nreturn X[k]",
        "if k not in X:\n g(k)\n X[k] = 1\nreturn X[k]",
        "if k not in X:\n X[k] = 1\n g(k)\nreturn X[k]",
        "if k not in X: X[k] = g(k)\nreturn X[k] + X[a]",
        "if k not in X: X[k] = g(k)\nelse: g(a)\nreturn X[k]",
        "b = a + 1\nif k not in X: X[k] = g(b)\nreturn X[k]",
        "if k not in X and a: X[k] = a\nreturn X[k]",
        "if k in X: return X[k]\nX[k] = g(k)\nreturn 0",
        "if k in X: return False\nX.add(k)\nreturn True",
        "global N\nif k not in X:\n X[k] = g(k)\n N += 1\nreturn X[k]",
        "global X\nif X is None: X = g(a)\nreturn X",
        "global X\nif X is None:\n X = g()\n X.load(a)\nreturn X",
        "global X\nif X is None:\n X = g()\n h(X)\nreturn X",
        "global X\nif not X: X = True",
        "global X\nif not X:\n g()\n X = True",
        "global X\nif not X:\n X = True\n return 'first'\nreturn 'later'",
        "it = X.get(k)\nif it is None: X[k] = g(k)\nreturn it",
        "it = X.get(k)\nif it is None: X[k] = g(k)\nif a: return it",
        "it = X.get(k, 0)\nif not it: it = X[k] = g(k)\nreturn it",
        "it = X.get(k)\nif it is None: it = 0\nX[k] = it + 1\nreturn X[k]",
        "try:\n X[k] += 1\nexcept KeyError:\n X[k] = 1",
        "if k not in X: X[k] = 0\nX[k] += a",
        "try:\n return X[k]\nexcept KeyError:\n X[k] = g(k)\n return 0",
        "if k not in X:\n try:\n  it = g(k)\n except OSError:\n  it = a\n X[k] = it\nreturn X[k]",
        "if k in X: is_new = False\nelse:\n is_new = True\n X[k] = g(k)\nreturn X[k], is_new",
        "key = k.name\nif key not in X: X[key] = g(k)\nreturn X[key]",
        "key = f'{k:.1f}'\nif key not in X: X[key] = g(k)\nreturn X[key]",
    ],
}


@pytest.mark.by_version
@pytest.mark.parametrize(("kind", "body"), [(kind, it) for kind, each in SHAPES.items() for it in each])
def test_only_the_two_shapes_and_flags_of_logging_are_memos(kind, body):
    exec(f"class Model:\n def f(self, k, a):\n{textwrap.indent(body, '  ')}", namespace := {})
    assert [it.kind for it in shapes_in(namespace["Model"].f.__code__)] == [kind] * bool(kind)


FILL = """
RATE, LOG = 1, []
def fill(key=0):
    os.write(LOGS[os.getppid()], b"fill ")
    return [RATE + key]

class Logs:
    def __getitem__(self, parent):
        import ctypes  # Its calls raise no audit event, so they do not count as the writing of a file.
        return ctypes.CDLL(None).open(f"fills-{parent}".encode(), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
LOGS = Logs()
"""
MEMOS = {
    "a look-up": "C = {}\ndef get(k=0):\n it = C.get(k)\n if it is None: it = C[k] = fill(k)\n return it",
    "a caught error": "C = {}\ndef get(k=0):\n try: return C[k]\n except KeyError: C[k] = fill(k)\n return C[k]",
    "a singleton that others use": """
        S = None
        def init():
            global S
            if S is None: S = fill()
        def get(): return init() or S.__iadd__([])
        """,
    "a dict": "C = {}\ndef get(k=0):\n if k not in C: C[k] = fill(k)\n return C[k]",
    "a singleton": "S = None\ndef get():\n global S\n if S is None: S = fill()\n return S",
    "a singleton of `__new__`": """
        class Model:
            _instance = None
            def __new__(cls):
                if cls._instance is None:
                    cls._instance = super().__new__(cls)
                    cls._instance.rates = fill()
                return cls._instance
        def get(): return Model().rates
        """,
    "a closure": """
        def memoize(function):
            seen = {}
            def wrapper(*args):
                if args not in seen:
                    seen[args] = function(*args)
                return seen[args]
            return wrapper
        get = memoize(fill)
        """,
    "a decorator with keywords": """
        import time
        def memoize(function):
            seen = {}
            def wrapper(*args, **kwargs):
                key = args, tuple(sorted(kwargs.items()))
                if key not in seen:
                    time.sleep(0)
                    seen[key] = function(*args, **kwargs)
                return seen[key]
            return wrapper
        load = memoize(fill)
        def get(): return load(key=0)
        """,
    "a class's dict": """
        class Curves:
            _known = {}
            @classmethod
            def get(cls, k=0):
                if k not in cls._known:
                    cls._known[k] = fill(k)
                return cls._known[k]
        def get(): return Curves.get()
        """,
    "a class's singleton": """
        class Model:
            _instance = None
            @classmethod
            def get(cls):
                if cls._instance is None:
                    cls._instance = fill()
                return cls._instance
        def get(): return Model.get()
        """,
    "an object's property": """
        class Config:
            def __init__(self): self._limits = None
            @property
            def limits(self):
                if self._limits is None:
                    self._limits = fill()
                return self._limits
        CONFIG = Config()
        def get(): return CONFIG.limits
        """,
}


@pytest.fixture
def run(count_workers, tmp_path):
    """Returns how many workers the six tasks took, and how often they filled the memo."""

    def run(memo, work, before=""):
        source = f"{FILL}\n{textwrap.dedent(memo)}\ndef work(number):\n global RATE\n {work}"
        count = count_workers(source, f"import os; os.chdir({str(tmp_path)!r})\n{before}")
        return count, fills_in_workers(tmp_path)

    run.home = count_workers.home
    return run


@pytest.mark.by_version
@pytest.mark.parametrize("memo", MEMOS)
def test_a_memo_that_tasks_fill_is_filled_once_and_keeps_no_later_change(run, memo):
    assert run(MEMOS[memo], "get()[0] += number; LOG.append(7); return get()[0]") == (1, 1)


@pytest.mark.parametrize("memo", MEMOS)
def test_a_worker_repeats_the_call_that_has_filled_its_callers_memo(run, memo):
    assert run(MEMOS[memo], "get()[0] += 1; return get()[0]", "get()")[0] == 1


PUT_BACK = "RATE += number < 2; found = get()[0]; RATE = 1"
WRITTEN = "number < 2 and open('out', 'w').close(); found = get()[0]"


@pytest.mark.parametrize(
    ("memo", "work", "expected"),
    [
        pytest.param("a dict", PUT_BACK, (1, 6), id="a dict, and a change that it puts back"),
        pytest.param("a dict", WRITTEN, (1, 3), id="a dict, and a file"),
        pytest.param("a singleton", PUT_BACK, (3, 3), id="a singleton, and a change that it puts back"),
        pytest.param("a singleton", WRITTEN, (3, 3), id="a singleton, and a file"),
    ],
)
def test_an_entry_that_is_stored_beside_a_change_does_not_last(run, memo, expected, work):
    assert run(MEMOS[memo], f"{work}; return found * (number < 3)") == expected


@pytest.mark.parametrize(("memo", "fills"), [("a dict", 2), ("a singleton", 1)])
def test_the_task_that_fills_a_memo_cannot_change_it_for_the_next(run, memo, fills):
    assert run(MEMOS[memo], "get()[0] += number == 0; return get()[0]") == (1, fills)


def test_a_memo_that_other_code_reads_does_not_last(run):
    assert run(MEMOS["a dict"], "return get(number), len(C)") == (1, 6)


def test_a_memo_that_the_script_clears_does_not_last(script, tmp_path):
    loader = "C = {}\ndef load(path):\n if path not in C: C[path] = open(path).read()\n return C[path]\n"
    (tmp_path / "model.py").write_text(loader)
    script(f"""
import pathlib, tenure, model
{loader}
tenure.init(num_cpus=1)
path, tasks = pathlib.Path({str(tmp_path / "rate")!r}), [tenure.remote(it) for it in (load, model.load)]
for rate in "123":
    path.write_text(rate)
    C.clear(), model.C.clear()
    assert [tenure.get(it.remote(str(path))) for it in tasks * 2] == [rate] * 4
""").succeed()


def test_a_caller_may_fill_a_memo_between_its_calls(script, tmp_path):
    (tmp_path / "model.py").write_text("C = {}\ndef get(k):\n if k not in C: C[k] = [k]\n return C[k]")
    script("""
        import os, pytest, tenure, model
        tenure.init(num_cpus=1)
        task = tenure.remote(lambda key: (model.get(key), os.getpid()))
        results = [tenure.get(task.remote(model.get(it)[0] + 2)) for it in range(6)]
        assert results == [([it + 2], results[0][1]) for it in range(6)], results
        model.get(0)[0] = 5
        with pytest.raises(tenure.exceptions.StateError, match="model.C"):
            tenure.get(task.remote(0))
        """).succeed()


def test_a_result_that_the_caller_has_changed_is_found_though_the_task_evicts_it(script, tmp_path):
    (tmp_path / "model.py").write_text("import functools\ncurve = functools.lru_cache(1)(lambda name: [1])")
    script("""
        import pytest, tenure, model
        model.curve("usd")[0] = 5
        with pytest.raises(tenure.exceptions.StateError, match="model.curve"):
            tenure.get(tenure.remote(lambda: model.curve("usd") + model.curve("eur")).remote())
        """).succeed()


@pytest.mark.by_version
@pytest.mark.parametrize("memo", ["a dict", "a look-up", "a caught error", "a cache", "a bounded cache"])
def test_a_task_that_puts_its_change_back_finds_no_entry_from_before_that(run, memo):
    caches = {"a cache": "functools.cache(fill)", "a bounded cache": "functools.lru_cache(2)(fill)"}
    source = MEMOS.get(memo) or f"import functools\nget = {caches[memo]}"
    assert run(source, "RATE += number; found = get()[0]; RATE = 1; return found")[0] <= 3


@pytest.mark.xfail(strict=True, reason="ledger-42")
def test_a_task_that_puts_its_change_back_finds_no_singleton_from_before_that(run):
    run(MEMOS["a singleton"], "RATE += number; found = get()[0]; RATE = 1; return found")


def test_a_task_that_bumps_a_table_for_a_while_finds_no_entry_from_before_that(count_workers):
    source = """
        import functools
        from unittest import mock
        MARKET = {"EUR": {"rate": 1}}
        discount = functools.cache(lambda: 1 / MARKET["EUR"]["rate"])
        def work(number):
            with mock.patch.dict(MARKET["EUR"], rate=1 + number // 2):
                return discount()
        """
    assert count_workers(source) == 1


def test_a_memo_of_quantlib_curves_that_each_task_fills_under_its_date_costs_no_worker(count_workers):
    source = """
        import QuantLib as ql
        CURVES, DAY = {}, 44000
        def work(number):
            ql.Settings.instance().evaluationDate = ql.Date(DAY + number)
            if "EUR" not in CURVES: CURVES["EUR"] = ql.FlatForward(0, ql.TARGET(), 0.01, ql.Actual360())
            return CURVES["EUR"].discount(ql.Date(DAY + 99)), len(CURVES)
        """
    assert count_workers(source) == 1


def test_a_child_has_the_entries_of_its_parent(run):
    child = "tenure.get(tenure.remote(lambda: get(1)).remote()) if tenure.is_initialized() else get(1)"
    run("import tenure\n" + MEMOS["a dict"], f"return get(number), {child}")


def test_a_singleton_that_only_an_argument_mentions_costs_no_worker(script):
    script("""
        import os, tenure
        MODEL = None
        def model():
            global MODEL
            if MODEL is None:
                MODEL = [os.getpid(), os.urandom(8)]
            return MODEL

        class Trade:
            def value(self): return tuple(model())

        tenure.init(num_cpus=1)
        task = tenure.remote(lambda it: it.value())
        of_tasks = {tenure.get(task.remote(Trade())) for _ in range(6)}
        of_items = set(tenure.get(task.map([Trade() for _ in range(2000)])))
        assert len({pid for pid, _ in of_tasks | of_items}) == 1
        assert len(of_items) < 500, "A part's items share one."
        """).succeed()


@pytest.mark.parametrize("memo", ["a dict", "a singleton", "a closure", "an object's property"])
def test_a_task_that_has_changed_a_variable_finds_no_entry_from_before_that(run, memo):
    run(MEMOS[memo], "RATE += number % 2; return get()[0]")


@pytest.mark.parametrize("memo", ["a dict", "a singleton"])
def test_an_entry_lasts_beside_a_change_that_its_function_cannot_see(run, memo):
    assert run(MEMOS[memo], "LOG.append(number); return get()[0]") == (1, 1)


def test_a_chain_of_results_may_fill_a_memo_of_lists(script):
    script("""
        import tenure
        FACTORS = {}
        def factors(year):
            if year not in FACTORS:
                FACTORS[year] = [1 / (1 + year)]
            return FACTORS[year]

        class State:
            def __init__(self, year): self.year = year
            def step(self): return factors(self.year) and State(self.year + 1)

        tenure.init(num_cpus=1)
        step, state = tenure.remote(lambda it: it.step()), State(0)
        for _ in range(3):
            state = step.remote(state)
        try:
            year = tenure.get(state).year
        except tenure.exceptions.StateError:
            year = None
        assert year == 3
        """).succeed()
