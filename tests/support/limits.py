"""A program for each limit of running in several processes, with the answer that it gives there.

A difference from one process counts as a limit only if Ray and loky give that answer too. To check that, run
this file with an interpreter that has both, and with no network:

    unshare --net sh -c 'ip link set lo up && python tests/support/limits.py'
"""

import json
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path
from typing import NamedTuple


class Limit(NamedTuple):
    model: str
    """The source of the module `model`."""
    script: str
    """It sets `seen`. `call` runs a function on the only worker, and `call_afresh` on a new one."""
    answer: object
    of_a_fork: object = None
    """If one process gives the same answer, the other one that a fork of the caller at each call gives."""


LIMITS = {
    "a task's change does not come back": Limit(
        "ROWS = []\ndef add(): ROWS.append(1)", "call(model.add); seen = model.ROWS", []
    ),
    "a library keeps a setting inside itself": Limit(
        "", "import calendar; calendar.setfirstweekday(6); seen = call(lambda: calendar.firstweekday())", 0
    ),
    "the script keeps the flag of such a setting": Limit(
        "",
        """
        import calendar
        IS_DONE = False
        def first_day():
            global IS_DONE
            if not IS_DONE: IS_DONE = not calendar.setfirstweekday(6)
            return calendar.firstweekday()
        first_day(); seen = call(first_day)
        """,
        0,
    ),
    "the script puts that flag in the environment": Limit(
        """
        import calendar, os
        def first_day():
            if "IS_DONE" not in os.environ: calendar.setfirstweekday(6)
            return calendar.firstweekday()
        """,
        "import os; model.first_day(); os.environ['IS_DONE'] = '1'; seen = call(model.first_day)",
        0,
    ),
    "an argument is not the same object as a module's": Limit(
        "ROWS = []\ndef is_own(rows): return rows is ROWS", "seen = call(model.is_own, model.ROWS)", False
    ),
    "a class drops an attribute from its pickle": Limit(
        "class Market:\n rate = 1\n def __getstate__(self): return {}",
        "market = model.Market(); market.rate = 5; seen = call(lambda: market.rate)",
        1,
    ),
    "a global is named only by an argument": Limit(
        "", "LIMIT = 2; seen = call(lambda name: globals().get(name, 0), 'LIMIT')", 0
    ),
    "a module looks in the script": Limit(
        "import sys\ndef read(): return getattr(sys.modules['__main__'], 'RATE', 1)",
        "RATE = 5; seen = call(model.read)",
        1,
    ),
    "a task asks whether a module of a computed name is loaded": Limit(
        "", "import sys; seen = call(lambda name: name in sys.modules, 'model')", False
    ),
    "each worker has its own import of a module that only tasks import": Limit(
        "def run():\n import late\n return late.RUN",
        "seen = len({call_afresh(model.run) for _ in range(2)})",
        2,
    ),
    "an import's command empties a file that nothing names": Limit(
        "import os\nos.system('truncate -s 0 $(printenv REPORT)')",
        """
        import os, pathlib
        report_file = pathlib.Path(os.environ["REPORT"])
        report_file.write_text("row"); call(lambda: model.__name__); seen = report_file.read_text()
        """,
        "",
    ),
    "a memo's key omits a file that is rewritten": Limit(
        """
        import os, pathlib
        TEXTS, PATH = {}, os.environ["REPORT"] + ".rate"
        def load(path):
            if path not in TEXTS: TEXTS[path] = pathlib.Path(path).read_text()
            return TEXTS[path]
        def rate(): return load(PATH)
        """,
        "seen = [model.pathlib.Path(model.PATH).write_text(it) and call(model.rate) for it in '12']",
        ["1", "1"],
        of_a_fork=["1", "2"],
    ),
    "a task changes what a library keeps inside itself": Limit(
        "import calendar\ndef shift(): calendar.setfirstweekday(6)\ndef read(): return calendar.firstweekday()",
        "call(model.shift); seen = call(model.read)",
        6,
        of_a_fork=0,
    ),
    "a setting is declared local": Limit(
        "RATES = [1]\ndef read(): return RATES[0]",
        "local('model.RATES'); model.RATES[0] = 5; seen = call(model.read)",
        1,
    ),
}

RUNTIMES = {
    "one process": "call = call_afresh = lambda function, *args: function(*args)",
    "forks": """
        import multiprocessing
        def call(function, *args):
            with multiprocessing.get_context("fork").Pool(1) as pool: return pool.apply(function, args)
        """,
    "tenure": """
        import tenure
        from tenure import local
        def call(function, *args): return tenure.get(tenure.remote(function).remote(*args), timeout=60)
        def call_afresh(function):
            with tenure.Executor(1) as pool: return pool.submit(function).result(60)
        """,
    "loky": """
        import loky
        def call(function, *args): return loky.get_reusable_executor(1).submit(function, *args).result()
        def call_afresh(function):
            with loky.ProcessPoolExecutor(1) as pool: return pool.submit(function).result()
        """,
    "Ray": """
        os.environ.update(RAY_USAGE_STATS_ENABLED="0", RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0")  # Only loopback.
        import ray
        def call(function, *args, max_calls=0):
            if not ray.is_initialized():
                ray.init("local", num_cpus=1, include_dashboard=False, object_store_memory=10**8)
            return ray.get(ray.remote(max_calls=max_calls)(lambda *args: function(*args)).remote(*args))
        def call_afresh(function): return call(function, max_calls=1)
        """,
}


def write(name: str, runtime: str, folder: Path, report: Path) -> str:
    """Writes the program's modules, and returns its script."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "model.py").write_text(textwrap.dedent(LIMITS[name].model))
    (folder / "late.py").write_text("import os\nRUN = os.urandom(8).hex()")
    start = f"import os; os.environ['REPORT'] = {str(report)!r}\nimport model\nlocal = len"
    return "\n".join(map(textwrap.dedent, (start, RUNTIMES[runtime], LIMITS[name].script, "")))


def answer_of(name: str, runtime: str) -> object:
    with tempfile.TemporaryDirectory() as folder:
        source = write(name, runtime, Path(folder), Path(folder, "report"))
        Path(folder, "main.py").write_text(f"{source}open('seen', 'w').write(__import__('json').dumps(seen))")
        subprocess.run([sys.executable, "main.py"], cwd=folder, check=True, timeout=120)
        return json.loads(Path(folder, "seen").read_text())


if __name__ == "__main__":
    for name, limit in LIMITS.items():
        reference = "one process" if limit.of_a_fork is None else "forks"
        answers = {it: answer_of(name, it) for it in (reference, "loky", "Ray")}
        is_shown = answers["loky"] == answers["Ray"] == limit.answer != answers[reference]
        print("shown" if is_shown else "NOT SHOWN", name, answers, sep=" | ", flush=True)
