"""Every interface against every place where a script can keep a number, compared with one plain process.

Each cell is a driver of its own. It makes four calls before the first change, since quick checks start after two.
"""

import json

import pytest

pytestmark = pytest.mark.by_version

# What to define, how to read the number, and how to set it to `n`.
PLACES = {
    "global": ("R = 1", "R", "global R; R = n"),
    "dict": ("D = {'r': 1}", "D['r']", "D['r'] = n"),
    "array": ("import numpy as np\nA = np.ones(3)", "int(A[0])", "A[0] = n"),
    "class attribute": ("class C: r = 1", "C.r", "C.r = n"),
    "own class attribute": ("", "Model.r", "Model.r = n"),
    "class with a handle": ("", "Model.r", "Model.r = n"),
    "bound built-in": ("D = {'r': 1}\nlook = D.get", "look('r')", "D['r'] = n"),
    "partial": ("D = {'r': 1}\nlook = functools.partial(dict.get, D)", "look('r')", "D['r'] = n"),
    "closure": ("f = (lambda r: lambda: r)(1)", "f()", "f.__closure__[0].cell_contents = n"),
    "default": ("D = {'r': 1}\ndef f(d=D): return d['r']", "f()", "D['r'] = n"),
    "function attribute": ("def f(): pass\nf.r = 1", "f.r", "f.r = n"),
    "enum member": ("class E(enum.Enum): A = 0\nE.A.r = 1", "E.A.r", "E.A.r = n"),
    "cached result": ("@functools.cache\ndef f(): return {'r': 1}\nf()", "f()['r']", "f()['r'] = n"),
    "singledispatch": (
        "@functools.singledispatch\ndef f(x): return 1",
        "f('')",
        "f('') != n and f.register(str, lambda x: n)",
    ),
    "ufunc": ("import numpy as np\nR = 1\nf = np.frompyfunc(lambda x: R, 1, 1)", "f(0)", "global R; R = n"),
    "frame cell": (
        "import pandas as pd\nR = 1\nF = pd.DataFrame({'f': [lambda: R]})",
        "F.f[0]()",
        "global R; R = n",
    ),
    "child task": ("R = 1\nf = tenure.remote(lambda: R)", "tenure.get(f.remote())", "global R; R = n"),
    "child actor": (
        "R = 1\n@tenure.remote(num_cpus=0)\nclass K:\n  def r(self): return R",
        "tenure.get(K.remote().r.remote())",
        "global R; R = n",
    ),
}

# What to make once, and the call.
INTERFACES = {
    "task": ("t = tenure.remote(read)", "get(t.remote())"),
    "generator": ("@tenure.remote\ndef t(): yield read()", "get(next(iter(t.remote())))"),
    "argument": ("", "get(use.remote(Model()))"),
    "put": ("h = tenure.put(Model())", "get(use.remote(h))"),
    "put, child": (
        "h = tenure.put(Model())\nt = tenure.remote(lambda hs: get(use.remote(hs[0])))",
        "get(t.remote([h]))",
    ),
    "map": ("t = tenure.remote(lambda _: read())", "get(t.map(range(4), chunksize=2))[3]"),
    "map item": ("", "get(use.map([Model() for _ in range(4)], chunksize=2))[3]"),
    "map fixed": (
        "t = tenure.remote(lambda _, m: m.read())",
        "get(t.map(range(4), m=Model(), chunksize=2))[3]",
    ),
    "reduce": ("b = tenure.remote(abs).map(range(2))\ndef t(a, b): return read()", "get(b.reduce(t))"),
    "per_worker value": ("h = tenure.per_worker(read)\nt = tenure.remote(lambda it: it)", "get(t.remote(h))"),
    "per_worker method": ("h = tenure.per_worker(Model)", "get(use.remote(h))"),
    "new actor": (
        "@tenure.remote(num_cpus=0)\nclass T:\n  def go(self): return read()",
        "get(T.remote().go.remote())",
    ),
    "new actor, put": (
        "h = tenure.put(Model())\n@tenure.remote(num_cpus=0)\nclass T:\n"
        "  def __init__(self, m): self.n = m.read()\n  def go(self): return self.n",
        "get(T.remote(h).go.remote())",
    ),
    "executor": ("p = tenure.Executor(2)", "p.submit(read).result()"),
    "executor map": ("p = tenure.Executor(2)", "list(p.map(Model.read, [Model() for _ in range(12)]))[-1]"),
    "joblib": ("import joblib", "joblib.Parallel(2, backend='tenure')([joblib.delayed(read)()])[0]"),
    "dask": ("import dask, tenure.dask", "dask.delayed(read)().compute(scheduler=tenure.dask.get)"),
}

PROGRAM = """
import enum, functools, json
import tenure
from tenure import get
tenure.init(num_cpus=1, object_store_memory=128 << 20)
{define}
def read(): return {read}
def change(n): {change}
class Model:
    r = 1
    {extra}
    def read(self): return {read}
use = tenure.remote(lambda model: model.read())
{make}
seen = []
for n in (1, 1, 1, 1, 2, 1, 3):
    change(n)
    assert read() == n
    try:
        seen.append((n, {call}))
    except (tenure.exceptions.StateError, tenure.exceptions.ActorDiedError) as error:
        assert "StateError" in type(error).__name__ + str(error)  # A constructor's error ends its actor.
        seen.append((n, "refused"))
print(json.dumps(seen))
"""


STORED = {"put", "put, child", "per_worker value", "per_worker method", "new actor, put"}
IN_A_CLASS = {"class attribute", "own class attribute", "class with a handle", "enum member"}


def may_refuse(place, interface):
    """docs/state.md says that these raise. Every other cell must have the right number."""
    return place == "cached result" or (place in IN_A_CLASS and interface in STORED)


@pytest.mark.parametrize("interface", INTERFACES)
@pytest.mark.parametrize("place", PLACES)
@pytest.mark.matrix
def test_a_call_has_the_number_of_its_time(script, place, interface):
    (define, read, change), (make, call) = PLACES[place], INTERFACES[interface]
    extra = "curve = tenure.put(0)" if place == "class with a handle" else ""
    source = PROGRAM.format(define=define, read=read, change=change, make=make, call=call, extra=extra)
    seen = json.loads(script(source).succeed(120).splitlines()[-1])
    assert seen[:4] == [[1, 1]] * 4
    assert all(it == number or (it == "refused" and may_refuse(place, interface)) for number, it in seen), (
        seen
    )
