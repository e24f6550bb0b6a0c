"""A worker's import begins in the directory in which the caller's did, whichever modules move."""

import pytest

MODULES = {
    "climbs": "import os; os.chdir('..')",
    "own": "RATE = open('rate').read()",
    "both_sides": "RATE = open('rate').read()\nimport climbs\nRATE += open('rate').read()",
    "after": "import climbs\nRATE = open('rate').read()",
    "uses_a_library": "import moving_library\nRATE = open('rate').read()",
    "once": "import os\nif 'MOVED' not in os.environ: os.chdir('..'); os.environ['MOVED'] = '1'\n"
    "RATE = open('rate').read()",
}
INSTALLED = {"library": MODULES["own"], "moving_library": MODULES["climbs"]}

START = """
import joblib
def read(*names): return "".join(getattr(__import__(it), "RATE", "") for it in names) + open("rate").read()
def parent(*names): return tenure.get(tenure.remote(read).remote(*names))
def in_an_executor(*names):
    with tenure.Executor(1) as pool: return pool.submit(read, *names).result(60)
def in_joblib(*names):
    with joblib.parallel_config("tenure"): return joblib.Parallel(2)([joblib.delayed(read)(*names)])[0]
for rate in "0123": os.mkdir("down"), os.chdir("down"), open("rate", "w").write(rate)
"""

# Each has what comes before `init`, the modules that the call imports, and what one process reads.
PROGRAMS = {
    "a module that reads on both sides of an inner move": ("import both_sides", ["both_sides"], "322"),
    "an inner move that the worker has made already": ("import after", ["climbs", "after"], "22"),
    "a move that the script has taken back": (
        "import climbs; os.chdir('down'); import after",
        ["after"],
        "33",
    ),
    "modules on both sides of a move": ("import own, climbs, library", ["library", "climbs", "own"], "232"),
    "an installed module that moves": ("import uses_a_library", ["uses_a_library"], "22"),
}


def start(site, tmp_path, program: str):
    for name, source in MODULES.items():
        site.write(f"home/job/{name}.py", source)
    for side in ("driver", "node"):
        for name, source in INSTALLED.items():
            site.write(f"{side}/site-packages/{name}.py", source)
    (shared := tmp_path / "shared").mkdir()
    site.add_nodes()
    return site.start(f"tenure.shutdown(), os.chdir('{shared}')\n{START}\n{program}")


@pytest.mark.parametrize("what", PROGRAMS)
def test_every_kind_of_call_agrees_with_one_process_about(site, tmp_path, what):
    first, names, expected = PROGRAMS[what]
    calls = "read(*NAMES), run(read, *NAMES), run(parent, *NAMES), in_an_executor(*NAMES), in_joblib(*NAMES)"
    driver = start(site, tmp_path, f"{first}\ntenure.init(); NAMES = {names}\nreport([{calls}])")
    assert driver.read() == [expected] * 5, driver.output()


def test_a_task_reads_what_a_module_read_before_the_script_moved_and_joined_its_job(site, tmp_path):
    program = "import own; os.chdir('..'); tenure.init(); report(run(read, 'own'))"
    assert start(site, tmp_path, program).read() == "32"


@pytest.mark.parametrize("move", ["", "os.chdir(os.environ['UP'])"], ids=["no move", "an absolute move"])
def test_an_import_from_before_init_leaves_other_threads_where_they_are(site, tmp_path, move):
    site.write("home/job/waits.py", f"import os; hasattr(os, 'during_import') and os.during_import()\n{move}")
    program = """
os.environ["UP"] = os.path.abspath("..")
import concurrent.futures, waits
def load(found=[]):
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        thread.submit(int)
        os.during_import = lambda: found.append(thread.submit(read).result())
        __import__("waits")
    return found
os.chdir(os.environ["UP"]), tenure.init(), report(run(load))"""
    assert start(site, tmp_path, program).read() == ["2"]


def test_a_module_that_moves_only_once_reads_where_it_has_moved_to(site, tmp_path):
    program = "import once; tenure.init(runtime_env={'env_vars': {'MOVED': '1'}}); report(run(read, 'once'))"
    assert start(site, tmp_path, program).read() == "22"


@pytest.mark.xfail(reason="W232", raises=AssertionError, strict=True)
def test_modules_that_share_a_single_move_may_be_imported_in_another_order(site, tmp_path):
    site.write(
        "home/job/root.py", "import functools, os\ngo = functools.cache(lambda: os.chdir(os.environ['UP']))"
    )
    for name in ("first", "second"):
        site.write(f"home/job/{name}.py", "import root; root.go(); RATE = open('rate').read()")
    program = """os.environ["UP"] = os.path.abspath(".."); import first, second
tenure.init(); report(run(read, "second", "first"))"""
    assert start(site, tmp_path, program).read() == "222"
