"""Programs that are right only while a worker does not repeat the set-up that its driver has run."""

import textwrap

import pytest

from support.remedies import local, send

START = """
import csv, decimal, mimetypes, os
NAME = f".{__name__}"
def register(name=NAME): mimetypes.add_type("text/curve", name)
def is_registered(name=NAME): return name in mimetypes.types_map
"""

# The driver runs `check` of each module, after its `change` if it has one, and then a task does.
NOT_REPEATED = {
    "one that the import has run": """
        class Formats:
            def __init__(self): self.is_ready, self.rate = False, 0
            def ensure(self):
                if not self.is_ready: mimetypes.knownfiles.append(NAME); self.is_ready = True
        FORMATS = Formats()
        FORMATS.ensure()
        def change(): FORMATS.rate = 5
        def check(): return FORMATS.ensure() or mimetypes.knownfiles.count(NAME) == 1
    """,
    "one that the driver has not run": """
        class Formats:
            def __init__(self): self.is_ready, self.rate = False, 0
            def ensure(self):
                if not self.is_ready: register(); self.is_ready = True
        FORMATS = Formats()
        def change(): FORMATS.rate = 5
        def check(): return FORMATS.rate == 5 and not is_registered()
    """,
    "one that a setting turns off": """
        IS_FAST = 0
        def change(): globals().update(IS_FAST=1)
        def check():
            if not IS_FAST: register()
            return not is_registered()
    """,
    "one whose flag the script has set": """
        IS_SKIPPED = 0
        def check():
            global IS_SKIPPED
            if not IS_SKIPPED: register(); IS_SKIPPED = 1
            return not is_registered()
    """,
    "one of a new instance that was never due": """
        class Formats:
            def __init__(self): self.is_stale = False
            def refresh(self):
                if self.is_stale: register(); self.is_stale = False
        FORMATS = None
        def change(): globals().update(FORMATS=Formats())
        def check(): return FORMATS.refresh() or not is_registered()
    """,
    "a branch that was not taken": """
        STATE, IS_WANTED = {"is_ready": False}, False
        def check():
            if not STATE["is_ready"]:
                IS_WANTED and register()
                if IS_WANTED: register()
                STATE["is_ready"] = True
            return not is_registered()
    """,
    "a setting that the driver has undone": """
        STATE = {"is_ready": False}
        def ensure():
            if not STATE["is_ready"]: decimal.getcontext().prec = 5; STATE["is_ready"] = True
        def change(): ensure(), setattr(decimal.getcontext(), "prec", 28)
        def check(): return ensure() or decimal.getcontext().prec == 28
    """,
    "a setting that the block takes back": """
        import numpy
        SQUARES = {}
        def square(number, mode):
            if number not in SQUARES:
                old = numpy.seterr(all=mode)
                SQUARES[number] = number * number
                numpy.seterr(**old)
            return SQUARES[number]
        def check(): return square(2, "ignore") == 4
    """,
    "a seed and a clean-up": """
        import atexit, random
        STATE = {"is_ready": False}
        def check():
            if not STATE["is_ready"]: random.seed(5); atexit.register(missing); STATE["is_ready"] = True
            return random.getstate() != random.Random(5).getstate() or os.getpid() == STATE["pid"]
        def change(): STATE["pid"] = os.getpid(); globals().update(missing=int)
    """,
    "one whose argument begins a file": """
        STATE = {}
        def add(row):
            if "is_begun" not in STATE:
                mimetypes.add_type("text/rows", open(STATE["path"], "w").name)
                STATE["is_begun"] = True
            with open(STATE["path"], "a") as file: file.write(row)
        def change(): STATE["path"] = os.path.abspath("../../rows.csv"); add("a")
        def check(): return add("b") or open(STATE["path"]).read()[:2] == "ab"
    """,
    "a cache of draws": """
        import random
        SHOCKS, FIRST = {}, None
        def shock(name):
            if name not in SHOCKS: SHOCKS[name] = random.random()
            return SHOCKS[name]
        def change(): globals().update(FIRST=shock("rates"))
        def check(): return shock("rates") == FIRST
    """,
    "one that needs an argument, and on which no result depends": """
        import numpy
        CURVES = {}
        def curve(name, is_strict=False):
            if name not in CURVES:
                if is_strict: numpy.seterr(all="raise")
                CURVES[name] = 5
            return CURVES[name]
        def check(): return curve("base") == 5
    """,
    "one that has a flag of its own, inside a loader": """
        IS_READY, CURVES = False, {}
        def ensure():
            global IS_READY
            if not IS_READY: mimetypes.knownfiles.append(NAME); IS_READY = True
        def check():
            if not CURVES: ensure(); CURVES["base"] = 5
            return ensure() or mimetypes.knownfiles.count(NAME) == 1
    """,
    "a limit that the driver has raised again": """
        STATE = {"is_ready": False}
        def ensure():
            if not STATE["is_ready"]: csv.field_size_limit(5); STATE["is_ready"] = True
        def change(): ensure(), csv.field_size_limit(131072)
        def check(): return ensure() or csv.field_size_limit() == 131072
    """,
}


@pytest.mark.parametrize("name", NOT_REPEATED)
def test_a_task_has_no_set_up_that_its_driver_lacks(site, name):
    site.write("home/job/case.py", START + textwrap.dedent(NOT_REPEATED[name]))
    site.add_nodes()
    driver = site.start("""
        import case
        case.IS_SKIPPED = 1
        vars(case).get("change", int)()
        report([case.check(), run(case.check)])
        """)
    assert driver.read() == [True, True], driver.output()


NEEDED = {
    "one that the import has run": send("case.FORMATS"),
    "one that the driver has not run": send("case.FORMATS"),
    "one that a setting turns off": send("case.IS_FAST"),
    "one of a new instance that was never due": send("case.FORMATS"),
    "a branch that was not taken": send("case.STATE"),
    "a setting that the driver has undone": send("case.STATE"),
    "a setting that the block takes back": local("case.SQUARES"),
    "a seed and a clean-up": send("case.STATE", "case.missing"),
    "one whose argument begins a file": send("case.STATE"),
    "a cache of draws": send("case.SHOCKS", "case.FIRST"),
    "one that needs an argument, and on which no result depends": local("case.CURVES"),
    "one that has a flag of its own, inside a loader": local("case.IS_READY", "case.CURVES"),
    "a limit that the driver has raised again": send("case.STATE"),
}
REMEDIES = {f"test_a_task_has_no_set_up_that_its_driver_lacks[{name}]": it for name, it in NEEDED.items()}
