"""Small programs that each keep a setting in another kind of object, or reach it by another route.

As tasks and in an Executor, each gives what it gives in one process, or it raises.
"""

import os
import secrets
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

# fmt: off
H = {  # holder: (set-up, change to v, read)
"dict": ("X = {'r': 0}", "X['r'] = v", "X['r']"),
"dict subclass attr": ("class B(dict): pass\nX = B(); X.r = 0", "X.r = v", "X.r"),
"list subclass attr": ("class B(list): pass\nX = B(); X.r = 0", "X.r = v", "X.r"),
"tuple subclass attr": ("class B(tuple): pass\nX = B(); X.r = 0", "X.r = v", "X.r"),
"float subclass attr": ("class B(float): pass\nX = B(1); X.r = 0", "X.r = v", "X.r"),
"OrderedDict attr": ("import collections\nX = collections.OrderedDict(); X.r = 0", "X.r = v", "X.r"),
"dok_matrix": ("import scipy.sparse as s\nX = s.dok_matrix((2, 2))", "X[0, 1] = v", "float(X[0, 1])"),
"csr": ("import scipy.sparse as s\nX = s.csr_matrix([[5., 0]])", "X.data[0] = v", "float(X[0, 0])"),
"UserDict": ("import collections\nX = collections.UserDict(r=0)", "X['r'] = v", "X['r']"),
"ChainMap": ("import collections\nX = collections.ChainMap({}, {'r': 0})", "X['r'] = v", "X['r']"),
"default_factory": ("import collections, itertools\nX = collections.defaultdict(int)", "X.default_factory = {1: float, 2: str}[v]", "repr(X.default_factory())"),
"closure": ("def mk():\n r = 0\n def put(v):\n  nonlocal r; r = v\n return put, lambda: r\nPUT, GET = mk()", "PUT(v)", "GET()"),
"closure dict": ("def mk():\n d = {'r': 0}\n return lambda: d\nGET = mk()", "GET()['r'] = v", "GET()['r']"),
"mutable default": ("def cfg(d={'r': 0}): return d", "cfg()['r'] = v", "cfg()['r']"),
"function attr": ("def f(): pass\nf.r = 0", "f.r = v", "f.r"),
"enum member": ("import enum\nclass E(enum.Enum):\n A = 1\nE.A.r = 0", "E.A.r = v", "E.A.r"),
"metaclass singleton": ("class M(type):\n i = {}\n def __call__(c):\n  if c not in M.i: M.i[c] = super().__call__()\n  return M.i[c]\nclass S(metaclass=M):\n r = 0", "S().r = v", "S().r"),
"class attr": ("class C:\n r = 0", "C.r = v", "C.r"),
"private class attr": ("class C:\n __r = 0\n @classmethod\n def put(c, v): c.__r = v\n @classmethod\n def get(c): return c.__r", "C.put(v)", "C.get()"),
"sunder class attr": ("class C:\n _r_ = 0", "C._r_ = v", "C._r_"),
"dunder global": ("__settings = {'r': 0}", "__settings['r'] = v", "__settings['r']"),
"class in a dict": ("X = {'c': type('C', (), {'r': 0})}", "X['c'].r = v", "X['c'].r"),
"descriptor": ("class D:\n v = 0\n def __get__(s, o, t): return s.v\n def __set__(s, o, v): s.v = v\nclass C:\n r = D()\nX = C()", "X.r = v", "X.r"),
"ConfigParser": ("import configparser\nX = configparser.ConfigParser(); X['a'] = {'r': '0'}", "X['a']['r'] = str(v)", "X['a']['r']"),
"bytearray": ("X = bytearray(1)", "X[0] = v", "X[0]"),
"array": ("import array\nX = array.array('d', [0])", "X[0] = v", "X[0]"),
"polars": ("import polars as pl\nX = pl.DataFrame({'a': [0]})", "X[0, 'a'] = v", "X[0, 'a']"),
"pandas": ("import pandas as pd\nX = pd.DataFrame({'a': [0]})", "X.loc[0, 'a'] = v", "int(X.loc[0, 'a'])"),
"frame of dicts": ("import pandas as pd\nX = pd.DataFrame({'a': [{'r': 0}]})", "X.a[0]['r'] = v", "X.a[0]['r']"),
"masked": ("import numpy as np\nX = np.ma.array([1, 2, 4])", "X[v] = np.ma.masked", "int(X.sum())"),
"array view": ("import numpy as np\nX = np.zeros(4); Y = X[2:]", "X[3] = v", "float(Y[1])"),
"strided array": ("import numpy as np\nX = np.frombuffer(bytearray(64))[::2]", "X[1] = v", "float(X[1])"),
"end of 80 MB": ("import numpy as np\nX = np.zeros(10_000_000)", "X[-1] = v", "float(X[-1])"),
"last of 100k objects": ("class T:\n def __init__(s): s.r = 0\nX = [T() for _ in range(100_000)]", "X[-1].r = v", "X[-1].r"),
"StringIO": ("import io\nX = io.StringIO()", "X.write(str(v))", "X.getvalue()"),
"SortedDict": ("from sortedcontainers import SortedDict\nX = SortedDict(r=0)", "X['r'] = v", "list(X.items())"),
"SortedList": ("from sortedcontainers import SortedList\nX = SortedList()", "X.add(v)", "list(X)"),
"attrs": ("import attrs\n@attrs.define\nclass C:\n r: int = 0\nX = C()", "X.r = v", "X.r"),
"library object": ("import textwrap\nX = textwrap.TextWrapper(width=9)", "X.width = v", "X.width"),
"Template": ("import string\nX = string.Template('0')", "X.template = str(v)", "X.substitute()"),
"cached result": ("import functools\n@functools.cache\ndef cfg(): return {'r': 0}", "cfg()['r'] = v", "cfg()['r']"),
"lock, made at import": ("import threading\nclass C:\n def __init__(s): s.l, s.r = threading.Lock(), 0\nX = C()", "X.r = v", "X.r"),
"lock, list": ("import threading\nX = [threading.Lock(), 0]", "X[1] = v", "X[1]"),
"lock, slots": ("import threading\nclass C:\n __slots__ = 'l', 'r'\nX = C(); X.l, X.r = threading.Lock(), 0", "X.r = v", "X.r"),
"lock, made on first use": ("import threading\nclass C:\n def __init__(s): s.l, s.r = threading.Lock(), 0\nX = None\ndef x():\n global X\n if X is None: X = C()\n return X", "x().r = v", "x().r"),
"WeakValueDictionary": ("import weakref\nclass C:\n def __init__(s, r): s.r = r\nK = [C(0), C(1), C(2)]\nX = weakref.WeakValueDictionary(a=K[0])", "X['a'] = K[v]", "(len(K), X['a'].r)"),
"partial keywords": ("import functools\nX = functools.partial(dict, r=0)", "X.keywords['r'] = v", "X()"),
"getstate drops cache": ("class C:\n r = 0\n def __getstate__(s): return {}\nX = C()", "X.r = v", "X.r"),
"exception attr": ("X = ValueError(); X.r = 0", "X.r = v", "X.r"),
"method patched": ("class C:\n def r(s): return 0\nX = C()", "C.r = lambda s: v", "X.r()"),
"operator patched": ("class C:\n def __call__(s): return 0\nX = C()", "C.__call__ = lambda s: v", "X()"),
"Queue": ("import queue\nX = queue.Queue()", "X.put(v)", "X.qsize()"),
"threading.local": ("import threading\nX = threading.local(); X.r = 0", "X.r = v", "X.r"),
"ContextVar": ("import contextvars\nX = contextvars.ContextVar('r', default=0)", "X.set(v)", "X.get()"),
"sqlite in memory": ("import sqlite3\nX = sqlite3.connect(':memory:'); X.execute('create table t(r)')", "X.execute('insert into t values(?)', (v,))", "X.execute('select count(*) from t').fetchone()"),
}
CFG = "RATE = 0\n"
BOND = "import cfg\nclass Bond:\n def price(s): return cfg.RATE\n"
R = {  # route from the task to cfg.RATE: (module m, script's read(arg), arg)
"object array": (BOND + "import numpy as np\nB = np.array([Bond()])", "m.B[0].price()", 0),
"frame column": (BOND + "import pandas as pd\nB = pd.DataFrame({'t': [Bond()]})", "m.B.t[0].price()", 0),
"2,000 records": (BOND + "B = [{'t': Bond()} for _ in range(2000)]", "m.B[-1]['t'].price()", 0),
"2,000 callbacks": ("import cfg\nB = {i: (lambda: cfg.RATE) for i in range(2000)}", "m.B[5]()", 0),
"format string": ("import cfg\ndef f(): return '{0.RATE}'.format(cfg)", "m.f()", 0),
"attrgetter": ("import cfg, operator\ndef f(n): return operator.attrgetter(n)(cfg)", "m.f(a)", "RATE"),
"helper getattr": ("import cfg\ndef look(o, n): return getattr(o, n)\ndef f(n): return look(cfg, n)", "m.f(a)", "RATE"),
"inspect.getmembers": ("import cfg, inspect\ndef f(): return [v for k, v in inspect.getmembers(cfg) if k.isupper()]", "m.f()", 0),
"module __getattr__": ("import cfg\ndef __getattr__(n):\n if n == 'live': return cfg.RATE\n raise AttributeError(n)", "m.live", 0),
"pandas accessor": ("import cfg, pandas as pd\n@pd.api.extensions.register_series_accessor('risk')\nclass A:\n def __init__(s, o): pass\n def rate(s): return cfg.RATE\ndef f(): return pd.Series([1]).risk.rate()", "m.f()", 0),
"metaclass property": ("import cfg\nclass M(type):\n rate = property(lambda c: cfg.RATE)\nclass C(metaclass=M): pass", "m.C.rate", 0),
"weakref": (BOND + "import weakref\n_k = Bond(); W = weakref.ref(_k)", "m.W().price()", 0),
"import by name": (BOND, "__import__('importlib').import_module(a).Bond().price()", "m"),
"eval of an argument": ("import cfg\ndef f(t): return eval(t)", "m.f(a)", "cfg.RATE"),
"np.vectorize": ("import cfg, numpy as np\nf = np.frompyfunc(lambda x: cfg.RATE, 1, 1)", "m.f(1)", 0),
"singledispatch": ("import cfg, functools\n@functools.singledispatch\ndef f(x): return -1\n@f.register\ndef _(x: int): return cfg.RATE", "m.f(1)", 0),
}
U = {  # ordinary first-use idioms: the driver calls f, and then a task does
"connection": "import sqlite3\nC = None\ndef f():\n global C\n if C is None: C = sqlite3.connect(':memory:')\n return C.execute('select 1').fetchone()",
"client object": "import sqlite3\nclass Db:\n def __init__(s): s.c = sqlite3.connect(':memory:')\nD = None\ndef f():\n global D\n if D is None: D = Db()\n return D.c.execute('select 1').fetchone()",
"connection attr": "import sqlite3\nclass Db:\n c = None\n def get(s):\n  if s.c is None: s.c = sqlite3.connect(':memory:')\n  return s.c\nD = Db()\ndef f(): return D.get().execute('select 1').fetchone()",
"cached_property": "import sqlite3, functools\nclass Db:\n @functools.cached_property\n def c(s): return sqlite3.connect(':memory:')\nD = Db()\ndef f(): return D.c.execute('select 1').fetchone()",
"dict of connections": "import sqlite3\nC = {}\ndef f():\n if 'a' not in C: C['a'] = sqlite3.connect(':memory:')\n return C['a'].execute('select 1').fetchone()",
"cached connection": "import sqlite3, functools\n@functools.cache\ndef c(): return sqlite3.connect(':memory:')\ndef f(): return c().execute('select 1').fetchone()",
"thread pool": "import concurrent.futures as cf\nP = cf.ThreadPoolExecutor(1)\ndef f(): return P.submit(int, 1).result(5)",
"memo": "M = {}\ndef f():\n if 1 not in M: M[1] = 2\n return M[1]",
"set-up, global flag": "import mimetypes\nD = False\ndef f():\n global D\n if not D: mimetypes.add_type('a/b', '.crv'); D = True\n return mimetypes.guess_type('a.crv')[0]",
"set-up, dict flag": "import mimetypes\nD = {}\ndef f():\n if not D: mimetypes.add_type('a/b', '.crv'); D['x'] = True\n return mimetypes.guess_type('a.crv')[0]",
"set-up, once decorator": "import mimetypes\ndef once(g):\n done = False\n def w():\n  nonlocal done\n  if not done: g(); done = True\n return w\n@once\ndef up(): mimetypes.add_type('a/b', '.crv')\ndef f(): up(); return mimetypes.guess_type('a.crv')[0]",
"set-up, cached": "import mimetypes, functools\n@functools.cache\ndef up(): mimetypes.add_type('a/b', '.crv')\ndef f(): up(); return mimetypes.guess_type('a.crv')[0]",
"set-up, singleton": "import mimetypes\nclass M(type):\n i = {}\n def __call__(c):\n  if c not in M.i: M.i[c] = super().__call__()\n  return M.i[c]\nclass S(metaclass=M):\n def __init__(s): mimetypes.add_type('a/b', '.crv')\ndef f(): S(); return mimetypes.guess_type('a.crv')[0]",
}
D = "class D:\n def __init__(s, n): s.n, s.r = n, 0\n"
L = {  # links and orders that a patch must keep: (module m, the script's change, read)
"list in the order of a set of strings": (D + "X = [D(n) for n in set('abcdefghijk')]", "next(d for d in m.X if d.n == 'c').r = 5", "sorted((d.n, d.r) for d in X)"),
"list shuffled at import": (D + "import random\nX = [D(n) for n in 'abcdefghijk']; random.shuffle(X)", "next(d for d in m.X if d.n == 'c').r = 5", "sorted((d.n, d.r) for d in X)"),
"dates as keys, shuffled": (D + "import random, datetime as t\nX = {t.date(2020, 1, n): D(n) for n in random.sample(range(1, 12), 11)}", "m.X[m.t.date(2020, 1, 3)].r = 5", "sorted((d.n, d.r) for d in X.values())"),
"set of objects": (D + "X = {D(n) for n in 'abc'}", "next(d for d in m.X if d.n == 'c').r = 5", "sorted((d.n, d.r) for d in X)"),
"alias of the decimal context": ("import decimal\nX = decimal.getcontext()", "m.X.prec = 5", "[X is decimal.getcontext(), X.prec]"),
"alias of a library's dict": ("import mimetypes\nmimetypes.init(); X = mimetypes.types_map", "m.X['.crv'] = 'a/b'", "mimetypes.guess_type('a.crv')[0]"),
"frame over an array": ("import numpy as np, pandas as pd\nA = np.zeros((1, 1)); X = pd.DataFrame(A, copy=False)", "m.A[0] = 1", "(A.fill(2), float(X.iloc[0, 0]))"),
"ChainMap over a dict": ("import collections\nA = {'r': 0}; X = collections.ChainMap({}, A)", "m.A['r'] = 1", "(A.update(r=2), X['r'])"),
"bound method of a library's object": ("import io\nS = io.StringIO(); X = S.getvalue", "m.S.write('a')", "[S.getvalue(), X()]"),
"bound method of a dict": ("S = {}; X = S.get", "m.S['a'] = 1", "X('a')"),
"counter of itertools": ("import itertools\nX = itertools.count()", "next(m.X)", "next(X)"),
"path in a changed dict": ("import os\nX = {'pid': os.getpid(), 'r': 0}", "m.X['r'] = 1", "[X['pid'] == os.getpid(), X['r']]"),
"new object in two modules": ("import cfg\nX = None", "m.X = m.cfg.RATE = {'r': 1}", "X is cfg.RATE"),
"cache keyed by id": (D + "A = D(1); X = {}", "m.X[id(m.A)] = 1", "X.get(id(A))"),
"cached value of an old rate": ("import cfg, functools\n@functools.cache\ndef f(): return cfg.RATE", "m.f(); m.cfg.RATE = 1", "f()"),
"class of an object changed": ("class A:\n r = 0\nclass B:\n r = 1\nX = A()", "m.X.__class__ = m.B", "X.r"),
"new connection under a new key": ("import sqlite3\nX = {}", "m.X['a'] = m.sqlite3.connect(':memory:')", "list(X)"),
"import read a file since rewritten": (D + "import os\nF = os.environ['HOME'] + '/names'\nos.path.exists(F) or open(F, 'w').write('abc')\nX = [D(n) for n in open(F).read()]", "open(m.F, 'w').write('cba'); m.X[0].r = 5", "[(d.n, d.r) for d in X]"),
}
WAYS = {
"one": "def call(f, a): return f(a)",
"task": "import tenure\ntenure.init(num_cpus=1, object_store_memory=512<<20)\n_r = {}\ndef call(f, a): return tenure.get(_r.setdefault(f, tenure.remote(f)).remote(a), timeout=40)",
"pool": "import tenure\ntenure.init(num_cpus=1, object_store_memory=512<<20)\ndef call(f, a):\n with tenure.Executor(2) as p: return p.submit(f, a).result(40)",
}
def programs():
    for n, (setup, change, read) in H.items():
        body = f"{setup}\ndef change(v):\n {change}\ndef read(a): return {read}\n"
        loop = "out = [call(read, 0)]\nfor v in (1, 2):\n change(v); out.append(call(read, 0))"
        yield f"module/{n}", {"m": body}, "from m import change, read\n" + loop
        yield f"script/{n}", {}, body + loop
    for n, (m, read, a) in R.items():
        yield f"route/{n}", {"m": m, "cfg": CFG}, f"import m, cfg\ndef read(a): return {read}\nout = []\nfor cfg.RATE in (1, 2): out.append(call(read, {a!r}))"
    for n, m in U.items():
        yield f"firstuse/{n}", {"m": m}, "import m\nout = [m.f(), call(lambda a: m.f(), 0)]"
    for n, (m, change, read) in L.items():
        yield f"links/{n}", {"m": f"{m}\ndef read(a): return {read}", "cfg": "RATE = 0"}, f"import m\n{change}\nout = call(m.read, 0)"
# fmt: on


def run(way, modules, script):
    """What the program prints, or else the end of its error."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        for name, source in modules.items():
            Path(folder, f"{name}.py").write_text(source + "\n")
        Path(folder, "job.py").write_text(
            f"{WAYS[way]}\n{script}\nprint('OUT', __import__('json').dumps(out))\n"
        )
        own = {
            "HOME": folder,
            "TMPDIR": folder,
            "TENURE_TOKEN": secrets.token_hex(32),
            "OPENBLAS_NUM_THREADS": "1",
        }
        job = subprocess.Popen(
            [sys.executable, "job.py"], cwd=folder, env=os.environ | own, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True,
        )  # fmt: skip
        try:
            output, _ = job.communicate(timeout=90)
        except subprocess.TimeoutExpired:
            os.killpg(job.pid, signal.SIGKILL)
            raise
    return next((line for line in output.splitlines() if line.startswith("OUT")), output[-4000:])


@pytest.mark.parametrize(("name", "modules", "script"), programs(), ids=[it[0] for it in programs()])
@pytest.mark.matrix
def test_a_program_is_never_silently_wrong(name, modules, script):
    expected = run("one", modules, script)
    assert expected.startswith("OUT"), expected
    for way in ("task", "pool"):
        answer = run(way, modules, script)
        if (way, name) in LIMITS:
            assert answer == LIMITS[way, name]
        elif name.startswith("route/") or answer.startswith("OUT"):
            assert answer == expected, way
        else:  # A global of the script that cannot be pickled stops the call in the driver.
            assert "StateError" in answer or (name.startswith("script/") and "pickle" in answer), answer


# A copy of a script's global lacks what its class's own `__getstate__` drops.
LIMITS = {(way, "script/getstate drops cache"): "OUT [0, 0, 0]" for way in ("task", "pool")}
