"""After many calls with the same state, the check is one native call. It still sees every change at once."""

import pytest

from tenure import _native
from tenure._inspection.digests import footprints

pytestmark = pytest.mark.by_version


WAYS = {
    "the kernel lists written pages": "1",
    "a keeper shares the pages": "fork",
    "every page is read": "never",
}


@pytest.fixture(params=WAYS)
def watches_pages(request, monkeypatch):
    monkeypatch.setenv("TENURE_WATCH_PAGES", setting := WAYS[request.param])
    if setting != "never" and not _native.Parts.can_watch_pages():
        pytest.skip("this kernel does not list written pages")
    return setting != "never"


DATA = """
import collections, dataclasses
import numpy as np
@dataclasses.dataclass
class Bond:
    coupon: int
    fee = 0
BONDS, TABLE, NAMES = [Bond(n) for n in range(3000)], np.zeros(300_000), {str(n) for n in range(300)}
CELLS, QUEUE = np.array([1.5, "a"], object), collections.deque([0])
"""

CHANGES_OF_DATA = [
    ("@BONDS[1500].coupon", "@BONDS[1500].coupon += 1"),
    ("len(@BONDS)", "@BONDS.extend(@Bond(0) for _ in range(3000))"),
    ("@BONDS[0].fee", "@Bond.fee = 1"),
    ("@TABLE.sum()", "@TABLE[200_000] = 1"),
    ("@TABLE.sum()", "io.FileIO('/dev/zero').readinto(@TABLE[200_000:200_001])"),
    (
        "@TABLE.sum()",
        "thread = threading.Thread(target=@TABLE.fill, args=[2]); thread.start(); thread.join()",
    ),
    ("'5' in @NAMES", "@NAMES.remove('5'); @NAMES.add('five')"),
    ("@CELLS[0]", "@CELLS[0] = None; @CELLS[0] = float('2.5')"),
    ("@QUEUE[0]", "@QUEUE[0] = 1"),
]

FRAME = """
import pandas as pd
FRAME = pd.DataFrame({"pv": np.zeros(5000), "book": "a", "kind": pd.Categorical(["x", "y"] * 2500)})
"""

CHANGES_OF_A_FRAME = [
    ("@FRAME.pv.sum()", "@FRAME.loc[4000, 'pv'] = 1"),
    ("@FRAME.book[7]", "@FRAME.loc[7, 'book'] = 'b'"),
    ("@FRAME.kind[0]", "@FRAME.loc[0, 'kind'] = 'y'"),
    ("@FRAME.shape", "@FRAME['new'] = 1"),
    ("@FRAME.index.name", "@FRAME.index.name = 'row'"),
    ("@FRAME.attrs.get('day')", "@FRAME.attrs['day'] = 1"),
    ("@FRAME.flags.allows_duplicate_labels", "@FRAME.flags.allows_duplicate_labels = False"),
]

CHANGES_OF_SURROUNDINGS = [
    ("os.environ.get('SHOCK')", "os.environ['SHOCK'] = '1'"),
    ("os.getcwd()", "os.mkdir(__file__ + '.inner'); os.chdir(__file__ + '.inner')"),
    ("sys.argv[1:]", "sys.argv.append('--fast')"),
    ("decimal.getcontext().prec", "decimal.getcontext().prec = 5"),
    ("decimal.getcontext().prec", "decimal.setcontext(decimal.Context(prec=7))"),
    ("decimal.getcontext().traps[decimal.Inexact]", "decimal.getcontext().traps[decimal.Inexact] = True"),
    ("np.geterr()['under']", "np.seterr(under='warn')"),
    ("any(it[0] == 'error' for it in warnings.filters)", "warnings.simplefilter('error', BytesWarning)"),
]

PROGRAM = """
import decimal, io, os, sys, threading, warnings
import numpy as np
import tenure
{start}
tenure.init(num_cpus=1)
for expression, change in {changes!r}:
    read = eval("lambda: " + expression)
    task, before = tenure.remote(read), read()
    for _ in range(100):
        assert tenure.get([task.remote() for _ in range(10)]) == [before] * 10
        if task._function.sending.signs is not None and task._function.sending.signs.hold():
            break
    else:
        raise AssertionError("the check has not become quick")
    exec(change)
    handle = task.remote()
    assert before != read() == tenure.get(handle), change
"""

WRITER = """
import os, sys
memory = os.open(f"/proc/{sys.argv[1]}/mem", os.O_WRONLY)
for address in sys.stdin:
    os.pwrite(memory, bytes(8), int(address))
    os.write(1, b".")
"""


def run(script, start, changes, prefix=""):
    changes = [[it.replace("@", prefix) for it in each] for each in changes]
    script(PROGRAM.format(start=start, changes=changes)).succeed(within_s=110)


@pytest.fixture(params=["objects and arrays", "a frame"])
def data(request):
    if request.param == "a frame":
        pytest.importorskip("pandas")
        return "import numpy as np" + FRAME, CHANGES_OF_A_FRAME
    return DATA, CHANGES_OF_DATA


def test_the_next_call_has_a_change_to_the_scripts_globals(script, watches_pages, data):
    run(script, *data)


def test_the_next_call_has_a_change_to_a_module(script, tmp_path, watches_pages, data):
    (tmp_path / "market.py").write_text(data[0])
    run(script, "import market\ntenure.send('market')", data[1], "market.")


def test_the_check_sees_another_process_write_though_this_one_takes_no_page_fault(script, watches_pages):
    script(f"""
        import ctypes, os, subprocess, sys
        import numpy as np
        import tenure

        WRITER = {WRITER!r}
        TABLE = np.ones(1_000_000)
        ctypes.CDLL(None).prctl(0x59616D61, ctypes.c_ulong(-1), 0, 0, 0)  # PR_SET_PTRACER lets the child write.
        command = [sys.executable, "-c", WRITER, str(os.getpid())]
        writer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        tenure.init(num_cpus=1)
        task = tenure.remote(lambda at: TABLE[at])
        for at in range(100_000, 600_000, 100_000):
            while not ((sending := task._function.sending) and sending.signs and sending.signs.hold()):
                tenure.get([task.remote(0) for _ in range(10)])
            line, hold = b"%d\\n" % TABLE[at:].ctypes.data, sending.signs.hold
            hold()
            writer.stdin.write(line)
            assert writer.stdout.read(1) and not hold()
            assert tenure.get(task.remote(at)) == TABLE[at] == 0
    """).succeed(within_s=110)


def test_the_next_call_has_a_change_to_its_surroundings(script):
    run(script, "", CHANGES_OF_SURROUNDINGS)


def test_the_next_call_has_a_change_to_a_librarys_options(script):
    pytest.importorskip("pandas"), pytest.importorskip("sklearn")
    changes = [
        ("pandas.options.display.precision", "pandas.set_option('display.precision', 2)"),
        ("sklearn.get_config()['assume_finite']", "sklearn.set_config(assume_finite=True)"),
    ]
    run(script, "import pandas, sklearn", changes)


RANDOM_CHANGES = """
import gc, os, random
import numpy as np
from tenure._native import Parts, Signs

rows, table = [[0] for _ in range(20_000)], np.zeros(1 << 19)
def watch():
    parts, signs = Parts(tuple(rows)), Signs()
    parts.add_array(0, table)
    signs.add_parts(parts)
    assert signs.hold() and signs.hold() and parts.watches_pages() == {watches_pages}
    return signs

watches, draw = [watch(), watch(), watch()], random.Random(0).randrange
for step in range(3000):
    holder = rows[draw(len(rows))] if draw(2) else table
    # Some are asked so rarely that the pages have been protected again several times meanwhile.
    asked = [it for it, period in zip(watches, (1, 30, 900)) if step % period == 0]
    holder[at := draw(len(holder))] = 1
    assert not any(it.hold() or it.hold() for it in asked), step
    holder[at] = 0
    assert all(it.hold() for it in asked), step
    if step % 200 == 0:
        gc.collect()
        watches[0] = watch()
if (child := os.fork()) == 0:
    table[1000] = 1
    os._exit(watches[0].hold())
assert os.waitpid(child, 0)[1] == 0 and watches[0].hold()
table[1000] = 1
others = [watch() for _ in range(3)]
assert not watches[0].hold()
others = [watch() for _ in range(9)]
assert not watches[1].hold()
os.closerange(3, 100)
table[5000] = 1
assert not others[0].hold()
"""


def test_watches_that_share_pages_each_see_every_change(script, watches_pages):
    script(RANDOM_CHANGES.format(watches_pages=watches_pages)).succeed(within_s=110)


def test_no_page_is_watched_once_mpi_is_loaded(script, watches_pages):
    script("""
        import mmap, pathlib
        from tenure._native import Parts
        (library := pathlib.Path(__file__).with_name("libmpi.so")).write_text("code")
        mapped, parts = mmap.mmap((file := library.open()).fileno(), 0, prot=mmap.PROT_READ), Parts(([0] * 9999,))
        assert not any(parts.have_changed() for _ in range(3)) and not parts.watches_pages()
        """).succeed()


def test_a_write_to_shared_memory_by_another_process_is_seen(script, watches_pages):
    script("""
        import mmap, os
        import numpy as np
        from tenure._native import Parts
        table, parts = np.frombuffer(mmap.mmap(-1, 1 << 20)), Parts(())
        parts.add_array(0, table)
        assert not any(parts.have_changed() for _ in range(3))
        if (child := os.fork()) == 0:
            table[50_000] = 1
            os._exit(0)
        os.waitpid(child, 0)
        assert parts.have_changed()
        """).succeed()


def test_a_large_packages_digests_do_not_go_with_each_function_and_are_still_compared(script, tmp_path):
    (tmp_path / "rates.py").write_text("\n".join(f"R{n} = [{n}]" for n in range(3000)))
    script("""
        import pickle, rates, tenure
        from tenure import _state
        tenure.init(num_cpus=2)
        read = tenure.remote(lambda: rates.R7[0])
        assert tenure.get([read.remote(), tenure.remote(lambda: tenure.get(read.remote())).remote()]) == [7, 7]
        rates.R7 = [8]
        assert tenure.get(read.remote()) == 8 and len(pickle.dumps(_state.current())) < 2000
        rates.R9.append(0)
        del vars(rates)["R10"]
        try:
            tenure.get(read.remote())
        except tenure.exceptions.StateError as error:
            assert error.variables == ["rates.R10", "rates.R9"]
        else:
            raise AssertionError("the worker has missed a difference")
        """).succeed()


def test_a_worker_that_has_run_many_like_tasks_still_compares_a_late_import_and_a_cache(script, tmp_path):
    (tmp_path / "late.py").write_text("RATES = [1]")
    (tmp_path / "model.py").write_text(
        "import functools\n@functools.cache\ndef settings(): return {'paths': 1}\n"
        "def run(what): return __import__(what).RATES if what == 'late' else what and settings()"
    )
    script("""
        import late, model, tenure
        tenure.init(num_cpus=1)
        late.RATES[0], model.settings()["paths"], run = 2, 2, tenure.remote(model.run)
        for what, variable in ("late", "late.RATES"), ("cache", "model.settings"):
            assert tenure.get([run.remote(None) for _ in range(50)]) == [None] * 50
            try:
                tenure.get(run.remote(what))
            except tenure.exceptions.StateError as error:
                assert error.variables == [variable]
            else:
                raise AssertionError(what)
        """).succeed()


NATIVE_STATES = {
    **{
        name: (
            f"np.random.Generator(np.random.{name}(1))",
            "it.random(); it.integers(9, dtype='u4'); it.spawn(1)",
        )
        for name in ("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64")
    },
    "RandomState": ("np.random.RandomState(1)", "it.normal(); it.normal(); it.seed(2)"),
    "Random": ("random.Random(1)", "it.gauss(); it.gauss(); it.seed(2)"),
    "count": ("itertools.count(0.5)", "next(it), next(it), next(it); next(it)"),
    "Context": ("decimal.Context()", "it.prec = 5; it.traps[decimal.Inexact] = True"),
    "a series of dates": (
        "pandas.Series(1.0, pandas.date_range('2030', periods=5, freq='B'))",
        "it.iloc[2] = 2; it.name = 'pv'; it.index.freq = None",
    ),
}


@pytest.mark.parametrize(("source", "changes"), NATIVE_STATES.values(), ids=NATIVE_STATES)
def test_a_footprint_shows_each_change_to(source, changes):
    names = {
        it: pytest.importorskip(it) for it in ("decimal", "itertools", "pandas", "random") if it in source
    }
    names["np"] = pytest.importorskip("numpy")
    names["it"] = eval(source, names)
    for change in changes.split("; "):
        assert footprints.add(parts := _native.Parts(()), 0, names["it"])
        assert not parts.have_changed() and not parts.have_changed()
        exec(change, names)
        assert parts.have_changed(), change
