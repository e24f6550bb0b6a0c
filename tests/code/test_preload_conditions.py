"""When a job gets the modules that its node has preloaded, and when its workers start afresh."""

import pytest

from support.marks import REPRODUCTION

pytestmark = REPRODUCTION

NATIVE = "__import__('pyarrow.fs').fs.LocalFileSystem().get_file_info(RATES).size"
IS_PRELOADED = "run(lambda: book._IMPORTED_BY != os.getpid())"


def add_node(site, source):
    """It has run a task, so it has done its preloading. Drivers have the same `book` installed."""
    for side in ("node", "driver"):
        site.write(f"{side}/site-packages/book.py", f"import os\n_IMPORTED_BY = os.getpid()\n{source}\n")
    path = f"PYTHONPATH={site.root}/node/site-packages"
    node = site.cluster.add_node(
        prefix=["env", "-C", "/", path, "sh", "-c", 'exec "$@" --preload=book', "sh"]
    )
    assert in_new_job(site, "report(run(int))") == 0
    return node


def in_new_job(site, script):
    driver = site.start(script)
    answer = driver.read()
    driver.finish()
    return answer


def test_a_flag_that_cython_leaves_in_the_driver_costs_no_preloaded_module(site):
    add_node(site, "")
    flag = "import numpy.random, sys; vars(sys.modules['cython_runtime']).update(cline_in_traceback=False)"
    assert in_new_job(site, f"import book; {flag}; report({IS_PRELOADED})") is True


def test_only_a_job_that_imports_a_preloaded_module_has_its_patches(site):
    add_node(site, "import math\nmath.tau = 6")
    assert in_new_job(site, "report(run(lambda: __import__('math').tau))") > 6
    assert in_new_job(site, f"import book; report({IS_PRELOADED})") is True


def test_a_variable_counts_with_the_value_that_it_had_at_the_drivers_import(site):
    add_node(site, "_SHOCK = os.environ.get('SHOCK')")
    answer = f"report([run(lambda: book._SHOCK), {IS_PRELOADED}])"
    assert in_new_job(site, f"import book; os.environ['SHOCK'] = '1'; {answer}") == [None, True]
    undone = "os.environ['SHOCK'] = '1'; import book; del os.environ['SHOCK']"
    assert in_new_job(site, f"{undone}; {answer}") == ["1", False]


@pytest.mark.parametrize(
    ("source", "reason"),
    [
        ("import uuid; RUN = uuid.uuid4()", "takes random numbers"),
        ("import numpy as np; PATHS = np.random.default_rng().normal(size=3)", "takes random numbers"),
        ("import random; DRAW = random.random()", "belongs to each job: random"),
        ("import numpy as np; np.random.seed(1)", "belongs to each job: numpy.random"),
        ("os.environ.setdefault('MODE', 'test')", "belongs to each job: $MODE"),
        ("import tempfile; os.rmdir(tempfile.mkdtemp())", "makes a temporary folder"),
        ("import subprocess; DAY = subprocess.check_output('date')", "runs a program"),
        ("HAS_RATES = os.path.exists('rates.csv')", "looks for 'rates.csv' in the current directory"),
        ("HERE = os.path.abspath('')", "reads the current directory"),
        ("from sys import argv", "reads sys.argv"),
    ],
)
def test_a_module_whose_import_belongs_to_one_process_is_not_preloaded(site, source, reason):
    node = add_node(site, source)
    assert in_new_job(site, f"import book; report({IS_PRELOADED})") is False
    assert reason in node.log.read_text()


def test_a_module_that_is_left_out_leaves_no_umask_behind(site):
    add_node(site, "os.umask(0o777 - 0o711)")
    assert in_new_job(site, "report(run(lambda: os.umask(0)))") != 0o777 - 0o711


READS = {
    "stat": ("_SIZE", "os.path.getsize(RATES)"),
    "descriptor": ("_SIZE", "len(open(ctypes.CDLL(None).open(RATES.encode(), os.O_RDONLY)).read())"),
    "native-public": ("SIZE", NATIVE),
    "native-private": ("_SIZE", NATIVE),
}


@pytest.mark.parametrize(("name", "reads"), READS.values(), ids=READS)
def test_a_job_that_imports_a_preloaded_module_has_its_file_as_it_is_now(site, name, reads):
    rates = site.write("rates.txt", "3")
    add_node(site, f"import ctypes\nRATES = {str(rates)!r}\n{name} = {reads}")
    job = f"import book; report(run(lambda: book.{name}))"
    assert in_new_job(site, job) == 1
    rates.write_text("50")
    assert in_new_job(site, job) == 2


def test_real_libraries_stay_preloaded_for_a_job_that_imports_them(site):
    add_node(site, "import pandas, pyarrow.compute, scipy.stats, sklearn.cluster")
    assert in_new_job(site, f"import book; report({IS_PRELOADED})") is True


def test_a_module_is_imported_afresh_for_a_job_that_had_set_an_option(site):
    add_node(site, "import pandas")
    script = "import pandas; pandas.set_option('display.precision', 2); import book"
    assert in_new_job(site, f"{script}; report({IS_PRELOADED})") is False


def test_a_variable_that_the_jobs_own_import_sets_is_seen_by_a_preloaded_module(site):
    add_node(site, "_SHOCK = os.environ.get('SHOCK')")
    site.write("home/job/model.py", "import os\nos.environ['SHOCK'] = '1'\nimport book\nSHOCK = book._SHOCK")
    assert in_new_job(site, "import model; report(run(lambda: model.SHOCK))") == "1"


@pytest.mark.parametrize("name", ["RATE", "_RATE"], ids=["public", "private"])
def test_a_change_that_the_jobs_own_import_makes_to_a_library_is_seen_by_a_preloaded_module(site, name):
    for side in ("node", "driver"):
        site.write(f"{side}/site-packages/config.py", f"{name} = 1")
    add_node(site, f"from config import {name}")
    site.write(
        "home/job/model.py", f"import config\nconfig.{name} = 5\nimport book\ndef rate(): return book.{name}"
    )
    assert in_new_job(site, "import model; report(run(model.rate))") == 5


def test_a_job_does_not_get_the_time_at_which_its_node_imported_a_module(site):
    add_node(site, "import time\nSTARTED = time.time_ns()")
    assert in_new_job(site, f"import book; report({IS_PRELOADED})") is False


def test_a_preloaded_module_does_not_keep_an_old_file_in_an_object(site):
    rates = site.write("rates.txt", "3")
    add_node(site, f"import types\nRATES = {str(rates)!r}\nFILE = types.SimpleNamespace(size={NATIVE})")
    rates.write_text("50")
    assert in_new_job(site, "import book; report(run(lambda: book.FILE.size))") == 2
