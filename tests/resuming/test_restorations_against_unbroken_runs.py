"""A resumed run gives what an unbroken one gives, whichever objects its calls share."""

import textwrap

import pytest

from support.scenes.nights import REFUSED, answer

BOOK = "BOOK = [{'id': it} for it in range(4)]\nQUEUE = list(BOOK)"
TOTAL = "sum(it.get('value', 0) for it in BOOK)"
MODELS = "import random, numpy as np\nrandom.seed(1), np.random.seed(1)\nMODELS = {}"
BOOKS = "BOOKS = {'rates': [0], 'credit': [%d]}\nbook = BOOKS['rates']"
SWITCH = "global book\nif name == 'b': book = BOOKS['credit']\nif name > 'b': book[0] += 1"
MODES = "FAST, EXACT = object(), object()\nmode = EXACT"
LOSSES = "import numpy as np\nLOSSES = np.zeros(5)\nrest = LOSSES"

# Each has a set-up, the body of a checkpoint's function, and what the last checkpoint computes.
PROGRAMS = {
    "popped_trade": (BOOK, "trade = QUEUE.pop()\ntrade['value'] = 10 * trade['id']", TOTAL),
    "control_trade_that_stays": (BOOK, "trade = QUEUE[ord(name) % 4]\ntrade['value'] = 10", TOTAL),
    "pythons_sampler": (
        MODELS,
        "value = MODELS.setdefault('draw', random.uniform)(0, 1), random.random()",
        "0",
    ),
    "numpys_sampler": (
        MODELS,
        "value = MODELS.setdefault('draw', np.random.rand)(), np.random.rand()",
        "0",
    ),
    "control_no_sampler_is_kept": (MODELS, "value = random.uniform(0, 1), random.random()", "0"),
    "equal_book": (BOOKS % 0, SWITCH, "BOOKS"),
    "copy_before_a_bump": (
        "market = BASE = {'rate': 1}",
        "global market\nif name == 'a': market = dict(BASE)\nif name > 'b': market['rate'] += 1",
        "market['rate'] - BASE['rate']",
    ),
    "sentinel": (MODES, "global mode\nif name == 'b': mode = FAST", "mode is FAST"),
    "control_unequal_book": (BOOKS % 5, SWITCH, "BOOKS"),
    "rest_of_an_array": (LOSSES, "global rest\nrest = rest[1:]\nrest[0] = LOSSES.sum() + 1", "LOSSES"),
    "control_index_into_an_array": (LOSSES, "rest[ord(name) % 4] = LOSSES.sum() + 1", "LOSSES"),
}


@pytest.mark.parametrize("case", PROGRAMS)
def test_a_resumed_run_has_the_objects_of_an_unbroken_one(night, case):
    set_up, body, last = PROGRAMS[case]
    night.write(f"""
{set_up}
def stage(name, value=0):
{textwrap.indent(body, "    ")}
    return tenure.put(value)
init()
print(tenure.get([tenure.checkpoint(it, stage, it) for it in env("NAMES", "abcd")]))
if not env("NAMES"):
    print(tenure.get(tenure.checkpoint("last", lambda: tenure.put({last}))))
""")
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    night.succeed(NAMES="ab")
    assert night.succeed() == unbroken


@pytest.mark.parametrize("argument", ["count", "sorted(priced)", pytest.param("priced", id="control")])
def test_no_checkpoint_is_given_a_total_that_lacks_the_skipped_calls(night, argument):
    night.write(f"""
        priced, count = [], 0
        def stage(number):
            global count
            count += 1
            priced.append(number)
            return tenure.put(number)
        init()
        tenure.get([tenure.checkpoint(it, stage, it) for it in env("NAMES", "abcd")])
        if not env("NAMES"):
            print(tenure.get(tenure.checkpoint("report", tenure.put, {argument})))
    """)
    unbroken = night.succeed(RUN=f"{night.address}-unbroken")
    night.succeed(NAMES="ab")
    assert answer(night) in (unbroken, REFUSED)
    assert answer(night) == unbroken


@pytest.mark.parametrize("name", ["tonight", pytest.param("tuesday", id="control")])
def test_a_run_starts_behind_a_link_that_is_pointed_at_each_nights_folder(night, tmp_path, name):
    night.write("""
        init()
        print(tenure.get(tenure.checkpoint("price", tenure.put, 3)))
        tenure.finish_run()
    """)
    answers = []
    for day, address in ("monday", "tonight"), ("tuesday", name):
        (tmp_path / day).mkdir()
        (tmp_path / "tonight").unlink(missing_ok=True)
        (tmp_path / "tonight").symlink_to(day)
        answers.append(answer(night, RUN=f"{tmp_path}/{address}/run", XDG_STATE_HOME=f"{tmp_path}/state"))
    assert answers == ["3", "3"]


GENERATED = """
    folder = pathlib.Path(env("TRACE")).with_name("generated")
    folder.mkdir(exist_ok=True)
    def generate():
        (folder / "kernel.py").write_text(f"RATE = {env('RATE', 3)}")
    @tenure.remote
    def rate():
        sys.path.insert(0, str(folder))
        import kernel
        return kernel.RATE
    env("EARLY") and generate()
    init()
    env("EARLY") or generate()
    print(tenure.get([tenure.checkpoint(it, rate.remote) for it in env("NAMES")]))
"""


@pytest.mark.parametrize("is_early", ["", "1"], ids=["after_init", "control"])
def test_no_run_mixes_two_versions_of_a_module_that_it_generates(night, is_early):
    night.write(GENERATED)
    night.succeed(NAMES="a", EARLY=is_early)
    assert answer(night, NAMES="ab", EARLY=is_early, RATE="4") in (REFUSED, "[4, 4]")


@pytest.mark.parametrize("how", ["appears", "touched", "touched_once", "control"])
def test_no_run_mixes_names_from_before_and_after_a_change_on_a_tasks_own_path(night, tmp_path, how):
    (tmp_path / "plugins").mkdir()
    module = tmp_path / "plugins/overrides.py"
    night.write(f"""
        @tenure.remote
        def rate():
            sys.path.insert(0, "{module.parent}")
            try:
                import overrides
            except ImportError:
                return 3
            return overrides.RATE
        init()
        if {how == "touched"} or ({how == "touched_once"} and env("NAMES") == "a"): os.utime("{module}")
        print(tenure.get([tenure.checkpoint(it, rate.remote) for it in env("NAMES")]))
    """)
    if how != "appears":
        module.write_text("RATE = 3")
    assert night.succeed(NAMES="a") == "[3]"
    module.write_text("RATE = 40")
    assert answer(night, NAMES="ab") in (REFUSED, "[40, 40]")


@pytest.mark.parametrize("table", ["draws", pytest.param("./draws.csv", id="control")])
def test_no_run_mixes_two_draws_once_the_name_of_their_table_was_lost(night, tmp_path, table):
    night.write(f"""
        warehouse = "{tmp_path}"
        @tenure.remote
        def draw():
            pathlib.Path(warehouse, "{table}").write_text(os.urandom(8).hex())
            return "{table}"
        read = tenure.remote(lambda table: pathlib.Path(warehouse, table).read_text())
        init()
        table = tenure.get(tenure.checkpoint("table", draw.remote))
        print(len(set(tenure.get([tenure.checkpoint(it, read.remote, table) for it in env("NAMES")]))))
    """)
    night.succeed(NAMES="")
    [file] = tmp_path.glob("run/*/values/*")
    night.succeed(NAMES="a")
    file.unlink()
    assert night.succeed(NAMES="ab") == "1"


def test_a_generated_module_that_a_refused_launch_has_left_does_not_refuse_the_next(night):
    night.write(GENERATED)
    assert [answer(night, NAMES="ab"[: at + 1], RATE=it) for at, it in enumerate("343")] == [
        "[3]",
        REFUSED,
        "[3, 3]",
    ]


def test_a_generated_module_may_say_when_it_was_generated(night):
    night.write(GENERATED)
    night.succeed(NAMES="a", RATE="3  # On Monday")
    assert night.succeed(NAMES="ab", RATE="3  # On Tuesday") == "[3, 3]"
