"""Tasks that a used worker refuses: which are repeated, and which raise."""

import textwrap

import pytest

OPEN_CASES = {
    "test_a_refused_task_has_its_effect_once[a descriptor]": "eddy-3",
    "test_a_task_that_leaves_nothing_behind_may_set_a_variable_and_import[a child]": "eddy-6",
}
EXPECTED_ERRORS = {"test_a_task_that_leaves_nothing_behind_may_set_a_variable_and_import": "StateError"}

START = """
import contextlib, multiprocessing, os, queue, random, socket, sqlite3, tempfile, threading, time
import numpy, tenure
from tenure import get, remote
os.chdir(os.path.dirname(__file__))

def commit(statement="insert into rows values (1)"):
    with contextlib.closing(sqlite3.connect("book.db")) as book, book:
        return book.execute(statement).fetchall()

def append():
    with open("ledger", "a") as file:
        file.write("1")

commit("create table rows(number)")
open("ledger", "w").close()
tenure.init(num_cpus=1)
"""
MARKET = """
import functools
RATE = 1
@functools.cache
def curve(years): return RATE * years
"""


@pytest.fixture
def run(script, tmp_path):
    (tmp_path / "late.py").write_text("STEP = 1\n")
    (tmp_path / "market.py").write_text(MARKET)
    return lambda source: script(START + textwrap.dedent(source)).succeed().strip()


@pytest.mark.parametrize("mention", ["pass", "market.RATE"], ids=["trigger", "control"])
def test_a_refused_task_of_a_lone_script_inserts_its_row_once(run, mention):
    source = f"""
        import market
        SEEDED = random.Random(1)
        @remote
        def book(draws):
            {mention}
            commit()
            return draws and SEEDED.random()
        get(book.remote(False))
        with contextlib.suppress(tenure.exceptions.StateError):
            get(book.remote(True))
        print(len(commit("select * from rows")))
    """
    assert run(source) == "2"


@pytest.mark.parametrize(
    "effect",
    [
        pytest.param("line.sendall(b'1')", id="an open socket"),
        pytest.param("(child := fork.Process(target=append)).start(); child.join()", id="a forked process"),
        pytest.param("os.write(line.fileno(), b'1')", id="a descriptor"),
        pytest.param("append()", id="control"),
    ],
)
def test_a_refused_task_has_its_effect_once(run, effect):
    source = f"""
        SEEDED = random.Random(1)
        server = socket.create_server(("127.0.0.1", 0))
        @remote
        def book(line, draws):
            fork = multiprocessing.get_context("fork")
            {effect}
            return draws and SEEDED.random()
        line = tenure.per_worker(socket.create_connection, server.getsockname())
        get(book.remote(line, False))
        with contextlib.suppress(tenure.exceptions.StateError):
            get(book.remote(line, True))
        count = os.path.getsize("ledger")
        server.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while connection := server.accept()[0]:
                with contextlib.suppress(BlockingIOError):
                    count += len(connection.recv(100, socket.MSG_DONTWAIT))
        print(count)
    """
    assert run(source) == "2"


@pytest.mark.parametrize(
    "saving",
    [
        pytest.param("save_on_a_thread", id="a writer thread"),
        pytest.param("save_with_retries", id="a loop of retries"),
        pytest.param("append", id="control"),
    ],
)
def test_a_task_that_is_stopped_before_its_effect_ends(run, saving):
    source = f"""
        def save_on_a_thread():
            saved = queue.Queue()
            threading.Thread(target=lambda: saved.put(append())).start()
            saved.get()
        def save_with_retries():
            while True:
                try:
                    return append()
                except Exception:
                    time.sleep(0.1)
        @remote
        def simulate(seed):
            numpy.random.seed(seed)
            import late
            {saving}()
            return seed
        print([get(simulate.remote(it), timeout=20) for it in range(2)])
    """
    assert run(source) == "[0, 1]"


@pytest.mark.parametrize("saving", ["commit", "append"], ids=["trigger", "control"])
def test_an_earlier_tasks_commit_is_no_effect_of_a_later_task(run, saving):
    source = f"""
        import market
        @remote
        def price(number):
            if number == 30:
                market.RATE = 5
            value = market.curve(2)
            {saving}()
            return value
        print([get(price.remote(it)) for it in range(31)][-2:])
    """
    assert run(source) == "[2, 10]"


@pytest.mark.parametrize(
    "step",
    [
        pytest.param("tempfile.TemporaryFile().close()", id="a scratch file"),
        pytest.param("get(remote(abs).remote(seed))", id="a child"),
        pytest.param("pass", id="control"),
    ],
)
def test_a_seeded_task_that_leaves_nothing_behind_may_import_a_module(run, step):
    source = f"""
        @remote
        def simulate(seed):
            numpy.random.seed(seed)
            {step}
            import late
            return seed * late.STEP
        print([get(simulate.remote(it)) for it in range(4)])
    """
    assert run(source) == "[0, 1, 2, 3]"


@pytest.mark.parametrize("module", ["numpy.random", "random"])
def test_an_import_that_draws_has_its_own_tasks_seed(run, tmp_path, module):
    (tmp_path / "late.py").write_text(f"import {module}\nSHOCK = {module}.random()\n")
    source = f"""
        @remote
        def simulate(seed):
            {module}.seed(seed)
            import late
            {module}.seed(seed)
            return late.SHOCK == {module}.random()
        print(all(get(simulate.remote(it)) for it in range(3)))
    """
    assert run(source) == "True"


SHOCKED = """
def save_on_a_thread():
    saved = queue.Queue()
    threading.Thread(target=lambda: saved.put(append())).start()
    saved.get()

def retry(caught):
    while True:
        with contextlib.suppress(caught):
            return append()

@remote
def simulate(is_shocked):
    with contextlib.ExitStack() as stack:
        if is_shocked:
            os.environ["SHOCK"] = "up"
            {before}
        import late
        if is_shocked:
            {after}
        return late.STEP

get(simulate.remote(False))
"""


@pytest.mark.parametrize(
    ("before", "after", "outcome"),
    [
        ("pass", "save_on_a_thread()", "1"),
        ("pass", "retry(Exception)", "1"),
        ("stack.callback(append)", "open('out', 'w').close()", "1"),
        ("pass", "retry(BaseException)", "late"),
        (
            "go = threading.Event(); (saver := threading.Thread(target=lambda: go.wait() and append())).start()",
            "go.set(); saver.join()",
            "late",
        ),
    ],
    ids=["a new thread", "retries", "a clean-up", "retries of anything", "an earlier thread"],
)
def test_a_task_that_is_refused_at_an_import_ends_with_one_effect(run, before, after, outcome):
    ending = """
try:
    print(get(simulate.remote(True), timeout=60), open("ledger").read())
except tenure.exceptions.StateError as error:
    print(*error.variables, open("ledger").read())
"""
    assert run(SHOCKED.format(before=before, after=after) + ending) == f"{outcome} 1"


@pytest.mark.parametrize(
    "step",
    [
        pytest.param("tempfile.TemporaryFile().close()", id="a file with no name"),
        pytest.param("print(1, file=stack.enter_context(tempfile.NamedTemporaryFile('w')))", id="a file"),
        pytest.param(
            "open(stack.enter_context(tempfile.TemporaryDirectory()) + '/a', 'w').close()", id="a folder"
        ),
        pytest.param("import asyncio; asyncio.run(asyncio.to_thread(abs, 1))", id="an event loop"),
        pytest.param("get(remote(abs).remote(1))", id="a child"),
    ],
)
def test_a_task_that_leaves_nothing_behind_may_set_a_variable_and_import(run, step):
    ending = "print(get(simulate.remote(True)), open('ledger').read())"
    assert run(SHOCKED.format(before=step, after="append()") + ending) == "1 1"


@pytest.mark.parametrize(
    "effect",
    [
        pytest.param("os.close(tempfile.mkstemp(dir=folder)[0])", id="a temporary file that stays"),
        pytest.param(
            "os.rename(path := tempfile.mkdtemp(dir=folder), path + '.done')", id="one that is moved"
        ),
        pytest.param("open(f'{folder}/{time.time()}', 'w').close()", id="a plain file"),
        pytest.param(
            "(child := multiprocessing.get_context('spawn').Process(target=os.mkdir, "
            "args=[f'{folder}/{time.time()}'])).start(); child.join()",
            id="a spawned process",
        ),
    ],
)
def test_a_refused_task_leaves_one_file_in_shared_memory(run, effect):
    source = f"""
        SEEDED = random.Random(1)
        @remote
        def book(folder, draws):
            {effect}
            return draws and SEEDED.random()
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            get(remote(abs).remote(1))
            with contextlib.suppress(tenure.exceptions.StateError):
                get(book.remote(folder, True))
            print(len(os.listdir(folder)))
    """
    assert run(source) == "1"


def test_an_earlier_items_commit_is_no_effect_of_a_later_item(run):
    source = """
        import market
        @remote
        def price(number):
            value = market.curve(2)
            if number == 30:
                market.RATE = 5
                return market.curve(2)
            commit()
            return value
        print(get(price.map(range(31), chunksize=31))[-3:-1], len(commit("select * from rows")))
    """
    assert run(source) == "[2, 2] 30"


def test_a_task_that_changes_the_scripts_global_may_write_and_then_import(run):
    source = """
        SEEN = []
        @remote
        def simulate(number):
            SEEN.append(number)
            append()
            import late
            return late.STEP
        print([get(simulate.remote(it)) for it in range(3)], open("ledger").read())
    """
    assert run(source) == "[1, 1, 1] 111"
