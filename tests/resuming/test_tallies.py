"""Lists, sets and numbers to which calls only add have the additions of the saved names too."""

import textwrap

import pytest

pytestmark = pytest.mark.by_version

# Each has a set-up, what a call adds, and what the script makes of that.
TALLIES = {
    "count": ("x = 0", "x += 1", "x"),
    "sum": ("x = 0.1", "x += ord(name) / 7", "x"),
    "product": ("x = 1", "x *= 3", "x"),
    "set": ("x = {'a'}", "x.add(name)", "sorted(x)"),
    "rows": ("x = []", "x.append({'name': name})", "str(x)"),
    "handles": ("x = []", "x.append((name, result))", "tenure.get([it for _, it in x])"),
    "other_name": ("y = x = []", "x.append(name)", "len(y)"),
    "part_of_another": ("y = {'a': []}; x = y['a']", "x.append(name)", "len(y['a'])"),
    "through_a_function": ("x = []\ndef size(): return len(x)", "x.extend(name)", "size()"),
    "by_its_name": ("x = 0", "x += 1", "globals()['x']"),
    "trades": ("x, y = [], [{}, {}]", "x.append(y[ord(name) % 2])", "[it is y[0] for it in x]"),
}


def write(night, set_up, addition, end):
    night.write(f"""
{set_up}
def stage(name):
    global x
    result = square.remote(ord(name))
{textwrap.indent(addition, "    ")}
    return result
init()
tenure.get([tenure.checkpoint(it, stage, it) for it in env("NAMES")])
if env("NAMES")[2:]:
    {end}
""")


@pytest.mark.parametrize("case", TALLIES)
def test_what_a_script_makes_of_a_tally_is_as_in_an_unbroken_run(night, trace, case):
    set_up, addition, total = TALLIES[case]
    write(night, set_up, addition, f"print(tenure.get(tenure.checkpoint('end', tenure.put, {total})))")
    unbroken = night.start(NAMES="abcd", RUN=f"{night.address}-unbroken")
    night.succeed(NAMES="ab")
    assert (unbroken.succeed().strip(), 8) == (night.succeed(NAMES="abcd"), trace.count("square"))


@pytest.mark.parametrize(
    ("set_up", "addition", "expected"),
    [("x = []", "x.append(ord(name))", "x = sum(x)"), ("x = 0", "x += ord(name)", "pass")],
    ids=["list", "number"],
)
def test_additions_cost_no_saved_name_in_another_order(night, trace, set_up, addition, expected):
    write(night, set_up, addition, f"{expected}; print(x)")
    night.succeed(NAMES="db")
    assert (night.succeed(NAMES="abcd"), trace.count("square")) == ("394", 4)


def test_a_call_is_made_again_if_its_addition_cannot_be_saved(night):
    write(night, "x = []", "x.append(tenure.put(name))", "print(*tenure.get(x))")
    night.succeed(NAMES="ab")
    assert night.succeed(NAMES="abc") == "a b c"


def test_a_skipped_call_adds_a_member_that_the_set_had_in_its_own_launch(night):
    write(night, "x = set()", "x.add('rates' if name in 'ab' else 'fx')", "x = sorted(x); print(x)")
    night.succeed(NAMES="ab")
    assert night.succeed(NAMES="bcd") == "['fx', 'rates']"


def test_calls_on_two_threads_do_not_repeat_each_others_additions(night):
    night.write("""
        from concurrent.futures import ThreadPoolExecutor
        priced = []
        def stage(name):
            trace.note("begun")
            while trace.count("begun") < 2: time.sleep(0.01)
            priced.append(name)
            trace.note("added")
            while trace.count("added") < 2: time.sleep(0.01)
            return tenure.put(name)
        init()
        tenure.get([*ThreadPoolExecutor(2).map(lambda it: tenure.checkpoint(it, stage, it), "ab")])
        priced.sort()
        print(*priced)
    """)
    assert [night.succeed(), night.succeed()] == ["a b"] * 2


@pytest.mark.parametrize(
    ("set_up", "addition", "shown"),
    [("x = []", "x.append(name)", "f'{len(x)}'"), ("y, x = [], 0", "x += 1", "x")],
    ids=["list", "count"],
)
def test_a_tally_that_is_only_printed_has_every_name_too(night, trace, set_up, addition, shown):
    write(night, set_up, addition, f"print({shown}); tenure.checkpoint('end', tenure.put, 0)")
    night.succeed(NAMES="ab")
    assert (night.succeed(NAMES="abcd"), trace.count("square")) == ("4", 4)


CLOSURES = """
def main():
    total = 0

    def fee():
        nonlocal total
        total += 10

    def stage(desk):
        {body}

    init()
    return tenure.get([tenure.checkpoint(str(it), stage, it) for it in range(3)]), total

print(main())
"""
MODULES = """
from book import ROWS, note

def stage(desk):
    ROWS.append(desk)
    if desk < 0:
        note(desk)
    return square.remote(desk)

init()
tenure.get([tenure.checkpoint(str(it), stage, it) for it in range(3)])
print(sum(ROWS))
"""


@pytest.mark.parametrize(
    "source",
    [
        pytest.param(
            CLOSURES.format(body="nonlocal total; total += 100; fee(); return square.remote(desk)"),
            id="both_add",
        ),
        pytest.param(CLOSURES.format(body="fee(); return square.remote(total)"), id="one_reads"),
        pytest.param(MODULES, id="imported_list"),
        pytest.param(CLOSURES.format(body="fee(); return square.remote(desk)"), id="control"),
    ],
)
def test_a_variable_with_two_names_gets_a_skipped_calls_additions_once(night, source):
    night.write("ROWS = []\ndef note(row):\n    ROWS.append(row)", "book.py")
    night.write(source)
    first = night.succeed()
    assert night.succeed() == first


@pytest.mark.parametrize(
    "write",
    ["print(','.join(rows), file=report)", "report.write(','.join(rows))"],
    ids=["printed", "control"],
)
def test_a_report_that_is_printed_to_a_file_has_every_row(night, tmp_path, write):
    night.write(f"""
        rows = []

        def stage(desk):
            rows.append(desk)
            return square.remote(2)

        init()
        tenure.get([tenure.checkpoint(it, stage, it) for it in env("DESKS").split()])
        with open("{tmp_path}/report.csv", "w") as report:
            {write}
        """)
    night.succeed(DESKS="rates")
    night.succeed(DESKS="rates fx")
    assert (tmp_path / "report.csv").read_text().strip() == "rates,fx"


@pytest.mark.parametrize(
    "name",
    [
        "tenure.checkpoint('a', lambda: collect(slow.remote()))",
        "collect(tenure.checkpoint('a', slow.remote))",
    ],
    ids=["inside", "control"],
)
def test_a_total_that_callbacks_collect_has_every_name(night, name):
    night.write(f"""
        losses, slow = [], tenure.remote(lambda: time.sleep(0.5) or 9)

        def collect(result):
            result.future().add_done_callback(lambda it: losses.append(it.result()))
            return result

        init()
        tenure.get({name})
        deadline = time.monotonic() + 20
        while not losses and time.monotonic() < deadline: time.sleep(0.01)
        print(sum(losses))
        """)
    assert [night.succeed(), night.succeed()] == ["9", "9"]


@pytest.mark.parametrize(
    "thread",
    ["Thread(target=load)", "Thread(target=list, args=[map(load, iter(desks.get, None))])"],
    ids=["own", "idle"],
)
def test_what_another_thread_appends_during_a_call_is_not_added_again(night, thread):
    night.write(f"""
        import gc, queue, threading, traceback
        rows, desks = [], queue.SimpleQueue()
        gc.disable()  # A collection within `_current_frames` can deadlock Python 3.11.
        def is_loading():
            tops = sys._current_frames().values()
            return any(it.f_code.co_name == "load" for top in tops for it, _ in traceback.walk_stack(top))
        def load(desk=None):
            rows.append(desk or desks.get())
            trace.note("loaded" + str(os.getpid()))
        def stage():
            desks.put(5)
            while not trace.count("loaded" + str(os.getpid())) or is_loading(): time.sleep(0.01)
            rows.append(100)
            return square.remote(2)
        init()
        (thread := threading.{thread}).start()
        while {thread == "Thread(target=load)"} and not is_loading(): time.sleep(0.01)
        tenure.get(tenure.checkpoint("rates", stage))
        desks.put(None)
        thread.join()
        print(sum(rows))
    """)
    assert [night.succeed(DESPITE="__main__.desks") for _ in "12"] == ["105", "105"]


@pytest.mark.parametrize(
    "start",
    [
        "threading.Thread(target=report, daemon=True).start(); main()",
        "Heartbeat(daemon=True).start(); main()",
        "in_a_thread()",
    ],
    ids=["reports", "beats", "waits"],
)
def test_a_thread_that_adds_nothing_costs_no_saved_name(night, trace, start):
    night.write(f"""
        import gc, threading, traceback
        rows = []
        gc.disable()  # A collection within `_current_frames` can deadlock Python 3.11.
        def report():
            while True:
                time.sleep(0.01)
                print(len(rows), file=sys.stderr) if len(rows) > 1 else None
        class Heartbeat(threading.Thread):
            beats = 0
            def run(self):
                while True:
                    time.sleep(0.01)
                    self.beats += 1
        def stage():
            time.sleep(0.1)
            rows.append(100)
            return square.remote(2)
        def main():
            tenure.get(tenure.checkpoint("rates", stage))
        def in_a_thread():
            def once_joined():
                first = threading.main_thread().ident
                while "join" not in [it.name for it in traceback.extract_stack(sys._current_frames()[first])]:
                    time.sleep(0.01)
                time.sleep(0.5)
                main()
            (thread := threading.Thread(target=once_joined)).start()
            thread.join()
        init()
        {start}
        print(sum(rows))
    """)
    assert (night.succeed(), night.succeed(), trace.count("square")) == ("100", "100", 1)


LOADERS = {
    "function": ("", "note()"),
    "argument": ("rows", "given[0].append(5)"),
    "method": ("Book()", "given[0].note()"),
    "number": ("", "count()"),
}


@pytest.mark.parametrize("case", LOADERS)
def test_what_a_lasting_thread_adds_indirectly_is_not_added_again(night, case):
    night.write(f"""
        import threading
        rows, total = [], 0
        def mark(step):
            return pathlib.Path(f"{{RUN}}.{{step}}.{{os.getpid()}}")
        def note():
            rows.append(5)
        def count():
            global total
            total += 5
        class Book:
            def note(self):
                note()
        def load(*given):
            mark("started").touch()
            while not mark("asked").exists(): time.sleep(0.01)
            {LOADERS[case][1]}
            mark("loaded").touch()
            time.sleep(600)
        def wait_for_it():
            mark("asked").touch()
            while not mark("loaded").exists(): time.sleep(0.01)
        def stage():
            global total
            wait_for_it()
            rows.append(100)
            total += 100
            return square.remote(2)
        init()
        threading.Thread(target=load, args=[{LOADERS[case][0]}], daemon=True).start()
        while not mark("started").exists(): time.sleep(0.01)
        tenure.get(tenure.checkpoint("rates", stage))
        wait_for_it()
        print(sum(rows) + total)
    """)
    assert [night.succeed(), night.succeed()] == ["205", "205"]


def test_an_imported_list_that_only_its_module_reads_has_every_row(night):
    night.write("ROWS = []\ndef total():\n    return sum(ROWS)", "book.py")
    write(night, "from book import ROWS, total", "ROWS.append(ord(name))", "print(total())")
    night.succeed(NAMES="ab")
    assert night.succeed(NAMES="abcd") == "394"
