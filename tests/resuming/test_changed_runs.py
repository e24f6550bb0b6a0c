"""A launch that would mix old results with new ones is refused, and told what differs."""

import json
import os
import re

import pytest

pytestmark = pytest.mark.by_version

MODULES = """
init(runtime_env={"env_vars": {"MODEL": env("MODEL", "a")}, "working_dir": pathlib.Path(__file__).with_name("data")})
sys.path.append(os.path.join(os.path.dirname(__file__), "later"))
import rates

@tenure.remote
def price():
    import only_in_tasks, on_a_later_path
    trace.note("price")
    return rates.RATE + only_in_tasks.SPREAD

print(tenure.get(tenure.checkpoint("price", price.remote)))
"""


def names_in(error):
    assert "ResumeError" in error
    return json.loads(re.search(r"resume_despite=(\[.*\]) to init", error)[1])


def install(folder, version):
    (folder / "site-packages" / f"fernlib-{version}.dist-info").mkdir(parents=True)
    return os.pathsep.join([os.environ["PYTHONPATH"], str(folder / "site-packages")])


@pytest.mark.parametrize(
    ("name", "file"),
    [
        ("script", "night.py"),
        ("rates", "rates/table.csv"),
        ("only_in_tasks", "only_in_tasks.py"),
        ("on_a_later_path", "later/on_a_later_path.py"),
        ("trades.csv", "data/trades.csv"),
        ("more.csv", "data/more.csv"),
        ("MODEL", None),
        ("arguments", None),
        ("fernlib", None),
    ],
)
def test_changed_code_is_refused_by_name_until_that_is_listed(night, trace, tmp_path, name, file):
    night.write(MODULES)
    for each in (
        "rates/__init__.py",
        "rates/table.csv",
        "only_in_tasks.py",
        "later/on_a_later_path.py",
        "data/trades.csv",
    ):
        night.write("RATE = SPREAD = 1", each)
    assert night.succeed(PYTHONPATH=install(tmp_path / "old", "1.0")) == "2"
    if file:
        with open(night.folder / file, "a") as text:
            text.write("\n# edited")
    arguments = ["--fast"] * (name == "arguments")
    changes = {"MODEL": {"MODEL": "b"}, "fernlib": {"PYTHONPATH": install(tmp_path / "new", "2.0")}}.get(
        name, {}
    )
    assert names_in(night.fail(*arguments, **changes)) == [name]
    assert (night.succeed(*arguments, DESPITE=name, **changes), trace.count("price")) == ("2", 1)


def test_another_version_of_a_package_on_the_nodes_is_refused(night, cluster, tmp_path):
    night.write("init()\nprint(tenure.get(tenure.checkpoint('a', square.remote, 3)))")
    old = cluster.add_node(prefix=["env", f"PYTHONPATH={install(tmp_path / 'old', '1.0')}"])
    assert night.succeed(TENURE_ADDRESS=cluster.address) == "9"
    old.kill()
    cluster.add_node(prefix=["env", f"PYTHONPATH={install(tmp_path / 'new', '2.0')}"])
    assert "worker_package fernlib (was 1.0, is 2.0)" in night.fail(TENURE_ADDRESS=cluster.address)


INPUTS = {
    "argument 1": "call = tenure.put, {'today': today}",
    "__main__.today": "call = tenure.remote(lambda: today).remote,",
    "__main__.Model.day": "class Model:\n    day = today\ncall = tenure.remote(lambda it: it.day).remote, Model()",
    "__main__.of.<locals>.<lambda>.day": "def of(day):\n    return lambda: tenure.put(day)\ncall = of(today),",
    "function": "import functools\ncall = functools.partial(tenure.put, today),",
    "config.AT_IMPORT": "call = tenure.remote(config.at_import).remote,",
    "config.TODAY": "config.TODAY = today",
    "config.SETTINGS": "tenure.send('config.SETTINGS')\nconfig.SETTINGS['today'] = today",
    "setup 1, str": "tenure.setup(str, today)",
    "setup 1, <lambda>": "tenure.setup(lambda: str(today))",
    "os.environ.VALUATION_DATE": "os.environ['VALUATION_DATE'] = str(today)",
    "decimal.prec": "import decimal\ndecimal.getcontext().prec = 27 + today.day",
    "mpmath.mp.dps": "import mpmath\nmpmath.mp.dps = 30 + today.day",
    "QuantLib.evaluationDate": "import QuantLib as ql\nql.Settings.instance().evaluationDate = ql.Date(today.day, 1, 2027)",
}


@pytest.mark.parametrize("name", INPUTS)
def test_a_restart_after_midnight_is_refused_by_the_name_of_what_has_the_date(night, name):
    night.write(
        "import os\nTODAY, SETTINGS, AT_IMPORT = None, {}, os.environ['DAY']\ndef at_import(): return AT_IMPORT",
        "config.py",
    )
    start = "import config, datetime\ntoday = datetime.date(2027, 1, int(env('DAY')))\ncall = square.remote, 3\ninit()"
    night.write(f"{start}\n{INPUTS[name]}\nprint(tenure.get(tenure.checkpoint('a', *call)))")
    answer = night.succeed(DAY="1")
    assert names_in(night.fail(DAY="2")) == [name]
    assert night.succeed(DAY="1") == night.succeed(DAY="2", DESPITE=name) == answer


def test_what_differs_only_because_it_is_another_process_is_no_reason_to_refuse(night, trace):
    night.write("RATE = 2", "lazy.py")
    night.write("""
        import logging, threading
        import numpy as np, pandas as pd
        log, lock, HERE, STARTED = logging.getLogger("night"), threading.Lock(), pathlib.Path(__file__).parent, time.time()
        desks, frame, called, count = {"rates", "fx", "credit", None}, pd.DataFrame({"a": ["x", None]}), [], 0
        tenure.local("__main__.STARTED")
        init()
        curves = [tenure.put(1)]

        def follow(i, weights):
            global count
            import lazy
            with lock:
                called.append((curves, desks, frame, HERE, STARTED, lazy.RATE, log, sys.stderr))
                count += 1
            return square.remote(i)

        first = [tenure.checkpoint(f"a/{i}", follow, i, weights=np.ones(3)) for i in range(3)]
        second = [tenure.checkpoint(f"b/{i}", lambda: follow(i, first[i])) for i in range(3)]
        print(sum(tenure.get(first + second)), count)
    """)
    assert night.succeed() == "10 6"
    night.folder = night.folder.rename(night.folder.with_name("moved"))
    assert (night.succeed(), trace.count("square")) == ("10 6", 6)


@pytest.mark.parametrize(
    ("seeding", "draw"),
    [
        ("rng = np.random.default_rng(1)", "rng.random()"),
        ("np.random.seed(1)", "np.random.rand()"),
        ("random.seed(1)", "random.gauss()"),
    ],
)
def test_a_seeded_generator_goes_on_as_if_the_skipped_calls_had_drawn_from_it(night, seeding, draw):
    night.write(f"""
        import random
        import numpy as np
        {seeding}
        init()
        print(tenure.get([tenure.checkpoint(str(i), lambda: square.remote({draw})) for i in range(int(env("COUNT")))]))
    """)
    night.succeed(COUNT="2")
    assert night.succeed(COUNT="4") == night.succeed(COUNT="4", RUN=f"{night.address}-whole")
    assert night.trace.count("square") == 8
