"""Whatever its worker has built before, a task gives what a fresh process gives that builds its objects.

It crosses what builders do with who names the variable, the order of tasks and the number of workers.
"""

import pytest

MODULE = "ROWS = []\nTABLE = {}\n"
FIXING = "ql.Sonia().addFixing(ql.Date(8, 1, 2024), {}, True)"
FIXINGS = "ql.Sonia().timeSeries().values()"

# What to define, what the builder of the number `n` does, and how that is read.
REVERSIBLE = {
    "none": ("X = [1]", "pass", "X"),
    "append": ("X = []", "X.append(n)", "X"),
    "insert": ("X = [0]", "X.insert(0, n)", "X"),
    "entry": ("X = {}", "X[n] = len(X)", "X"),
    "first wins": ("X = {'a': {}}", "X['a'].setdefault('rate', n)", "X"),
    "only one writes": ("X = {'rate': 0}", "if n == 2: X['rate'] = n", "X"),
    "set": ("X = set()", "X.add(n)", "sorted(X)"),
    "assignment": ("X = 0", "global X; X = 10 * X + n", "X"),
    "attribute": ("class Box: total = 0\nX = Box()", "X.total += n", "X.total"),
    "class attribute": ("class X: total = 0", "X.total += n", "X.total"),
    "list of a class": ("class X: rows = []", "X.rows.append(n)", "X.rows"),
    "other name": ("X = {'a': []}\nA = X['a']", "A.append(n)", "X, A"),
    "default": ("def rows(kept=[]): return kept", "rows().append(n)", "rows()"),
    "attribute of a function": ("def f(): pass\nf.total = 0", "f.total += n", "f.total"),
    "removal": ("X = dict.fromkeys(range(5))", "del X[n]", "X"),
    "deque": ("import collections\nX = collections.deque()", "X.append(n)", "X"),
}
# These cannot be taken back, so a task with other objects needs another worker.
LASTING = {
    "array": ("import array\nX = array.array('d', [0])", "X[0] += n", "X.tolist()"),
    "module": ("import shared", "shared.ROWS.append(n)", "shared.ROWS"),
    "module, by one": ("from shared import TABLE", "if n == 2: TABLE[n] = n", "TABLE"),
    "environment": ("", "os.environ['DESK'] = str(n)", "os.environ.get('DESK')"),
    "fixing": ("import QuantLib as ql", FIXING.format("n / 100"), FIXINGS),
}
EFFECTS = REVERSIBLE | LASTING

PROGRAM = """
import itertools, multiprocessing, os, random, tenure
{define}

def read():
    return repr(({read}))

class Model:
    def __init__(self, *inner):
        self.saw, self.inner = read(), inner

    def __call__(self):
        return self.saw, read(), [it() for it in self.inner]

def build(n, *inner):
    {write}
    if n == 4:
        raise ArithmeticError
    return (lambda: read()) if n == 1 else Model(*inner)

def naming(_, *models):
    return read(), [it() for it in models]

SCALE = [1]

def with_other_globals(_, *models):
    return SCALE, [it() for it in models]

def plain(_, *models):
    return [it() for it in models]

def alone(call):
    function, numbers = call
    built = {{}}
    def get(n):
        if n not in built:
            built[n] = build(n, *[get(2) for _ in range(n == 3)])
        return built[n]
    return None if 4 in numbers else function(0, *map(get, numbers))

choices = (), (1,), (2,), (1, 2), (2, 1), (3, 2), (1, 3), (4,)
calls = list(itertools.product((naming, with_other_globals, plain), choices))
with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
    expected = dict(zip(calls, pool.map(alone, calls, 1)))

tenure.init(num_cpus={workers})
models = {{n: tenure.per_worker(build, n) for n in (1, 2, 4)}}
models[3] = tenure.per_worker(build, 3, models[2])
remote = {{function: tenure.remote(function) for function, _ in calls}}
where = tenure.remote(lambda: os.getpid())
first_worker = tenure.get(where.remote())
order = random.Random({seed}).sample(calls * {passes}, len(calls) * {passes})
for at in range(0, len(order), {workers}):
    wave, handles = order[at : at + {workers}], []
    for function, numbers in wave:
        given = [0, *map(models.get, numbers)]
        is_batch = at % 5 == 0
        handles.append(remote[function].map(*zip(given))[0] if is_batch else remote[function].remote(*given))
    for call, handle in zip(wave, handles):
        try:
            got = tenure.get(handle)
        except ArithmeticError:
            got = None
        assert got == expected[call], (call, got, expected[call], [(f.__name__, n) for f, n in order[:at]])
print(tenure.get(where.remote()) == first_worker)
"""


def check(script, folder, effect, **options):
    (folder / "shared.py").write_text(MODULE)
    define, write, read = EFFECTS[effect]
    return script(PROGRAM.format(define=define, write=write, read=read, **options)).succeed()


@pytest.mark.parametrize("effect", EFFECTS)
def test_a_task_finds_what_its_own_builders_do_and_no_more(script, tmp_path, effect):
    has_kept_its_worker = check(script, tmp_path, effect, workers=1, seed=0, passes=2).split()[-1]
    assert has_kept_its_worker == str(effect in REVERSIBLE)


@pytest.mark.parametrize("effect", ["append", "assignment", "class attribute", "module"])
def test_so_it_does_on_several_workers(script, tmp_path, effect):
    check(script, tmp_path, effect, workers=3, seed=1, passes=2)


@pytest.mark.lengthy
@pytest.mark.parametrize(("workers", "seed"), [(1, 2), (1, 3), (2, 4), (3, 5)])
@pytest.mark.parametrize("effect", EFFECTS)
def test_so_it_does_in_longer_orders(script, tmp_path, effect, workers, seed):
    check(script, tmp_path, effect, workers=workers, seed=seed, passes=4)
