"""No thread sees a module without its caller's assignments, at any instant of another thread's import."""

import pytest

PRELUDE = """
    import os, sys, threading, time
    from concurrent.futures import ThreadPoolExecutor, wait
    import tenure

    tenure.init(num_cpus=2)
"""

# The importing thread stops after each step of the import system, and another thread looks.
AT_EVERY_STEP = """
    import pkg.config, pkg.report, pkg.plugin

    pkg.config.RATE = 0.05

    def by_import():
        import pkg.config
        return pkg.config.rate()

    def from_the_package():
        from pkg import config
        return config.rate()

    def from_the_table():
        return vars(sys)["modules"]["gifnoc.gkp"[::-1]].rate()

    @tenure.remote
    def task(wanted):
        pool, looks = ThreadPoolExecutor(100), []
        pool.submit(int).result()
        name = "gifnoc.gkp"[::-1]  # A worker would import a module that is spelled out.

        def stop(frame, event, _):
            is_step = frame.f_code.co_name in ("_load_unlocked", "_find_and_load")
            if event == "return" and is_step and name in sys.modules:
                looks.append(ask())
                wait(looks[-1:], 0.05)

        # The threads are not the import's own.
        barrier = threading.Barrier(30)
        list(pool.map(lambda _: barrier.wait(), range(30)))
        ask = lambda: pool.submit(LOOK)
        __import__(wanted[:3])
        assert name not in sys.modules
        sys.setprofile(stop)
        __import__(wanted)
        sys.setprofile(None)
        return {it.result() for it in looks}

    seen = tenure.get(task.remote("WANTED"))
    assert seen == {(0.05, 1)}, seen
"""

OWN_CLASS = """
import sys, types
class Module(types.ModuleType):
    pass
sys.modules[__name__].__class__ = Module
"""


def write_package(tmp_path, more=""):
    (package := tmp_path / "pkg").mkdir()
    (package / "__init__.py").touch()
    config = "RATE = 0.01\nMODELS = []\ndef rate():\n    return RATE, len(MODELS)\n"
    (package / "config.py").write_text(config + more)
    (package / "report.py").write_text("from pkg import config\nFIRST = config.rate()\n")
    (package / "plugin.py").write_text("from pkg import config\ndef f(): pass\nconfig.MODELS.append(f)\n")


@pytest.mark.parametrize("wanted", ["pkg.config", "pkg.report"])
@pytest.mark.parametrize("look", ["by_import", "from_the_package", "from_the_table"])
def test_a_new_module_has_its_values_and_plugins_before_another_thread_uses_it(
    script, tmp_path, look, wanted
):
    write_package(tmp_path)
    script(PRELUDE + AT_EVERY_STEP.replace("LOOK", look).replace("WANTED", wanted)).succeed()


def test_so_has_a_module_with_a_class_of_its_own(script, tmp_path):
    write_package(tmp_path, OWN_CLASS)
    program = AT_EVERY_STEP.replace("LOOK", "by_import").replace("WANTED", "pkg.report")
    script(PRELUDE + '    tenure.send("pkg.config.RATE")\n' + program).succeed()


WAKES = """
    import config, report

    config.RATE = 0.05

    @tenure.remote
    def task():
        sys.steps = began, looked = threading.Event(), threading.Event()

        def look():
            began.wait()
            try:
                return config.RATE, config.rate()
            finally:
                looked.set()

        seen = ThreadPoolExecutor(1).submit(look)
        while not began._cond._waiters:
            time.sleep(0.01)
        import report
        return seen.result(), report.FIRST, config.RATE

    seen = tenure.get(task.remote())
    assert seen == ((0.05, 0.05), report.FIRST, 0.05), seen
"""

CONFIG = "RATE = 0.01\ndef rate():\n    return RATE\n"
LETS_IT_LOOK = """
import sys
if hasattr(sys, "steps"):
    sys.steps[0].set()
    sys.steps[1].wait()
"""


@pytest.mark.parametrize(
    "report",
    ["from config import RATE as FIRST", "import config\nconfig.RATE += 1\nFIRST = config.RATE"],
    ids=["reads", "assigns"],
)
def test_a_thread_that_wakes_during_an_import_sees_the_assigned_value(script, tmp_path, report):
    (tmp_path / "config.py").write_text(CONFIG)
    (tmp_path / "report.py").write_text(report + LETS_IT_LOOK)
    script(PRELUDE + WAKES).succeed()


STARTS = """
    import config, report

    config.RATE = 0.05

    @tenure.remote(max_concurrency=2)
    class Desk:
        def first(self, flag):
            sys.flag = flag
            import report
            return report.FIRST

        def rate(self):
            return config.rate()

    desk, flag = Desk.remote(), "FLAG"
    first = desk.first.remote(flag)
    while not os.path.exists(flag):
        time.sleep(0.01)
    seen = tenure.get([first, desk.rate.remote()])
    assert seen == [0.01, 0.05], seen
"""


def test_a_call_that_starts_during_an_import_sees_the_assigned_value(script, tmp_path, tmp_path_factory):
    (tmp_path / "config.py").write_text(CONFIG)
    (tmp_path / "report.py").write_text(
        "import os, sys, time, config\nFIRST = config.rate()\n"
        "if hasattr(sys, 'flag'):\n    os.mkdir(sys.flag)\n    time.sleep(1)\n"
    )
    script(PRELUDE + STARTS.replace("FLAG", str(tmp_path_factory.mktemp("flags") / "began"))).succeed()


WAITS_FOR_A_THREAD = """
    sys.pool = ThreadPoolExecutor(1)
    import config, other, report

    ASSIGNMENT

    @tenure.remote
    def task():
        sys.pool = ThreadPoolExecutor(1)
        sys.pool.submit(int).result()
        import report
        return report.FIRST, report.config.RATE

    seen = tenure.get(task.remote())
    assert seen == (1.01, config.RATE), seen
"""


@pytest.mark.parametrize(
    ("pool", "assignment"),
    [
        ("ThreadPoolExecutor(1)", "config.RATE = 0.05"),
        ("sys.pool", "pass"),
        ("sys.pool", "config.RATE = 0.05"),
    ],
    ids=["its_own", "an_older_one", "an_idle_one"],
)
def test_an_import_may_wait_for_a_thread_that_uses_its_modules(script, tmp_path, pool, assignment):
    (tmp_path / "config.py").write_text("RATE = 0.01\n")
    (tmp_path / "other.py").write_text("ONE = 1\n")
    (tmp_path / "report.py").write_text(
        "import sys, config\nfrom concurrent.futures import ThreadPoolExecutor\n"
        f"FIRST = {pool}.submit(lambda: config.RATE + __import__('other').ONE).result()\n"
    )
    script(PRELUDE + WAITS_FOR_A_THREAD.replace("ASSIGNMENT", assignment)).succeed()
