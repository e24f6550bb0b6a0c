"""Ordinary programs that change their modules, in an Executor and under Dask."""

import textwrap

import pytest

from support.marks import REPRODUCTION
from support.remedies import edit, local, send

pytestmark = REPRODUCTION

PRELUDE = """
import os, sys, tenure
sys.path.insert(0, os.environ["FOLDER"])
tenure.init(num_cpus=2)

def in_a_pool(function):
    with tenure.Executor(2) as pool:
        return pool.submit(function).result()

def in_two_pools(function):
    return in_a_pool(lambda: in_a_pool(function))

def in_a_graph(function):
    import dask, tenure.dask
    return dask.delayed(function)().compute(scheduler=tenure.dask.get)

def show(where, function):
    try:
        print(where(function))
    except RuntimeError as error:
        print(error)
"""


@pytest.fixture
def run(script, tmp_path):
    def run(main: str, **modules: str) -> str:
        for name, source in modules.items():
            (tmp_path / f"{name}.py").write_text(textwrap.dedent(source))
        return script(PRELUDE + textwrap.dedent(main), FOLDER=str(tmp_path)).succeed(within_s=90).strip()

    return run


MARKET = """
    class Curve: rate = 1
    CURVE, HOOKS = Curve(), []
    def bump():
        CURVE.rate += 1
        return [hook() for hook in HOOKS][-1]
    """
HOOKS = {
    "control": "market.HOOKS.append(lambda: market.CURVE.rate)",
    "closure": "market.HOOKS.append((lambda curve: lambda: curve.rate)(market.CURVE))",
    "default": "market.HOOKS.append(lambda curve=market.CURVE: curve.rate)",
    "self": """
class Flat:
    def __init__(self): self.rate, self.read = 1, lambda: self.rate
market.CURVE = Flat()
market.HOOKS.append(market.CURVE.read)""",
    "shared_global": """
SHOCK = 0
def stress(): global SHOCK; SHOCK = 2
market.HOOKS += stress, lambda: SHOCK""",
}


@pytest.mark.parametrize("where", ["in_a_pool", "in_a_graph"])
@pytest.mark.parametrize("hook", HOOKS)
def test_the_scripts_function_in_a_module_sees_what_a_call_changes(run, hook, where):
    assert run(f"import market\n{HOOKS[hook]}\nshow({where}, market.bump)", market=MARKET) == "2"


APP = """
    import socket, threading
    class Client:
        def __init__(self): self.line = socket.socket()
    class Desk:
        def __init__(self): self.rate, self.stop, self.client = 1, threading.Event(), Client()
        def reconnect(self): self.client = Client()
    DESK, METRICS = Desk(), None
    def rate(): return DESK.rate
    def price():
        if METRICS is not None: METRICS.line.fileno()
        DESK.client.line.fileno(), DESK.stop.is_set()
        return DESK.rate
    """


@pytest.mark.parametrize("where", ["in_a_pool", "in_two_pools"], ids=["control", "inner_pool"])
def test_an_attribute_that_cannot_be_sent_leaves_the_others_usable(run, where):
    main = f"import app\napp.DESK.rate = 2\napp.DESK.reconnect()\nshow({where}, lambda: app.rate())"
    assert run(main, app=APP) == "2"


def test_a_pool_of_one_goes_on_from_an_object_with_an_attribute_that_cannot_be_sent(run):
    main = """
        import pathlib, socket, app
        app.DESK.lines = [socket.socket()]
        def count(): app.DESK.rate += 1
        def die_once(mark):
            if not mark.exists(): mark.touch(), os.kill(os.getpid(), 9)
            return app.DESK.rate
        with tenure.Executor(1) as pool:
            pool.submit(count).result()
            print(pool.submit(lambda: app.DESK.rate).result())
            show(lambda it: pool.submit(it, pathlib.Path(app.__file__ + ".died")).result(), die_once)
        """
    assert run(main, app="class Desk: rate = 1\nDESK = Desk()").startswith(
        "2\nThis executor's only worker was lost"
    )


UNSENDABLE = {
    "control": "",
    "optional_client": "app.METRICS = app.Client()",
    "reconnected": "app.DESK.reconnect()",
    "new_event": "app.DESK.stop = app.threading.Event()",
}


@pytest.mark.parametrize("change", UNSENDABLE)
def test_a_call_does_with_the_workers_own_client(run, change):
    main = f"import app\napp.DESK.rate = 2\n{UNSENDABLE[change]}\nshow(in_a_pool, app.price)"
    assert run(main, app=APP) == "2"


@pytest.mark.parametrize(
    "change", ["", "other.RATE = 1", "other.RATE = report.STYLE"], ids=["control", "number", "object"]
)
def test_a_dropped_file_is_closed_beside_a_change_to_a_module_that_no_call_imports(run, change):
    report = """
        import os, pathlib
        STYLE, OUT = [], open(f"{__file__}.{os.getpid()}", "w")
        def write():
            global OUT
            name, _, OUT = OUT.name, OUT.write("line"), None
            return pathlib.Path(name).read_text()
        """
    main = f"import report, other\n{change}\nshow(in_a_pool, report.write)"
    assert run(main, report=report, other="import report\nRATE = 0") == "line"


def test_control_a_late_import_gets_an_object_that_a_call_has_dropped(run):
    main = """
        import market, other
        other.CURVE = market.CURVE
        def read():
            market.CURVE = None
            import other
            return other.CURVE.rate
        show(in_a_pool, read)
        """
    assert run(main, market=MARKET, other="import market") == "1"


@pytest.mark.parametrize("first", ["", "dice.draw()"], ids=["control", "drawn_from"])
def test_graphs_do_not_repeat_the_draws_of_an_unseeded_default(run, first):
    main = f"import dice\n{first}\nprint(in_a_graph(dice.draw) != in_a_graph(dice.draw))"
    assert run(main, dice="import random\ndef draw(own=random.Random()): return own.random()") == "True"


@pytest.mark.parametrize("first", ["", "logs.level()"], ids=["control", "used_first"])
@pytest.mark.parametrize("note", ["default", "object_with_a_lock"])
def test_a_call_has_a_set_up_that_runs_on_first_use(run, note, first):
    logs = f"""
        import logging, threading
        def default(made={{}}):
            if "risk" not in made:
                made["risk"] = logging.getLogger("risk")
                made["risk"].setLevel(10)
        class Log:
            def __init__(self): self.lock, _ = threading.Lock(), logging.getLogger("risk").setLevel(10)
        LOG = None
        def object_with_a_lock():
            global LOG
            LOG = LOG or Log()
        def level():
            {note}()
            return logging.getLogger("risk").level
        """
    assert run(f"import logs\n{first}\nshow(in_a_pool, logs.level)", logs=logs) == "10"


@pytest.mark.parametrize("where", ["in_a_pool", "in_two_pools"], ids=["control", "inner_pool"])
def test_a_change_reaches_a_module_that_only_the_innermost_call_imports(run, where):
    main = f"""
        import config
        config.RATE = 2
        def read():
            import config
            return config.RATE
        show({where}, read)
        """
    assert run(main, config="RATE = 1") == "2"


DICE = {
    "global": "OWN = random.Random()\ndef draw(): return OWN.random()",
    "attribute": "class Dice: own = random.Random()\ndef draw(): return Dice.own.random()",
    "first_use": """OWN = None
def draw():
    global OWN
    OWN = OWN or random.Random()
    return OWN.random()""",
}


@pytest.mark.parametrize("holder", DICE)
def test_graphs_keep_their_own_generator_behind_a_later_import(run, holder):
    main = """
        import dice
        dice.draw()
        import game
        print(in_a_graph(game.play) != in_a_graph(game.play))
        """
    game = "from dice import *\ndef play(): return draw()"
    assert run(main, dice="import random\n" + DICE[holder], game=game) == "True"


@pytest.mark.parametrize("note", ["default", "once", "once_with_no_result", "object_with_a_lock"])
def test_a_call_does_not_repeat_a_set_up_that_has_begun_a_report(run, note):
    """These look the same as the set-ups of `runs_on_first_use`, and need the opposite."""
    report = f"""
        import pathlib, threading
        FILE = pathlib.Path(__file__ + ".csv")
        def default(made={{}}):
            if "risk" not in made:
                made["risk"] = FILE.write_text("head")
        def run_once(function):
            done = []
            def wrapper():
                if not done:
                    done.append(function())
            return wrapper
        @run_once
        def once(): return [FILE.write_text("head")]
        @run_once
        def once_with_no_result(): FILE.write_text("head")
        class Log:
            def __init__(self): self.lock, _ = threading.Lock(), FILE.write_text("head")
        LOG = None
        def object_with_a_lock():
            global LOG
            LOG = LOG or Log()
        def add():
            {note}()
            FILE.write_text(text := FILE.read_text() + " row")
            return text
        """
    assert run("import report\nreport.add()\nshow(in_a_pool, report.add)", report=report) == "head row row"


@pytest.mark.parametrize("where", ["in_a_pool", "in_two_pools"])
def test_a_calls_globals_have_no_function_that_the_script_lacks(run, where):
    main = f"""
        this = sys.modules[__name__]
        def look():
            copy = tenure.get(tenure.put(this))
            return [name for name in globals() if name.endswith("getattr__")], copy is this
        show({where}, look)
        """
    assert run(main) == "([], True)"


HOOKED = "test_the_scripts_function_in_a_module_sees_what_a_call_changes"
FIRST_USE = "test_a_call_has_a_set_up_that_runs_on_first_use"
BEGUN = "test_a_call_does_not_repeat_a_set_up_that_has_begun_a_report"
OWN_GENERATOR = "test_graphs_keep_their_own_generator_behind_a_later_import"
RATE = send("app.DESK.rate").naming("app.DESK")
REMEDIES = {
    **{
        f"{HOOKED}[{hook}-{where}]": send("market.HOOKS")
        for hook in ("control", "closure", "default")
        for where in ("in_a_pool", "in_a_graph")
    },
    **{
        f"{HOOKED}[self-{where}]": edit(
            "market.CURVE = Flat()\n", "@tenure.setup\ndef _(): market.CURVE = Flat(); ", "market.HOOKS"
        )
        for where in ("in_a_pool", "in_a_graph")
    },
    "test_an_attribute_that_cannot_be_sent_leaves_the_others_usable": RATE,
    "test_a_pool_of_one_goes_on_from_an_object_with_an_attribute_that_cannot_be_sent": local(
        "app.DESK.lines"
    ).naming("app.DESK"),
    "test_a_call_does_with_the_workers_own_client": RATE,
    "test_a_call_does_with_the_workers_own_client[optional_client]": RATE + local("app.METRICS"),
    "test_control_a_late_import_gets_an_object_that_a_call_has_dropped": edit(
        "def read", "tenure.setup(__import__, 'other')\ndef read", "other.CURVE"
    ),
    "test_graphs_do_not_repeat_the_draws_of_an_unseeded_default": local("dice.draw"),
    f"{FIRST_USE}[default-used_first]": local("logs.default"),
    f"{FIRST_USE}[object_with_a_lock-used_first]": local("logs.LOG"),
    f"{OWN_GENERATOR}[first_use]": local("dice.OWN", "game.OWN"),
    **{f"{BEGUN}[{it}]": send(f"report.{it}") for it in ("once", "once_with_no_result")},
    f"{BEGUN}[default]": send("report.default.__defaults__").naming("report.default"),
    f"{BEGUN}[object_with_a_lock]": send("report.LOG"),
}
